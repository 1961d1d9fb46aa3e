package io.orderbus.controller.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.persistence.RestoredRaftState;
import io.orderbus.controller.consensus.LogRecord.Entry;
import io.orderbus.controller.consensus.LogRecord.Snapshot;
import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.StateSnapshot;
import java.util.Collection;
import java.util.List;

/** Converts between {@link LogRecord}s and MicroRaft's objects, for a group of fixed members. */
final class RaftModels {
  /** A controller, as MicroRaft names it. */
  record Endpoint(String controllerId) implements RaftEndpoint {
    @Override
    public Object getId() {
      return controllerId;
    }
  }

  /** The operation of a MicroRaft entry. */
  record Operation(List<Change> changes) {
    /** MicroRaft formats each entry that it sends, also if its log level discards the text. */
    @Override
    public String toString() {
      return changes.size() + " changes";
    }
  }

  static final String GROUP_ID = "controllers";
  static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

  private final RaftGroupMembersView members;

  RaftModels(Collection<String> controllerIds) {
    List<RaftEndpoint> endpoints = controllerIds.stream().<RaftEndpoint>map(Endpoint::new).toList();
    members =
        FACTORY
            .createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(endpoints)
            .setVotingMembers(endpoints)
            .build();
  }

  static String getControllerId(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).controllerId();
  }

  static Entry toRecord(LogEntry entry) {
    return new Entry(getLogId(entry), ((Operation) entry.getOperation()).changes());
  }

  static Snapshot toRecord(SnapshotChunk chunk) {
    return new Snapshot(getLogId(chunk), (StateSnapshot) chunk.getOperation());
  }

  static LogEntry toLogEntry(Entry entry) {
    return FACTORY
        .createLogEntryBuilder()
        .setTerm(entry.id().term())
        .setIndex(entry.id().index())
        .setOperation(new Operation(entry.changes()))
        .build();
  }

  RaftGroupMembersView getMembers() {
    return members;
  }

  SnapshotChunk toChunk(Snapshot snapshot) {
    return FACTORY
        .createSnapshotChunkBuilder()
        .setTerm(snapshot.lastId().term())
        .setIndex(snapshot.lastId().index())
        .setOperation(snapshot.state())
        .setSnapshotChunkIndex(0)
        .setSnapshotChunkCount(1)
        .setGroupMembersView(members)
        .build();
  }

  /** Converts {@code state}, which must have a vote. */
  RestoredRaftState toRestoredState(String localId, LogState state) {
    Snapshot snapshot = state.getSnapshot();
    // MicroRaft ignores a snapshot with index 0.
    SnapshotEntry snapshotEntry =
        FACTORY
            .createSnapshotEntryBuilder()
            .setTerm(snapshot.lastId().term())
            .setIndex(snapshot.lastId().index())
            .setSnapshotChunks(List.of(toChunk(snapshot)))
            .setGroupMembersView(members)
            .build();
    return new RestoredRaftState(
        FACTORY
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(new Endpoint(localId))
            .setVoting(true)
            .build(),
        members,
        FACTORY
            .createRaftTermPersistentStateBuilder()
            .setTerm(state.getVote().term())
            .setVotedFor(new Endpoint(state.getVote().candidateId()))
            .build(),
        snapshotEntry,
        state.getEntries().stream().map(RaftModels::toLogEntry).toList());
  }

  private static LogId getLogId(BaseLogEntry entry) {
    return new LogId(entry.getTerm(), entry.getIndex());
  }
}
