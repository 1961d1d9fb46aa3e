package io.orderbus.broker.owner.mirror;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceRetainedStart;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a mirror's objects end, and what it retains. It can add no checkpoint, so it
 * chooses among the primary's.
 */
final class MirrorOffload {
  private final StreamContext stream;
  private final ChangeProposer proposer;

  private long checkpointIndex;
  private long checkpointNanos;

  /** The arrival of the first entry after {@link #checkpointIndex}, if there is one. */
  private long nextEntryNanos;

  private long objectEndIndex;
  private long objectEndNanos;
  private long bytesSinceObjectEnd;

  /** The state of the primary whose retained start is to be adopted next. */
  private @Nullable StreamMetadata pendingExpiry;

  /** The state of the primary whose watermark the mirror is to reach next. */
  private @Nullable StreamMetadata pendingMarks;

  /** The retention of the last such state that it has reached. */
  private @Nullable Retention reachedRetention;

  MirrorOffload(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    this.checkpointIndex = stream.log().getCheckpointIndex();
    this.checkpointNanos = stream.broker().clock().getTimeNanos();
    this.nextEntryNanos = checkpointNanos;
    endObject();
  }

  long getObjectEndIndex() {
    return objectEndIndex;
  }

  void recordEntry(Entry entry) {
    bytesSinceObjectEnd += entry.getLength();
    if (entry.getType() == EntryType.CHECKPOINT) {
      checkpointIndex = entry.getIndex();
      checkpointNanos = stream.broker().clock().getTimeNanos();
      if (bytesSinceObjectEnd >= stream.broker().tuning().checkpointBytes()) {
        endObject();
      }
    } else if (entry.getIndex() == checkpointIndex + 1) {
      nextEntryNanos = stream.broker().clock().getTimeNanos();
    }
  }

  /**
   * Returns whether committed entries have waited longer for a checkpoint than those of a stream
   * that the primary does not pace. No object can hold them yet.
   */
  boolean isCheckpointOverdue() {
    BrokerTuning tuning = stream.broker().tuning();
    return stream.log().getCommitIndex() > checkpointIndex
        && stream
            .timer()
            .hasElapsed(
                tuning.checkpointInterval().toNanos() + tuning.getBundleIntervalNanos(),
                nextEntryNanos);
  }

  void endObjectIfDue(boolean needsSpace) {
    long intervalNanos = stream.broker().tuning().checkpointInterval().toNanos();
    if (checkpointIndex > objectEndIndex
        && (needsSpace || stream.timer().hasElapsed(intervalNanos, objectEndNanos))) {
      endObject();
      stream.timer().requestTick();
    }
  }

  /**
   * Expires what the primary has. That had copied the pages of evicted producers first, to
   * somewhere below its watermark. So the mirror waits until it has offloaded as much.
   *
   * @param mayExpire whether a restore would find the mirror's current snapshots
   */
  void followRetention(StreamMetadata source, boolean mayExpire) {
    StreamMetadata metadata = stream.getMetadata();
    if (pendingMarks == null) {
      pendingMarks = source;
    }
    if (metadata.offloadedIndex() >= pendingMarks.offloadedIndex()) {
      reachedRetention = pendingMarks.getRetention();
      pendingMarks = source;
    }
    long startIndex = metadata.getRetainedStart().index();
    if (pendingExpiry == null || pendingExpiry.getRetainedStart().index() <= startIndex) {
      pendingExpiry = source.getRetainedStart().index() > startIndex ? source : null;
    }
    if (mayExpire
        && pendingExpiry != null
        && metadata.offloadedIndex() >= pendingExpiry.offloadedIndex()
        && allowsStart(pendingExpiry.getRetainedStart(), source)) {
      proposer.propose(new AdvanceRetainedStart(pendingExpiry.getRetainedStart()));
    }
  }

  /**
   * Returns the retention with which the stream continues as a primary, so that its records keep
   * their age. The primary's marks are subject to the same rule as its expiries.
   */
  Retention selectRetention(StreamMetadata source) {
    long maxAgeMillis = source.getRetention().maxAgeMillis();
    Retention known =
        reachedRetention == null ? stream.getMetadata().getRetention() : reachedRetention;
    return new Retention(
        maxAgeMillis,
        known.clockMillis(),
        maxAgeMillis == Retention.FOREVER ? List.of() : known.marks());
  }

  /** A snapshot that the primary has admitted at {@code start} needs nothing before it. */
  private boolean allowsStart(LogPosition start, StreamMetadata source) {
    boolean admitsEqualOffset =
        stream.broker().metadata().getFeatureLevel() >= Mirror.COMPARISON_FEATURE_LEVEL;
    return stream.getMetadata().getSnapshots().committed().stream()
        .allMatch(
            snapshot ->
                start.offset() < snapshot.upload().offset()
                    || (admitsEqualOffset
                        && source.getSnapshots().findCommitted(snapshot.getId()).isPresent()));
  }

  private void endObject() {
    objectEndIndex = checkpointIndex;
    objectEndNanos = checkpointNanos;
    bytesSinceObjectEnd = 0;
  }
}
