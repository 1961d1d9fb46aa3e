package io.orderbus.storage.file;

import java.util.List;

/**
 * The corruption that a target has found, as far as it can be attributed to segments.
 *
 * @param segments those that have a corrupt entry, or may have lost their last entries
 * @param lastIncompleteRun any other segment of this run or an earlier one may have a gap, or may
 *     have left no trace; 0 if no start has found corruption
 * @param lastUnreadableRun a segment of this run or an earlier one that has left no trace may have
 *     been in an unreadable range that was discarded; 0 if there was none
 * @param laterBootIds the boot ids of the most recent runs after both
 */
public record Damage(
    List<SegmentKey> segments,
    int lastIncompleteRun,
    int lastUnreadableRun,
    List<Long> laterBootIds) {
  static final Damage NONE = new Damage(List.of(), 0, 0, List.of());

  /** Names one segment of one stream. */
  public record SegmentKey(int streamId, long segmentId) {}
}
