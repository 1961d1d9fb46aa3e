package io.orderbus.controller.consensus;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.orderbus.controller.consensus.LogRecord.Truncation;
import io.orderbus.controller.consensus.LogRecord.Vote;
import java.util.List;

/**
 * MicroRaft's view of the {@link LogStore}. MicroRaft expects a flush to block, which the event
 * loop must not. Instead, whatever depends on a sync waits for it: the messages in {@link
 * MicroRaftConsensus}, and the leader's own acknowledgement in {@link RaftScheduler#submit}.
 */
final class RaftStoreAdapter implements RaftStore {
  private final LogStore store;

  RaftStoreAdapter(LogStore store) {
    this.store = store;
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint candidate = state.getVotedFor();
    store.appendRecord(
        new Vote(state.getTerm(), candidate == null ? "" : RaftModels.getControllerId(candidate)));
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> store.appendRecord(RaftModels.toRecord(entry)));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {
    store.appendRecord(RaftModels.toRecord(chunk));
  }

  @Override
  public void truncateLogEntriesFrom(long firstIndex) {
    store.appendRecord(new Truncation(firstIndex));
  }

  @Override
  public void truncateLogEntriesUntil(long lastIndex) {
    // The snapshot record has removed them.
  }

  @Override
  public void deleteSnapshotChunks(long snapshotIndex, int chunkCount) {
    // A snapshot has one chunk, so none is ever partial.
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {
    // The configuration names the members, and they never change.
  }

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {
    // The configuration names the members, and they never change.
  }

  @Override
  public void flush() {
    // The store syncs every record without being asked.
  }
}
