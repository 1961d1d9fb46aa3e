package io.orderbus.simulation.standby;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Clients beside a new standby that has not reached its primary yet. */
final class EmptyStandbyTest {
  private static final String NAME = "orders";

  private final SimulatedCluster east = startPrimary();
  private final Cancellable linkCut =
      east.getNetworkFaults()
          .cutBothWays(east::hasHost, host -> host instanceof ServerHost && !east.hasHost(host));
  private final Regions regions = new Regions(east);
  private final SimulatedCluster west = regions.standby;

  @Test
  void clientThatReachesTheStandbyFirstUsesThePrimary() {
    ClientHost client = west.startClient("a", List.of(west, east));

    assertThat(getEndOffset(client)).isZero();
  }

  @Test
  void clientThatReachesOnlyTheStandbyGetsNoAnswer() {
    east.getServers(Role.BROKER).forEach(ServerHost::kill);
    ClientHost client = west.startClient("a", List.of(west, east));

    assertThatThrownBy(() -> getEndOffset(client)).hasMessageContaining("may be the primary's");
  }

  @Test
  void clientOfTheStandbyAloneGetsItsStatus() {
    west.getServers(Role.BROKER).getFirst().kill();
    var admin = west.startClient("a", List.of(west)).getClient().getAdmin();

    assertThat(east.waitForResult("the status", Regions.TIMEOUT, admin.getClusterStatusAsync()))
        .isNotNull();
  }

  @Test
  void clientFollowsASwitchoverAfterTheStandbyHasJoined() {
    ClientHost client = west.startClient("a", List.of(west, east));
    east.runFor(Duration.ofSeconds(1));
    linkCut.cancel();
    regions.waitForMirror(NAME);
    regions.switchOver(west);
    east.getServers(Role.BROKER).forEach(ServerHost::kill);

    assertThat(getEndOffset(client)).isZero();
  }

  private static SimulatedCluster startPrimary() {
    var primary = new SimulatedCluster(1, ClusterConfig.DEFAULT);
    primary.createStream(NAME);
    return primary;
  }

  private long getEndOffset(ClientHost client) {
    return east.waitForResult(
        "the end", Regions.TIMEOUT, client.getClient().getEndOffsetAsync(NAME));
  }
}
