package io.orderbus.broker.owner.repair;

import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.TargetMessage.DiscardSegment;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes the entries of a closed segment to a new segment, on every member of its ensemble. */
final class SegmentCopy {
  private final StreamContext stream;
  private final long lastIndex;
  private final LogCursor cursor;
  private final Map<String, Long> syncedIndexes = new HashMap<>();

  /** Its {@code startOffset} is valid once the first entry is read. */
  private Segment segment;

  private long sentIndex;
  private long sentEndOffset;
  private @Nullable LogPosition syncedEnd;
  private boolean paused;
  private long sentBytes;
  private long unsyncedBytes;
  private long progressNanos;

  /** Starts to copy the committed entries from {@code startIndex} to {@code lastIndex}. */
  SegmentCopy(
      StreamContext stream,
      long segmentId,
      List<Member> ensemble,
      long startIndex,
      long lastIndex) {
    this.stream = stream;
    this.segment = new Segment(segmentId, startIndex, 0, ensemble);
    this.lastIndex = lastIndex;
    sentIndex = segment.startIndex() - 1;
    progressNanos = stream.broker().clock().getTimeNanos();
    segment.ensemble().forEach(member -> syncedIndexes.put(member.targetId(), sentIndex));
    cursor =
        stream
            .reader()
            .openCursor(WorkClass.REPAIR, LogPosition.atIndex(startIndex), this::sendEntry);
    cursor.resumeLater();
  }

  Segment getSegment() {
    return segment;
  }

  /** Returns the index after the last entry to copy. */
  long getEndIndex() {
    return lastIndex + 1;
  }

  /** Returns whether it takes more than one fetch of the space that a full member has left. */
  boolean exceedsSpace() {
    return sentIndex < lastIndex
        && sentBytes >= stream.broker().tuning().fetchBytes()
        && hasTarget(target -> target.isFull() && target.getFreeBytes() == 0);
  }

  /** Sends the next entries, once the last are synced and spill keeps up on every member. */
  void resumeIfReady() {
    if (!paused
        && unsyncedBytes > 0
        && getSyncedIndex() == sentIndex
        && sentIndex < lastIndex
        && (unsyncedBytes < stream.broker().tuning().fetchBytes()
            || !hasTarget(Target::isWalNearlyFull))) {
      unsyncedBytes = 0;
      cursor.resumeLater();
    }
  }

  /** Returns the position after the last fetch that every member has synced. */
  Optional<LogPosition> findSyncedEnd() {
    return Optional.ofNullable(syncedEnd);
  }

  long getMinFreeBytes() {
    return segment.ensemble().stream()
        .mapToLong(member -> stream.broker().targets().getTarget(member.targetId()).getFreeBytes())
        .min()
        .orElseThrow();
  }

  /** A paused copy starts no further fetch, and the pause does not count as a stall. */
  void setPaused(boolean isPaused) {
    if (paused) {
      progressNanos = stream.broker().clock().getTimeNanos();
    }
    paused = isPaused;
  }

  boolean isComplete() {
    return getSyncedIndex() == lastIndex;
  }

  /** Returns whether a source or a member has stopped answering, or has rejected an entry. */
  boolean isStalled() {
    return stream
        .broker()
        .clock()
        .hasElapsed(SyncTimeouts.of(stream.broker().config()).failedNanos(), progressNanos);
  }

  void handleSynced(Target target, long syncedIndex) {
    syncedIndexes.replace(target.getId(), syncedIndex);
    if (getSyncedIndex() == sentIndex) {
      syncedEnd = new LogPosition(sentIndex + 1, sentEndOffset);
    }
    progressNanos = stream.broker().clock().getTimeNanos();
    resumeIfReady();
  }

  void cancel() {
    cursor.cancel();
  }

  /** Deletes what the members have stored. The copy must never have been proposed. */
  void discardEntries() {
    var discard = new DiscardSegment(stream.getStreamId(), segment.segmentId());
    for (Member member : segment.ensemble()) {
      stream.broker().targets().getTarget(member.targetId()).getLink().send(discard);
    }
  }

  private boolean sendEntry(Entry entry) {
    if (entry.getIndex() == segment.startIndex()) {
      segment =
          new Segment(
              segment.segmentId(), entry.getIndex(), entry.getBaseOffset(), segment.ensemble());
    }
    sentBytes += entry.getLength();
    for (Member member : segment.ensemble()) {
      // A copy is closed from the start, so only ListCopies reads its commit and checkpoint
      // indexes.
      var store =
          new StoreEntry(
              stream.getStreamId(),
              segment.segmentId(),
              member.bootId(),
              segment.startIndex(),
              /* commitIndex= */ entry.getIndex(),
              /* checkpointIndex= */ 0,
              /* soleSegment= */ false,
              entry);
      stream.broker().targets().getTarget(member.targetId()).sendEntry(store);
    }
    sentIndex = entry.getIndex();
    sentEndOffset = entry.getEndOffset();
    unsyncedBytes += entry.getLength();
    // Few bytes are sent and not yet synced, so that a copy yields to appends, and need not wait
    // for credit.
    return sentIndex < lastIndex && unsyncedBytes < stream.broker().tuning().fetchBytes();
  }

  private boolean hasTarget(Predicate<Target> condition) {
    return segment.ensemble().stream()
        .map(member -> stream.broker().targets().getTarget(member.targetId()))
        .anyMatch(condition);
  }

  private long getSyncedIndex() {
    return Collections.min(syncedIndexes.values());
  }
}
