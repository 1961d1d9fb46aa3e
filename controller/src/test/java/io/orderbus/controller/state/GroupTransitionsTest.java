package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.StreamChange;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupTransitionsTest {
  private final ClusterState state = new ClusterState();

  @Test
  void ordersTheNodesOfANewClusterByIdAndLaterOnesByArrival() {
    startCluster(SchemaVersions.CURRENT);

    updateNode("a0", NodeStatus.UP);
    updateNode("a1", NodeStatus.DOWN);

    assertThat(listBrokerIds()).containsExactly("a1", "a2", "a3", "a4", "a0");
  }

  @Test
  void replacesARemovedNodeWithTheLast() {
    startCluster(SchemaVersions.CURRENT);

    updateNode("a2", NodeStatus.DOWN);
    state.applyChange(
        new Change.ApplyCommandInOrder(
            new Command.SetNodeMode(state.getMetadata().getVersion(), "a2", NodeMode.REMOVED)));
    assertThat(listBrokerIds()).containsExactly("a1", "a4", "a3");

    updateNode("a2", NodeStatus.UP);
    assertThat(listBrokerIds()).containsExactly("a1", "a4", "a3", "a2");
  }

  @Test
  void storesNoRankBeforeTheUpgradeIsFinalized() {
    startCluster(3);

    updateNode("a0", NodeStatus.UP);

    assertThat(state.getMetadata().getNodes()).allMatch(node -> node.rank() == 0);
  }

  private void startCluster(int featureLevel) {
    state.applyChange(new Change.Initialize(1, featureLevel));
    List.of("a3", "a1", "a4", "a2").forEach(nodeId -> updateNode(nodeId, NodeStatus.UP));
    state.applyChange(new Change.AddStream(new Command.CreateStream("orders", 1)));
    state.applyChange(new Change.AssignOwner(1, 1, "a1", 1));
    var segment =
        new Segment(
            1L << 32, 1, 0, List.of(new Member("ta", "a", 1, 1), new Member("tb", "b", 1, 1)));
    state.applyChange(
        new Change.UpdateStream(
            new ControllerMessage.ProposeChange(
                1, 1, new StreamChange.OpenSegment(Segment.NO_SEGMENT_ID, segment))));
  }

  private void updateNode(String nodeId, NodeStatus status) {
    state.applyChange(
        new Change.UpdateNode(
            new NodeInfo(nodeId, Role.BROKER, "a", new Address(nodeId, 1), 1, 0), status));
  }

  private List<String> listBrokerIds() {
    return state.getMetadata().getZoneNodes(Role.BROKER, "a").stream()
        .map(node -> node.info().nodeId())
        .toList();
  }
}
