package io.orderbus.controller.consensus;

import io.orderbus.controller.consensus.LogRecord.CleanStop;
import io.orderbus.controller.consensus.LogRecord.Entry;
import io.orderbus.controller.consensus.LogRecord.Snapshot;
import io.orderbus.controller.consensus.LogRecord.Truncation;
import io.orderbus.controller.consensus.LogRecord.Vote;
import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.StateSnapshot;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.metadata.Incarnation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The result of applying {@link LogRecord}s in order: a vote, a snapshot and the later entries. */
final class LogState {
  private final List<Entry> entries = new ArrayList<>();
  private Vote vote = new Vote(0, "");
  private Snapshot snapshot = new Snapshot(LogId.NONE, StateSnapshot.EMPTY);
  private List<Long> stopCounts = List.of();

  /**
   * Applies the next record.
   *
   * @throws MalformedDataException if it is an entry that does not continue the log
   */
  void applyRecord(LogRecord record) {
    stopCounts = List.of();
    switch (record) {
      case CleanStop(List<Long> runCounts) -> stopCounts = runCounts;
      case Vote newVote -> vote = newVote;
      case Entry entry -> appendEntry(entry);
      case Truncation(long firstIndex) ->
          entries.removeIf(entry -> entry.id().index() >= firstIndex);
      case LogRecord.Version3Snapshot old -> applyRecord(old.toSnapshot());
      case Snapshot newSnapshot -> {
        LogId lastId = newSnapshot.lastId();
        boolean matching = entries.stream().anyMatch(entry -> entry.id().equals(lastId));
        entries.removeIf(entry -> !matching || entry.id().index() <= lastId.index());
        snapshot = newSnapshot;
      }
    }
  }

  /** Returns the shortest sequence of records that produces this state. */
  List<LogRecord> toRecords() {
    List<LogRecord> records = new ArrayList<>(List.of(vote, snapshot));
    records.addAll(entries);
    if (!stopCounts.isEmpty()) {
      records.add(new CleanStop(stopCounts));
    }
    return records;
  }

  /**
   * Returns the incarnation if this log proves that it is committed. A leader proposes no other
   * change until it has applied a {@link Change.Initialize}.
   */
  long findIncarnation() {
    List<Change> changes = entries.stream().flatMap(entry -> entry.changes().stream()).toList();
    if (snapshot.state().incarnation() != Incarnation.UNKNOWN
        || changes.stream().allMatch(Change.Initialize.class::isInstance)) {
      return snapshot.state().incarnation();
    }
    return changes.getFirst().getInitialIncarnation();
  }

  /** Returns the counts of the last record if that is a {@link CleanStop}, and otherwise none. */
  List<Long> getStopCounts() {
    return stopCounts;
  }

  Vote getVote() {
    return vote;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  List<Entry> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  LogId getLastId() {
    return entries.isEmpty() ? snapshot.lastId() : entries.getLast().id();
  }

  private void appendEntry(Entry entry) {
    LogId lastId = getLastId();
    if (entry.id().index() != lastId.index() + 1 || entry.id().term() < lastId.term()) {
      throw new MalformedDataException("entry %s does not follow %s".formatted(entry.id(), lastId));
    }
    entries.add(entry);
  }
}
