package io.orderbus.protocol.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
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

/** A stream's open segment is on the runs with bootId=1 of three targets. */
final class StreamChecksTest {
  private static final Address ADDRESS = new Address("127.0.0.1", 1);

  @Test
  void reportsNothingWhileTheMembersRun() {
    assertThat(listProblems(/* bootIdInZoneC= */ 1)).isEmpty();
  }

  @Test
  void reportsAStreamThatHasNotRolledAfterARestartOfATarget() {
    assertThat(listProblems(/* bootIdInZoneC= */ 2))
        .singleElement()
        .satisfies(
            problem -> {
              assertThat(problem.kind()).isEqualTo(Problem.Kind.STREAM_UNDER_REPLICATED);
              assertThat(problem.subjects()).containsExactly("orders");
              assertThat(problem.description()).contains("storage-c");
            });
  }

  private static List<Problem> listProblems(long bootIdInZoneC) {
    List<Member> ensemble =
        Stream.of("a", "b", "c").map(zone -> new Member("storage-" + zone, zone, 1, 1)).toList();
    List<Segment> chain = List.of(new Segment(Segment.createId(1, 0), 1, 0, ensemble));
    var metadata =
        new MetadataUpdate(
            0,
            1,
            List.of(
                createNode("broker-a", Role.BROKER, "a", 1),
                createNode("storage-a", Role.STORAGE, "a", 1),
                createNode("storage-b", Role.STORAGE, "b", 1),
                createNode("storage-c", Role.STORAGE, "c", bootIdInZoneC)),
            List.of(new StreamMetadata(1, "orders", 1, "broker-a", 1, chain, 0, 0, 1)));
    var leader =
        new ControllerReport(
            "controller-a", "a", ADDRESS, ControllerReport.State.LEADER, List.of());
    var report = new ClusterReport(List.of(leader), metadata, List.of());
    var findings = new Findings();
    new StreamChecks(report, report.toMetadata(), findings).checkStreams();
    return findings.getProblems();
  }

  private static NodeMetadata createNode(String nodeId, Role role, String zone, long bootId) {
    return new NodeMetadata(new NodeInfo(nodeId, role, zone, ADDRESS, bootId, 1), NodeStatus.UP, 1);
  }
}
