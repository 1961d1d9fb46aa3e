package io.orderbus.protocol.metadata;

import java.util.List;
import java.util.function.IntToLongFunction;

/**
 * A write-once run of a stream's entries. It ends where the next segment of the chain starts.
 *
 * <p>A segment that was opened as the last of its chain begins with a header: a checkpoint entry
 * with index {@code startIndex - 1}. The header is not part of the log; only a takeover reads it.
 *
 * @param segmentId unique within the stream; see {@link #createId}
 * @param startOffset the base offset of the entry at {@code startIndex}
 * @param ensemble two or three targets, each in a different zone
 */
public record Segment(long segmentId, long startIndex, long startOffset, List<Member> ensemble) {
  /** An entry is committed once this many members have synced it. No setting changes it. */
  public static final int QUORUM = 2;

  public static final int MAX_ENSEMBLE_SIZE = 3;

  /** The last segment id of an empty chain. Real ids are larger, since epochs start at 1. */
  public static final long NO_SEGMENT_ID = 0;

  public Segment {
    long zoneCount = ensemble.stream().map(Member::zone).distinct().count();
    if (zoneCount != ensemble.size() || zoneCount < QUORUM || zoneCount > MAX_ENSEMBLE_SIZE) {
      throw new IllegalArgumentException(
          "ensemble must have one target in each of 2 or 3 zones: " + ensemble);
    }
  }

  /** Returns the id of the {@code ordinal}-th segment that the owner of {@code epoch} writes. */
  public static long createId(int epoch, int ordinal) {
    return (long) epoch << Integer.SIZE | ordinal;
  }

  /** Returns the epoch of the owner that wrote {@code segmentId}. */
  public static int getEpoch(long segmentId) {
    return (int) (segmentId >>> Integer.SIZE);
  }

  /** Returns {@code segmentId} as {@code EPOCH.ORDINAL}. */
  public static String formatId(long segmentId) {
    return getEpoch(segmentId) + "." + (int) segmentId;
  }

  /**
   * Returns whether a takeover opened this segment before two members had its whole tail. Its
   * members name no run, so each counts as restarted: it is no evidence of what it lacks.
   */
  public boolean isPartial() {
    return ensemble.get(0).bootId() == Member.NO_BOOT_ID;
  }

  public Segment toPartial() {
    return new Segment(
        segmentId,
        startIndex,
        startOffset,
        ensemble.stream()
            .map(
                member ->
                    new Member(
                        member.targetId(), member.zone(), member.diskId(), Member.NO_BOOT_ID))
            .toList());
  }

  /**
   * Returns the highest index that two members have synced.
   *
   * @param syncedIndexes maps a member's index in the ensemble to its synced index
   */
  public long getQuorumIndex(IntToLongFunction syncedIndexes) {
    return getQuorumIndex(ensemble.size(), syncedIndexes);
  }

  /** The same, for an ensemble of {@code memberCount} members. */
  public static long getQuorumIndex(int memberCount, IntToLongFunction syncedIndexes) {
    long highest = Long.MIN_VALUE;
    long secondHighest = Long.MIN_VALUE;
    for (int memberIndex = 0; memberIndex < memberCount; memberIndex++) {
      long syncedIndex = syncedIndexes.applyAsLong(memberIndex);
      secondHighest = Math.max(secondHighest, Math.min(highest, syncedIndex));
      highest = Math.max(highest, syncedIndex);
    }
    return secondHighest;
  }
}
