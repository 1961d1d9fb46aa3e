package io.orderbus.controller.consensus;

import io.microraft.statemachine.StateMachine;
import io.orderbus.controller.consensus.RaftModels.Operation;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.controller.state.StateSnapshot;
import java.util.List;
import java.util.function.Consumer;

/** MicroRaft's view of the {@link ClusterState}. */
final class RaftStateMachine implements StateMachine {
  /** The operation of a linearizable read, and of the first entry of each term. */
  static final Operation NO_OPERATION = new Operation(List.of());

  private final ClusterState state;
  private final Runnable onApplied;
  private final Consumer<Throwable> onFailure;
  private long appliedIndex;

  RaftStateMachine(ClusterState state, Runnable onApplied, Consumer<Throwable> onFailure) {
    this.state = state;
    this.onApplied = onApplied;
    this.onFailure = onFailure;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    try {
      ((Operation) operation).changes().forEach(state::applyChange);
    } catch (RuntimeException | Error e) {
      // MicroRaft would log it and continue with the next entry.
      onFailure.accept(e);
    }
    advanceAppliedIndex(commitIndex);
    return commitIndex;
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(state.createSnapshot());
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    state.installSnapshot((StateSnapshot) chunks.getFirst());
    advanceAppliedIndex(commitIndex);
  }

  @Override
  public Object getNewTermOperation() {
    return NO_OPERATION;
  }

  private void advanceAppliedIndex(long commitIndex) {
    appliedIndex = commitIndex;
    onApplied.run();
  }
}
