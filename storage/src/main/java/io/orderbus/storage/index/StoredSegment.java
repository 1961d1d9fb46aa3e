package io.orderbus.storage.index;

import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Connection;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this target has of one segment. Each index is {@link #NO_INDEX} if it has nothing. */
public final class StoredSegment {
  public static final long NO_INDEX = -1;

  private final int streamId;
  private final long segmentId;
  private final int runNumber;
  private final Watchers watchers;
  private final NavigableMap<Long, Extent> extentsByFirstIndex = new TreeMap<>();
  private final NavigableMap<Long, Extent> trimmedExtentsByFirstIndex = new TreeMap<>();

  /** The untrimmed extents whose last read has failed. */
  private Set<Extent> unreadableExtents = Set.of();

  private @Nullable Extent lastExtent;
  private @Nullable Connection connection;
  private long acceptedIndex = NO_INDEX;
  private long forwardedIndex = NO_INDEX;
  private long syncedIndex = NO_INDEX;
  private long reportedIndex = NO_INDEX;
  private long commitIndex = NO_INDEX;
  private long checkpointIndex = NO_INDEX;
  private long trimIndex;

  // Sums over the untrimmed extents, of which an outage can leave millions on a target.
  private long untrimmedBytes;
  private long untrimmedEntryCount;

  private boolean deleted;
  private boolean writeFailed;
  private boolean corrupt;

  StoredSegment(int streamId, long segmentId, int runNumber, Watchers watchers) {
    this.watchers = watchers;
    this.streamId = streamId;
    this.segmentId = segmentId;
    this.runNumber = runNumber;
  }

  public int getStreamId() {
    return streamId;
  }

  public long getSegmentId() {
    return segmentId;
  }

  /** Returns the run that wrote the segment. A boot id admits entries in one run only. */
  public int getRunNumber() {
    return runNumber;
  }

  /** Returns the last entry that was queued for the WAL in this run. */
  public long getAcceptedIndex() {
    return acceptedIndex;
  }

  public void setAcceptedIndex(long index) {
    acceptedIndex = index;
  }

  /** Returns the last accepted entry whose first copy came from another target. */
  public long getForwardedIndex() {
    return forwardedIndex;
  }

  public void setForwardedIndex(long index) {
    forwardedIndex = index;
  }

  public long getSyncedIndex() {
    return syncedIndex;
  }

  public long getCommitIndex() {
    return commitIndex;
  }

  public long getCheckpointIndex() {
    return checkpointIndex;
  }

  /** Returns the index below which entries are not needed. */
  public long getTrimIndex() {
    return trimIndex;
  }

  /** Returns whether a write failed. The segment then accepts no more entries. */
  public boolean isWriteFailed() {
    return writeFailed;
  }

  /** Returns whether a read in this run found a corrupt entry. */
  public boolean isCorrupt() {
    return corrupt;
  }

  /** Sets the connection that receives the segment's sync notices. */
  public void setConnection(Connection writer) {
    connection = writer;
  }

  /** Notes that the entry at {@code index}, which came with the other two indexes, is durable. */
  public void markSynced(long index, long entryCommitIndex, long entryCheckpointIndex) {
    syncedIndex = Math.max(syncedIndex, index);
    commitIndex = Math.max(commitIndex, entryCommitIndex);
    checkpointIndex = Math.max(checkpointIndex, entryCheckpointIndex);
  }

  /** Adds the synced index to {@code notices}, if it has advanced. */
  public void reportSyncProgress(SyncNotices notices) {
    if (syncedIndex > reportedIndex) {
      addNotices(notices);
    }
  }

  /** Sends the synced index, if there is one, to the segment's writer and watchers. */
  public void reportSyncedIndex() {
    var notices = new SyncNotices();
    addNotices(notices);
    notices.sendNotices();
  }

  private void addNotices(SyncNotices notices) {
    if (connection != null && syncedIndex != NO_INDEX && !deleted) {
      reportedIndex = syncedIndex;
      for (Connection watcher : watchers.getNoticeWatchers()) {
        notices.addNotice(watcher, streamId, segmentId, syncedIndex);
      }
      notices.addNotice(connection, streamId, segmentId, syncedIndex);
    }
  }

  /** Tells the segment's writer that one more WAL file would make the level {@code LOW}. */
  public void reportWalNearlyFull() {
    sendToWriter(new SpaceLow(SpaceLevel.AVAILABLE));
  }

  /** Notes that accepted entries were not synced, and tells the segment's writer once. */
  public void markWriteFailed() {
    if (!writeFailed) {
      reportRejection(RejectReason.DISK_FAILED);
    }
    writeFailed = true;
  }

  /** Tells the segment's writer that the segment accepts no more entries. */
  void reportRejection(RejectReason reason) {
    sendToWriter(new StoreRejected(streamId, segmentId, reason));
  }

  /** Sends {@code message} on the connection that receives the sync notices, if there is one. */
  public void sendToWriter(TargetMessage message) {
    if (connection != null) {
      connection.send(message);
    }
  }

  /** Returns a live view, in log order. */
  public Collection<Extent> getExtents() {
    return Collections.unmodifiableCollection(extentsByFirstIndex.values());
  }

  /** Returns the sum of {@link Extent#getUntrimmedBytes}. */
  public long getUntrimmedBytes() {
    return untrimmedBytes;
  }

  /** Accounts for an entry of {@code byteCount} that was appended to the last extent. */
  public void countAppendedEntry(DataFile file, int byteCount) {
    untrimmedBytes += byteCount;
    untrimmedEntryCount++;
    file.addUntrimmedBytes(byteCount);
  }

  /** Returns the extent with the highest indexes. */
  public @Nullable Extent getLastExtent() {
    return lastExtent;
  }

  /** Returns the untrimmed extent that has the entry at {@code position}, or else a later one. */
  public Optional<Extent> findExtent(LogPosition position) {
    return findExtent(extentsByFirstIndex, position);
  }

  /** Returns the only extent, trimmed or not, that can have the entry at {@code position}. */
  public Optional<Extent> findReadableExtent(LogPosition position) {
    return findExtent(trimmedExtentsByFirstIndex, position)
        .or(() -> findExtent(position))
        .filter(
            extent ->
                position.index() == LogPosition.UNKNOWN_INDEX
                    || extent.getFirstIndex() <= position.index());
  }

  /**
   * Adds {@code extent}, unless all of it is trimmed. A rewritten checkpoint replaces the extent
   * that ends with it, and the two can meet in either order after an {@link UnindexedRange}.
   */
  public void addExtent(Extent extent) {
    if (extent.isTrimmed()) {
      return;
    }
    var previous = extentsByFirstIndex.floorEntry(extent.getLastIndex());
    if (previous != null && previous.getValue().getLastIndex() >= extent.getFirstIndex()) {
      if (previous.getKey() == extent.getLastIndex()) {
        return;
      }
      if (previous.getValue().getLastIndex() != extent.getFirstIndex()) {
        throw new InvariantViolationError(
            "two extents contain index=%d: %s".formatted(extent.getFirstIndex(), this));
      }
      removeExtent(previous.getValue());
    }
    extentsByFirstIndex.put(extent.getFirstIndex(), extent);
    extent.getFile().addExtent(extent);
    countExtent(extent, 1);
    updateLastExtent();
  }

  public void removeExtent(Extent extent) {
    if (extentsByFirstIndex.remove(extent.getFirstIndex(), extent)) {
      countExtent(extent, -1);
    }
    extent.getFile().removeExtent(extent);
    markReadable(extent);
    updateLastExtent();
  }

  /** Notes that {@code extent} has no needed entry whose read fails. */
  public void markReadable(Extent extent) {
    if (hasUnreadableExtent()) {
      unreadableExtents.remove(extent);
    }
  }

  @Override
  public String toString() {
    return "streamId=%d, segmentId=%s".formatted(streamId, Segment.formatId(segmentId));
  }

  boolean isDeleted() {
    return deleted;
  }

  boolean hasUnreadableExtent() {
    return !unreadableExtents.isEmpty();
  }

  void markUnreadable(Extent extent) {
    if (!hasUnreadableExtent()) {
      unreadableExtents = new HashSet<>();
    }
    unreadableExtents.add(extent);
  }

  void markCorrupt() {
    corrupt = true;
  }

  /** Trims the extents that lie entirely below {@code index}. */
  void trim(long index) {
    if (index <= trimIndex) {
      return;
    }
    while (!extentsByFirstIndex.isEmpty()
        && extentsByFirstIndex.firstEntry().getValue().getLastIndex() < index) {
      Extent extent = extentsByFirstIndex.firstEntry().getValue();
      removeExtent(extent);
      if (extent.getFile().retainsTrimmedExtents()) {
        trimmedExtentsByFirstIndex.put(extent.getFirstIndex(), extent);
        extent.getFile().addTrimmedExtent(extent);
      }
    }
    Collection<Extent> partlyTrimmed = extentsByFirstIndex.headMap(index).values();
    partlyTrimmed.forEach(extent -> countExtent(extent, -1));
    trimIndex = index;
    partlyTrimmed.forEach(extent -> countExtent(extent, 1));
  }

  /**
   * Returns whether an entry from {@code firstIndex} to the last one is neither here nor trimmed.
   */
  boolean hasGap(long firstIndex) {
    if (lastExtent == null) {
      return false;
    }
    long startIndex = Math.max(firstIndex, trimIndex);
    long entryCount = untrimmedEntryCount;
    for (Extent extent : extentsByFirstIndex.headMap(startIndex).values()) {
      entryCount -=
          Math.min(extent.getLastIndex() + 1, startIndex) - extent.getFirstUntrimmedIndex();
    }
    return entryCount <= lastExtent.getLastIndex() - startIndex;
  }

  /** Makes the trimmed extents that lie entirely below {@code index} unreadable. */
  void discardTrimmedExtents(long index) {
    while (!trimmedExtentsByFirstIndex.isEmpty()
        && trimmedExtentsByFirstIndex.firstEntry().getValue().getLastIndex() < index) {
      discardTrimmedExtent(trimmedExtentsByFirstIndex.firstEntry().getValue());
    }
  }

  void discardTrimmedExtent(Extent extent) {
    trimmedExtentsByFirstIndex.remove(extent.getFirstIndex(), extent);
    extent.getFile().removeTrimmedExtent(extent);
  }

  /** Drops all entries, including those that are still being written or spilled. */
  void delete() {
    deleted = true;
    trim(Long.MAX_VALUE);
    discardTrimmedExtents(Long.MAX_VALUE);
  }

  private static Optional<Extent> findExtent(
      NavigableMap<Long, Extent> extents, LogPosition position) {
    Long floorIndex = extents.floorKey(position.index());
    // A stream of this view would first count all its extents.
    for (Extent extent : extents.tailMap(floorIndex == null ? 0 : floorIndex).values()) {
      if (position.isWithin(extent.getLastIndex(), extent.getEndOffset())) {
        return Optional.of(extent);
      }
    }
    return Optional.empty();
  }

  private void countExtent(Extent extent, int sign) {
    int byteCount = sign * extent.getUntrimmedBytes();
    untrimmedBytes += byteCount;
    untrimmedEntryCount += sign * (extent.getLastIndex() - extent.getFirstUntrimmedIndex() + 1);
    extent.getFile().addUntrimmedBytes(byteCount);
  }

  private void updateLastExtent() {
    lastExtent = extentsByFirstIndex.isEmpty() ? null : extentsByFirstIndex.lastEntry().getValue();
  }
}
