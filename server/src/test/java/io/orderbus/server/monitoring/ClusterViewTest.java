package io.orderbus.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterViewTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 1);
  private static final List<String> ZONES = List.of("a", "b", "c");

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false", "3, false"})
  void showsStreamAsAvailableOnlyWhileTwoZonesHaveSpace(int fullCount, boolean expected) {
    List<Member> ensemble = ZONES.stream().map(zone -> new Member(zone, zone, 1, 1)).toList();
    Segment segment = new Segment(Segment.createId(1, 1), 1, 0, ensemble);
    var stream = new StreamMetadata(1, "orders", 1, "broker", 1, List.of(segment), 0, 0, 1);
    List<NodeMetadata> nodes =
        Stream.concat(
                Stream.of(createNode("broker", Role.BROKER, "a")),
                ZONES.stream().map(zone -> createNode(zone, Role.STORAGE, zone)))
            .toList();
    List<NodeCondition> conditions =
        ZONES.stream()
            .limit(fullCount)
            .map(id -> NodeCondition.create(id, /* full= */ true, List.of(), AccessDigests.NONE))
            .toList();
    var leader =
        new ControllerReport("controller", "a", ADDRESS, ControllerReport.State.LEADER, List.of());
    var metadata = new MetadataUpdate(0, 1, nodes, List.of(stream));

    var view = new ClusterView(new ClusterReport(List.of(leader), metadata, conditions));

    assertThat(view.isAvailable(stream)).isEqualTo(expected);
  }

  private static NodeMetadata createNode(String nodeId, Role role, String zone) {
    return new NodeMetadata(new NodeInfo(nodeId, role, zone, ADDRESS, 1, 1), NodeStatus.UP, 1);
  }
}
