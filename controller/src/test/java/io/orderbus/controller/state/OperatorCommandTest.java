package io.orderbus.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.controller.state.Change.AddStream;
import io.orderbus.controller.state.Change.ApplyCommandInOrder;
import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.controller.state.Change.UpdateNode;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.ClientCommands.SetQuota;
import io.orderbus.protocol.message.Command.CompleteDeletion;
import io.orderbus.protocol.message.Command.ConfirmObjectDeletion;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DeleteStream;
import io.orderbus.protocol.message.Command.MoveStream;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.Command.SetNodeMode;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OperatorCommandTest {
  private final ClusterState state = new ClusterState();

  @BeforeEach
  void createBrokersAndStream() {
    List.of("a", "b", "c").forEach(zone -> updateNode(zone, 1, NodeStatus.UP));
    state.applyChange(new AddStream(new CreateStream("orders", 7)));
  }

  @Test
  void ignoresDelayedDrainAfterUndrain() {
    OperatorCommand drain = new SetNodeMode(getVersion(), "a", NodeMode.DRAINED);
    applyCommand(drain);
    assertThat(getNode("a").status()).isEqualTo(NodeStatus.DRAINING);
    applyCommand(new SetNodeMode(getVersion(), "a", NodeMode.ACTIVE));

    assertConfirmedWithoutEffect(drain);
  }

  @Test
  void ignoresDelayedQuotaAfterItsRemoval() {
    state.applyChange(new Change.RaiseFeatureLevel(4));
    OperatorCommand set = new SetQuota(getVersion(), "gateway", 1000, 0);
    OperatorCommand neverApplied = new SetQuota(getVersion(), "gateway", 2000, 0);
    applyCommand(set);
    applyCommand(new SetQuota(getVersion(), "gateway", 0, 0));

    assertConfirmedWithoutEffect(set);
    assertRefused(neverApplied);
    var restored = new ClusterState();
    restored.installSnapshot(state.createSnapshot());
    assertThat(restored.getMetadata().getQuotas().listChanges(/* baseVersion= */ 0))
        .containsExactly(new ClientQuota("gateway", 0, 0, getVersion()));
  }

  @Test
  void refusesQuotaOnlyForANewNameBeyondTheLimit() {
    state.applyChange(new Change.RaiseFeatureLevel(4));
    for (int index = 0; index < Limits.MAX_QUOTA_NAMES; index++) {
      applyCommand(new SetQuota(getVersion(), "client-" + index, 1000, 0));
    }

    assertFailure(new SetQuota(getVersion(), "excess", 1000, 0), ErrorCode.LIMIT_EXCEEDED);
    applyCommand(new SetQuota(getVersion(), "client-0", 2000, 0));
  }

  @Test
  void ignoresDelayedMoveAfterUnpin() {
    OperatorCommand move = new MoveStream(getVersion(), 1, "b");
    applyCommand(move);
    applyCommand(new MoveStream(getVersion(), 1, ""));

    assertConfirmedWithoutEffect(move);
  }

  @Test
  void reportsForgottenCommandAsUnknownAndRefusesLaterOnes() {
    OperatorCommand move = new MoveStream(getVersion(), 1, "b");
    applyCommand(move);
    OperatorCommand neverApplied = new MoveStream(getVersion(), 1, "c");
    for (int count = 0; count < CommandHistory.MAX_APPLIED_COMMANDS; count++) {
      assertConfirmedWithoutEffect(move);
      applyCommand(new MoveStream(getVersion(), 1, ""));
    }

    assertThat(state.isEffective(new ApplyCommandInOrder(move))).isFalse();
    assertFailure(move, ErrorCode.UNAVAILABLE);
    assertRefused(neverApplied);
  }

  @Test
  void refusesCopyOfCreationBeyondLimitAfterDeletion() {
    for (int index = 1; index < Limits.MAX_STREAMS_AT_LEVEL_3; index++) {
      state.applyChange(new AddStream(new CreateStream("stream-" + index, 1)));
    }
    var excess = new CreateStreamInOrder(getVersion(), new CreateStream("excess", 1));
    assertFailure(excess, ErrorCode.LIMIT_EXCEEDED);

    applyCommand(new CompleteDeletion(getVersion(), 1, true));

    assertFailure(excess, ErrorCode.LIMIT_EXCEEDED);
    assertThat(
            state.isEffective(
                new ApplyCommandInOrder(new CreateStreamInOrder(getVersion(), excess.creation()))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void refusesCopyOfCreationBeyondLimitAfterFinalization(int featureLevel) {
    for (int index = 1; index < Limits.MAX_STREAMS_AT_LEVEL_3; index++) {
      state.applyChange(new AddStream(new CreateStream("stream-" + index, 1)));
    }
    var excess = new CreateStreamInOrder(getVersion(), new CreateStream("excess", 1));
    assertFailure(excess, ErrorCode.LIMIT_EXCEEDED);

    state.applyChange(new Change.RaiseFeatureLevel(featureLevel));
    var restored = new ClusterState();
    restored.installSnapshot(state.createSnapshot());

    assertFailure(excess, ErrorCode.LIMIT_EXCEEDED);
    assertThat(restored.isEffective(new ApplyCommandInOrder(excess))).isFalse();
    var repeated = new CreateStreamInOrder(getVersion(), excess.creation());
    assertThat(restored.isEffective(new ApplyCommandInOrder(repeated))).isTrue();
  }

  @Test
  void ignoresDelayedCreationAndDeletionAfterNameIsReused() {
    OperatorCommand delete = new DeleteStream(getVersion(), 1, true);
    state.applyChange(new ApplyCommandInOrder(delete));
    assertThat(state.findResult(delete)).containsInstanceOf(Result.Failure.class);
    assertThat(state.isEffective(new AssignOwner(1, 2, "a", 1))).isFalse();
    applyCommand(new CompleteDeletion(getVersion(), 1, true));
    assertThat(state.isEffective(new AddStream(new CreateStream("orders", 7)))).isFalse();
    state.applyChange(new AddStream(new CreateStream("orders", 8)));

    applyCommand(delete);
    applyCommand(new ConfirmObjectDeletion(getVersion(), 1));

    ClusterState restored = new ClusterState();
    restored.installSnapshot(state.createSnapshot());
    for (ClusterState copy : List.of(state, restored)) {
      assertThat(copy.getMetadata().findStream("orders").orElseThrow().streamId()).isEqualTo(2);
      assertThat(copy.isEffective(new AssignOwner(1, 3, "a", 1))).isFalse();
    }
  }

  @Test
  void keepsRemovedRunDrainedAndActivatesLaterOne() {
    for (String nodeId : List.of("a", "b")) {
      updateNode(nodeId, 1, NodeStatus.DOWN);
      applyCommand(new SetNodeMode(getVersion(), nodeId, NodeMode.REMOVED));
      updateNode(nodeId, 1, NodeStatus.DOWN);
      assertThat(state.getMetadata().findNode(nodeId)).isEmpty();
    }

    updateNode("a", 1, NodeStatus.UP);
    updateNode("b", 2, NodeStatus.UP);

    assertThat(getNode("a").status()).isEqualTo(NodeStatus.DRAINING);
    assertThat(getNode("b").status()).isEqualTo(NodeStatus.UP);
  }

  @Test
  void refusesRemovalOfOwner() {
    state.applyChange(new AssignOwner(1, 1, "a", 1));
    updateNode("a", 1, NodeStatus.DOWN);

    assertRefused(new SetNodeMode(getVersion(), "a", NodeMode.REMOVED));
  }

  private void applyCommand(OperatorCommand command) {
    state.applyChange(new ApplyCommandInOrder(command));
    assertThat(state.findResult(command)).contains(new Result.Done());
  }

  private void assertRefused(OperatorCommand command) {
    var nodes = List.copyOf(state.getMetadata().getNodes());
    var streams = List.copyOf(state.getMetadata().getStreams());
    state.applyChange(new ApplyCommandInOrder(command));
    assertThat(state.getMetadata().getNodes())
        .usingRecursiveFieldByFieldElementComparatorOnFields("info", "status", "mode")
        .containsExactlyElementsOf(nodes);
    assertThat(state.getMetadata().getStreams()).containsExactlyElementsOf(streams);
    assertThat(state.isEffective(new ApplyCommandInOrder(command))).isFalse();
    assertFailure(command, ErrorCode.PRECONDITION_FAILED);
  }

  private void assertFailure(OperatorCommand command, ErrorCode expectedCode) {
    assertThat(state.findResult(command))
        .get()
        .isInstanceOfSatisfying(
            Result.Failure.class, failure -> assertThat(failure.code()).isEqualTo(expectedCode));
  }

  /** A lagging controller may answer from a snapshot that has both this and later commands. */
  private void assertConfirmedWithoutEffect(OperatorCommand command) {
    ClusterState restored = new ClusterState();
    restored.installSnapshot(state.createSnapshot());
    for (ClusterState copy : List.of(state, restored)) {
      var nodes = List.copyOf(copy.getMetadata().getNodes());
      var streams = List.copyOf(copy.getMetadata().getStreams());
      copy.applyChange(new ApplyCommandInOrder(command));
      assertThat(copy.getMetadata().getNodes()).containsExactlyElementsOf(nodes);
      assertThat(copy.getMetadata().getStreams()).containsExactlyElementsOf(streams);
      assertThat(copy.isEffective(new ApplyCommandInOrder(command))).isFalse();
      assertThat(copy.findResult(command)).contains(new Result.Done());
    }
  }

  private void updateNode(String nodeId, long bootId, NodeStatus status) {
    state.applyChange(
        new UpdateNode(
            new NodeInfo(nodeId, Role.BROKER, nodeId, new Address(nodeId, 1), bootId, 0), status));
  }

  private NodeMetadata getNode(String nodeId) {
    return state.getMetadata().findNode(nodeId).orElseThrow();
  }

  private long getVersion() {
    return state.getMetadata().getVersion();
  }
}
