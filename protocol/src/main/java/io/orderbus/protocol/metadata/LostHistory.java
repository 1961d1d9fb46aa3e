package io.orderbus.protocol.metadata;

import java.util.List;

/**
 * The ids that a cluster skips when it continues without a part of its history, which may have
 * assigned them. Stored logs depend on these values.
 *
 * <p>Two clusters can be promoted without knowing of each other. So each promotion also moves the
 * counters to a <i>range</i> of its own: the odd ones belong to one cluster, and the even ones to
 * its peer. The stream ids of the {@link ClusterTerm} tell the peer the last range.
 *
 * @param rangeIndex that of a promotion, or 0
 */
public record LostHistory(
    int streamIdCount, int epochCount, int generationCount, long snapshotIdCount, int rangeIndex) {
  /** From this feature level on, promotions have ranges, and targets record the term. */
  public static final int FEATURE_LEVEL = 6;

  /** No block of metadata versions assigns more stream ids. */
  public static final int STREAM_IDS_PER_BLOCK = 40_000;

  private static final int EPOCHS_PER_BLOCK = 1_000_000;
  private static final long SNAPSHOT_IDS_PER_BLOCK = 1_000_000_000;

  public static final int STREAM_IDS_PER_RANGE = 1_000_000;
  public static final int GENERATIONS_PER_RANGE = 256;
  private static final long SNAPSHOT_IDS_PER_RANGE = 100 * SNAPSHOT_IDS_PER_BLOCK;
  private static final int MAX_RANGE_INDEX = 2_000;

  /** The generations that another cluster may have started beyond the known ones. */
  private static final int UNSEEN_GENERATION_COUNT = 64;

  /** The old cluster may have continued. Its epochs and snapshots have another key prefix. */
  public static final LostHistory RESTORE =
      new LostHistory(STREAM_IDS_PER_RANGE, 0, UNSEEN_GENERATION_COUNT, 0, 0);

  /** A standby's own loss. Its primary continues the history, and can lose a part of it too. */
  public static final LostHistory MIRROR_LOSS =
      new LostHistory(0, 0, UNSEEN_GENERATION_COUNT, 0, 0);

  /** Returns the loss of {@code blockCount} blocks of metadata versions. */
  public static LostHistory ofMetadata(int blockCount) {
    return new LostHistory(
        blockCount * STREAM_IDS_PER_BLOCK,
        blockCount * EPOCHS_PER_BLOCK,
        /* generationCount= */ 1,
        blockCount * SNAPSHOT_IDS_PER_BLOCK,
        /* rangeIndex= */ 0);
  }

  /** Returns a promotion to the cluster's next range that is half a range above the known ids. */
  public static LostHistory startPromotion(int featureLevel, int lastStreamId, boolean isOdd) {
    int index = (int) ((lastStreamId + STREAM_IDS_PER_RANGE * 3L / 2) / STREAM_IDS_PER_RANGE);
    return ofPromotion(featureLevel, index + ((index % 2 == 1) == isOdd ? 0 : 1));
  }

  /** Returns the promotion that has started {@code term}. */
  public static LostHistory ofPromotion(int featureLevel, ClusterTerm term) {
    return ofPromotion(featureLevel, term.lastStreamId() / STREAM_IDS_PER_RANGE);
  }

  private static LostHistory ofPromotion(int featureLevel, int rangeIndex) {
    return new LostHistory(
        /* streamIdCount= */ 10_000,
        /* epochCount= */ 0,
        UNSEEN_GENERATION_COUNT,
        /* snapshotIdCount= */ 1_000_000,
        featureLevel >= FEATURE_LEVEL && rangeIndex <= MAX_RANGE_INDEX ? rangeIndex : 0);
  }

  /** Returns the last stream id that is not assigned again. */
  public int skipStreamIds(int lastStreamId) {
    return Math.max(lastStreamId + streamIdCount, rangeIndex * STREAM_IDS_PER_RANGE);
  }

  public int skipEpochs(int epoch) {
    return epoch + epochCount;
  }

  /** Returns the last snapshot id that is not assigned again. */
  public long skipSnapshotIds(long lastSnapshotId) {
    return Math.max(lastSnapshotId + snapshotIdCount, rangeIndex * SNAPSHOT_IDS_PER_RANGE);
  }

  /**
   * Returns the {@link Origin#skipCount} of the origin that follows {@code origins}.
   *
   * @param knownGenerationId the highest that the lost history is known to have reached
   */
  public int countGenerationSkips(List<Origin> origins, int knownGenerationId) {
    int currentId = Origin.countSkips(origins);
    int nextId = Math.max(currentId, knownGenerationId) + generationCount;
    if (rangeIndex > 0) {
      int index = Math.max(rangeIndex, (nextId - 1) / GENERATIONS_PER_RANGE + 1);
      nextId = (index + (index - rangeIndex) % 2) * GENERATIONS_PER_RANGE;
    }
    return nextId - currentId;
  }
}
