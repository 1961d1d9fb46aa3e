package io.orderbus.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.ZoneAdmission;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster whose nodes registered before it recorded its zones. */
class ZoneRegistrarTest {
  private static final Address ADDRESS = new Address("localhost", 7000);

  private final ClusterState state = new ClusterState();
  private final ClusterMetadata metadata = state.getMetadata();

  @Test
  void keepsTargetOfFourthZoneRegisteredButOutOfPlacement() {
    registerTargets("A", "a", "b", "c");
    recordZones("a", "b", "c");

    assertThat(Placement.getZones(metadata, Role.STORAGE)).containsExactly("a", "b", "c");
    assertThat(ZoneAdmission.findRefusal(metadata, createTarget("A"))).isEmpty();
  }

  @Test
  void keepsAllTargetsIfControllersHaveUnrelatedZones() {
    registerTargets("a", "b", "c");
    recordZones("x", "y", "z");

    assertThat(Placement.getZones(metadata, Role.STORAGE)).containsExactly("a", "b", "c");
    assertThat(ZoneAdmission.findRefusal(metadata, createTarget("x"))).isPresent();
  }

  private void registerTargets(String... zones) {
    for (String zone : zones) {
      state.applyChange(new Change.UpdateNode(createTarget(zone), NodeStatus.UP));
    }
  }

  private void recordZones(String... zones) {
    var registrar =
        new ZoneRegistrar(
            new NodeConfig(
                "test",
                "first",
                zones[0],
                ADDRESS,
                ADDRESS,
                Map.of("first", ADDRESS, "second", ADDRESS, "third", ADDRESS),
                NodeConfig.DEFAULT_FAILURE_TIMEOUT),
            metadata);
    registrar.putController("second", zones[1], ADDRESS);
    registrar.putController("third", zones[2], ADDRESS);
    registrar.planChanges().forEach(state::applyChange);
    assertThat(registrar.planChanges()).isEmpty();
  }

  private static NodeInfo createTarget(String zone) {
    return new NodeInfo("target-" + zone, Role.STORAGE, zone, ADDRESS, 1, 1);
  }
}
