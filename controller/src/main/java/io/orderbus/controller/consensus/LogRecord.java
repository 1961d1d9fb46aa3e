package io.orderbus.controller.consensus;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.CommandHistory;
import io.orderbus.controller.state.StateSnapshot;
import io.orderbus.controller.state.StreamCreations;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.metadata.MetadataUpdate;
import java.util.List;

/** One modification of a controller's durable Raft state. */
public sealed interface LogRecord {
  /**
   * Sets the current term.
   *
   * @param candidateId the controller that has this one's vote in {@code term}, or empty
   */
  @TypeId(1)
  record Vote(int term, String candidateId) implements LogRecord {}

  /** Appends a Raft entry. */
  @TypeId(2)
  record Entry(LogId id, List<Change> changes) implements LogRecord {}

  /** Removes the entries from {@code firstIndex} on. */
  @TypeId(3)
  record Truncation(long firstIndex) implements LogRecord {}

  /**
   * Replaces the entries up to {@code lastId}. Unless the log has that entry, it replaces them all.
   */
  @TypeId(8)
  record Snapshot(LogId lastId, StateSnapshot state) implements LogRecord {}

  /** A {@link Snapshot} in format version 3. */
  @TypeId(6)
  record Version3Snapshot(LogId lastId, State state) implements LogRecord {
    /** A {@link StateSnapshot} that has skipped no version. */
    public record State(long incarnation, MetadataUpdate metadata, List<Long> creationNonces) {}

    Snapshot toSnapshot() {
      return new Snapshot(
          lastId,
          new StateSnapshot(
              state.incarnation,
              state.metadata,
              state.creationNonces,
              StreamCreations.Snapshot.NONE,
              List.of(),
              List.of(),
              CommandHistory.Snapshot.createEmpty(state.metadata.version())));
    }
  }

  /**
   * The last record of a run that has ended its part in Raft. See {@link VoteGate}.
   *
   * @param runCounts that run's counts at its peers and at no more than one other witness
   */
  @TypeId(7)
  record CleanStop(List<Long> runCounts) implements LogRecord {}
}
