package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import java.util.ArrayList;
import java.util.List;

/**
 * A part of a stream whose objects have one cluster's prefix: the entries from {@code start} to
 * {@code end}, exclusive. A stream has one range for each {@link Origin}, and then an unbounded
 * one.
 */
public record KeyRange(String clusterId, LogPosition start, LogPosition end) {
  private static final LogPosition UNBOUNDED = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Returns the ranges of a stream of {@code clusterId}, in log order. */
  public static List<KeyRange> listRanges(String clusterId, List<Origin> origins) {
    List<KeyRange> ranges = new ArrayList<>();
    LogPosition start = LogPosition.FIRST;
    for (Origin origin : origins) {
      ranges.add(new KeyRange(origin.clusterId(), start, origin.end()));
      start = origin.getNextStart();
    }
    ranges.add(new KeyRange(clusterId, start, UNBOUNDED));
    return ranges;
  }

  /** Returns the range in which a read from {@code position} starts. */
  public static KeyRange findRange(String clusterId, List<Origin> origins, LogPosition position) {
    List<KeyRange> ranges = listRanges(clusterId, origins);
    return ranges.stream()
        .filter(range -> position.isWithin(range.end.index() - 1, range.end.offset()))
        .findFirst()
        .orElse(ranges.getLast());
  }

  /** Returns false for an object that the old cluster of an origin stored across or beyond it. */
  public boolean contains(ObjectKey key) {
    return key.clusterId().equals(clusterId)
        && key.start().index() >= start.index()
        && key.end().index() <= end.index();
  }

  /**
   * Returns whether {@code key} names an object of an earlier generation. Keys sort by offset, so
   * any number of those that a failback has discarded can be among this range's.
   */
  public boolean isOfEarlierGeneration(String key) {
    return ObjectKey.parse(key).filter(parsed -> parsed.end().index() < start.index()).isPresent();
  }

  /** Returns {@code position}, or the start if it names one of the skipped indexes before that. */
  public LogPosition clampToStart(LogPosition position) {
    return position.isWithin(start.index() - 1, start.offset()) ? start : position;
  }
}
