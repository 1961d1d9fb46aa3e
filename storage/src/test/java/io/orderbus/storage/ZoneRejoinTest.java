package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ZoneRejoinTest {
  private static final long BOOT_ID = 2;
  private static final Member B1 = new Member("b1", "b", 1, BOOT_ID);
  private static final Member C1 = new Member("c1", "c", 1, BOOT_ID);

  private final ClusterMetadata metadata = new ClusterMetadata();
  private final ZoneRejoin rejoin = new ZoneRejoin(metadata, "a");

  @Test
  void waitsUntilTheOpenSegmentHasARunningMemberInTheZone() {
    setEnsemble(B1, C1);
    assertThat(rejoin.findProblem()).get().asString().contains("orders", "zone a");
    setEnsemble(new Member("a1", "a", 1, BOOT_ID - 1), B1, C1);
    assertThat(rejoin.findProblem()).as("an earlier run").isPresent();
    setEnsemble(new Member("a2", "a", 1, BOOT_ID), B1, C1);
    assertThat(rejoin.findProblem()).as("a target that is down").isPresent();

    setEnsemble(new Member("a1", "a", 1, BOOT_ID), B1, C1);
    assertThat(rejoin.findProblem()).isEmpty();

    setEnsemble(B1, C1);
    assertThat(rejoin.findProblem()).as("after the rejoin").isEmpty();
  }

  @Test
  void needsNoStreamInANewCluster() {
    assertThat(rejoin.findProblem()).isEmpty();
  }

  private void setEnsemble(Member... members) {
    long version = metadata.getVersion() + 1;
    var segment = new Segment(Segment.createId(1, 1), 1, 0, List.of(members));
    var stream = new StreamMetadata(1, "orders", 1, "broker", 1, List.of(segment), 0, 0, version);
    List<NodeMetadata> nodes =
        List.of(
            createTarget("a1", NodeStatus.UP),
            createTarget("a2", NodeStatus.DOWN),
            createTarget("b1", NodeStatus.UP),
            createTarget("c1", NodeStatus.UP));
    assertThat(metadata.apply(new MetadataUpdate(version - 1, version, nodes, List.of(stream))))
        .isTrue();
  }

  private static NodeMetadata createTarget(String nodeId, NodeStatus status) {
    var address = new Address("127.0.0.1", 1);
    var info = new NodeInfo(nodeId, Role.STORAGE, nodeId.substring(0, 1), address, BOOT_ID, 1);
    return new NodeMetadata(info, status, 1);
  }
}
