package io.orderbus.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.AccessDigests;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ClusterViewTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 1);
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Segment SEGMENT =
      new Segment(
          Segment.createId(1, 1),
          1,
          0,
          ZONES.stream().map(zone -> new Member(zone, zone, 1, 1)).toList());
  private static final StreamMetadata STREAM =
      new StreamMetadata(1, "orders", 1, "broker", 1, List.of(SEGMENT), 0, 0, 1);

  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "2, false", "3, false"})
  void showsStreamAsAvailableOnlyWhileTwoZonesHaveSpace(int fullCount, boolean expected) {
    List<NodeCondition> conditions =
        ZONES.stream()
            .limit(fullCount)
            .map(id -> NodeCondition.create(id, /* full= */ true, List.of(), AccessDigests.NONE))
            .toList();

    assertThat(createView(conditions).isAvailable(STREAM)).isEqualTo(expected);
  }

  @Test
  void showsOnlyReportingNodesAsUpWhileCommitsAreStalled() {
    var stall = ReportedProblem.ofNode(Problem.Kind.METADATA_COMMITS_STALLED, "stalled", "wait");

    ClusterView view =
        createView(
            List.of(
                NodeCondition.create(
                    "controller", /* full= */ false, List.of(stall), AccessDigests.NONE),
                NodeCondition.create("a", /* full= */ false, List.of(), AccessDigests.NONE)));

    assertThat(view.isAvailable(STREAM)).isFalse();
    assertThat(view.getReplicaZones(STREAM)).containsExactly("a");
  }

  private static ClusterView createView(List<NodeCondition> conditions) {
    List<NodeMetadata> nodes =
        Stream.concat(
                Stream.of(createNode("broker", Role.BROKER, "a")),
                ZONES.stream().map(zone -> createNode(zone, Role.STORAGE, zone)))
            .toList();
    var leader =
        new ControllerReport("controller", "a", ADDRESS, ControllerReport.State.LEADER, List.of());
    var metadata = new MetadataUpdate(0, 1, nodes, List.of(STREAM));
    return new ClusterView(new ClusterReport(List.of(leader), metadata, conditions));
  }

  private static NodeMetadata createNode(String nodeId, Role role, String zone) {
    return new NodeMetadata(new NodeInfo(nodeId, role, zone, ADDRESS, 1, 1), NodeStatus.UP, 1);
  }
}
