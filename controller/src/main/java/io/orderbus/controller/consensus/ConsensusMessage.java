package io.orderbus.controller.consensus;

import io.orderbus.controller.state.StateSnapshot;
import io.orderbus.protocol.codec.TypeId;
import java.util.List;

/** The wire form of Raft's messages. The connection identifies the sender. */
public sealed interface ConsensusMessage {
  /** MicroRaft's sequence numbers, which a response copies from its request. */
  record Sequences(long query, long flowControl) {}

  /** The input of the {@link VoteGate}. Sent periodically, also while the sender is gated. */
  @TypeId(1)
  record LogStatus(int term, LogId lastId) implements ConsensusMessage {}

  @TypeId(2)
  record AppendEntries(
      int term,
      LogId previousId,
      long commitIndex,
      List<LogRecord.Entry> entries,
      Sequences sequences)
      implements ConsensusMessage {}

  /** The sender has synced the leader's log up to {@code matchIndex}. */
  @TypeId(3)
  record AppendAccepted(int term, long matchIndex, Sequences sequences)
      implements ConsensusMessage {}

  /**
   * The sender lacks the entry before {@code nextIndex}, or has a higher term.
   *
   * @param lastIndex the end of the sender's log
   */
  @TypeId(4)
  record AppendRejected(int term, long nextIndex, long lastIndex, Sequences sequences)
      implements ConsensusMessage {}

  /**
   * Announces a snapshot, or answers {@link RequestSnapshot}.
   *
   * @param chunks empty in an announcement; otherwise the snapshot's only chunk
   */
  @TypeId(5)
  record InstallSnapshot(
      int term, boolean fromLeader, LogId lastId, List<StateSnapshot> chunks, Sequences sequences)
      implements ConsensusMessage {}

  @TypeId(6)
  record RequestSnapshot(int term, long snapshotIndex, Sequences sequences)
      implements ConsensusMessage {}

  @TypeId(7)
  record RequestPreVote(int term, LogId lastId) implements ConsensusMessage {}

  @TypeId(8)
  record PreVoteResult(int term, boolean granted) implements ConsensusMessage {}

  /**
   * Starts an election.
   *
   * @param sticky whether a voter that has a live leader refuses; false in a leadership transfer
   */
  @TypeId(9)
  record RequestVote(int term, LogId lastId, boolean sticky) implements ConsensusMessage {}

  @TypeId(10)
  record VoteResult(int term, boolean granted) implements ConsensusMessage {}

  /** The leader asks the receiver to start an election now. */
  @TypeId(11)
  record TriggerElection(int term, LogId lastId) implements ConsensusMessage {}
}
