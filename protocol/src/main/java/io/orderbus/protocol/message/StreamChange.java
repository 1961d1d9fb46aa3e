package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute;
import java.util.List;

/**
 * A change that an owner proposes to its stream's metadata. It takes effect only if the proposal's
 * epoch is the stream's, and its own condition holds; so repeating it is harmless.
 */
public sealed interface StreamChange {

  /**
   * Closes the open segment at {@code segment.startIndex - 1}, and opens {@code segment}. Requires
   * that the open segment is {@code previousSegmentId}, and that the new id is higher and of the
   * stream's epoch.
   */
  @TypeId(1)
  record OpenSegment(long previousSegmentId, Segment segment) implements StreamChange {}

  /**
   * Raises the stream's version and changes nothing else, which shows the owner that the
   * controllers commit. It precedes the {@link OpenSegment} of a roll. Requires that the stream is
   * at {@code streamVersion}.
   */
  @TypeId(5)
  record PrepareRoll(long streamVersion) implements StreamChange {}

  /**
   * Replaces the closed segment {@code replacedSegmentId} with a repaired copy, which may omit
   * entries that are offloaded. A copy that starts later replaces only the entries from its start.
   * Requires that the chain has that closed segment, that it has no entry from the copy's {@code
   * endIndex} on, and that the copy's id is of the stream's epoch and higher than the open
   * segment's.
   */
  @TypeId(7)
  record ReplaceSegmentIfCovered(long replacedSegmentId, Segment copy, long endIndex)
      implements StreamChange {}

  /** Replaces the segment wherever it ends. Only controller logs of earlier releases hold it. */
  @TypeId(2)
  record ReplaceSegment(long replacedSegmentId, Segment copy) implements StreamChange {}

  /**
   * Moves the entries before {@code end} from the closed segment {@code replacedSegmentId} to
   * {@code copy}, which joins the chain before it. Requires that the segment has such entries, and
   * that the copy precedes it already, or could replace it as in {@link ReplaceSegmentIfCovered}.
   */
  @TypeId(6)
  record AdvanceCopy(long replacedSegmentId, Segment copy, LogPosition end)
      implements StreamChange {}

  /**
   * Replaces the closed segments from the start of {@code copy} to {@code endIndex}, exclusive.
   * Requires that segments start at both, with another between them, and that the copy's id is as
   * for {@link ReplaceSegmentIfCovered}.
   */
  @TypeId(4)
  record MergeSegments(Segment copy, long endIndex) implements StreamChange {}

  /**
   * States that the object store has all entries up to the checkpoint at {@code offloadedIndex}.
   * Requires that the index is higher than the stream's.
   */
  @TypeId(3)
  record AdvanceWatermark(long offloadedIndex, long offloadedOffset) implements StreamChange {}

  /**
   * Adds to the stream's retention clock, and expires the marks that are old enough then. Requires
   * that the clock is at {@code previousClockMillis}.
   *
   * @param elapsedMillis monotonic time since the owner saw that value committed
   * @param checkpoint the last committed checkpoint that the owner knows, which may become a mark
   */
  @TypeId(10)
  record AdvanceRetentionClock(long previousClockMillis, long elapsedMillis, LogPosition checkpoint)
      implements StreamChange {}

  /**
   * Ends the assessment of an accepted loss: empties the chain, moves the watermark to the end of
   * {@code origin}, and grants the next epoch to the same owner. Requires that the loss of the open
   * segment is accepted.
   *
   * @param origin the surviving entries, which are all in the object store
   */
  @TypeId(40)
  record AssessLoss(Origin origin) implements StreamChange {}

  /**
   * Precedes {@link AssessLoss} after an accepted loss of metadata: sets what the bucket shows of
   * the lost changes, and grants the next epoch to the same owner.
   *
   * @param start the first retained entry
   * @param offloadedEnd the position after the new watermark
   */
  @TypeId(41)
  record AdoptArchive(List<Origin> origins, LogPosition start, LogPosition offloadedEnd)
      implements StreamChange {}

  /** Replaces the stream's gap. Requires that the stream is at {@code streamVersion}. */
  @TypeId(47)
  record RecordGapIfUnchanged(long streamVersion, StreamAttribute.Gap gap)
      implements StreamChange {}

  /**
   * Removes the stream's gap, whose first entry is readable again. Requires that the stream is at
   * {@code streamVersion}.
   */
  @TypeId(48)
  record ClearGapIfUnchanged(long streamVersion) implements StreamChange {}

  /** Replaces the gap unconditionally. Only controller logs of earlier releases hold it. */
  @TypeId(45)
  record RecordGap(StreamAttribute.Gap gap) implements StreamChange {}

  /** Removes the gap unconditionally. Only controller logs of earlier releases hold it. */
  @TypeId(46)
  record ClearGap() implements StreamChange {}

  /**
   * Records the location of the bucket to which the owner offloads.
   *
   * @param isFirst whether the owner accepted the bucket while no location was recorded. If so,
   *     this requires that no stream has another location.
   */
  @TypeId(60)
  record RecordBucket(String location, boolean isFirst) implements StreamChange {}

  /**
   * Makes {@code next} the cluster's bucket generation. Requires that {@code parent} is that. Any
   * broker may propose it.
   */
  @TypeId(61)
  record AdvanceBucketGeneration(
      StreamAttribute.BucketGeneration parent, StreamAttribute.BucketGeneration next)
      implements StreamChange {}

  /** A change of a stream in a standby cluster. Each requires that the stream is a mirror. */
  sealed interface MirrorChange extends StreamChange {}

  /** Requires that the mirror is in the phase before {@code phase}. */
  @Since(4)
  @TypeId(241)
  record AdvanceMirrorPhase(StreamAttribute.Mirror.Phase phase) implements MirrorChange {}

  /**
   * Expires the entries before {@code start}, as the primary has. Requires that it is offloaded,
   * and that no snapshot needs them.
   */
  @Since(4)
  @TypeId(242)
  record AdvanceRetainedStart(LogPosition start) implements MirrorChange {}

  /**
   * Expires all entries, empties the chain, and grants the next epoch to the same owner. It also
   * applies a pending truncation.
   *
   * @param start the primary's retained start, a checkpoint that the object store has. Requires
   *     that it is above the watermark.
   * @param origins those that precede it
   */
  @Since(4)
  @TypeId(243)
  record RestartMirror(List<Origin> origins, LogPosition start) implements MirrorChange {}

  /**
   * Accepts a loss, whose assessment then finds that nothing is lost, and adds an origin at the end
   * of the log. That repeats an origin of the primary. In a promoted cluster, the stream is no
   * mirror afterwards.
   *
   * @param end all entries before it are committed, and the owner appends no other
   * @param skipCount that of the repeated origin, like {@code historyId}. For a promotion, the
   *     controllers choose both.
   */
  @Since(4)
  @TypeId(244)
  record EndGeneration(LogPosition end, int skipCount, long historyId) implements MirrorChange {}

  /**
   * States that the mirror has the primary's final entries, snapshots and settings. Requires that
   * the offered {@code termNumber} is the cluster's next.
   *
   * @param settingsVersion the stream's metadata version in the primary
   * @param retention the primary's, with the marks that the mirror's bucket allows
   */
  @Since(4)
  @TypeId(248)
  record ConfirmHandover(long termNumber, long settingsVersion, StreamAttribute.Retention retention)
      implements MirrorChange {}

  /**
   * Applies the stream's pending truncation, like an {@link AssessLoss}. The object store has all
   * entries before its end, in objects that do not pass it.
   */
  @Since(4)
  @TypeId(249)
  record TruncateMirror() implements MirrorChange {}

  /** Adds or removes {@link StreamAttribute.Orphaned}. Requires that the cluster is a standby. */
  @Since(6)
  @TypeId(250)
  record SetOrphaned(boolean isOrphaned) implements MirrorChange {}

  /** Adds the primary's new snapshots as uploads, and removes what it has removed. */
  @Since(4)
  @TypeId(245)
  record FollowSnapshots(StreamAttribute.Snapshots primary) implements MirrorChange {}

  /**
   * Commits a snapshot that the object store has. Requires that it is an upload, and that the
   * watermark covers it.
   */
  @Since(4)
  @TypeId(246)
  record CommitCopiedSnapshot(Snapshot snapshot) implements MirrorChange {}
}
