package io.orderbus.rig.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** An immutable set of times, stored as sorted and disjoint intervals. */
public final class Intervals {
  /** The times from {@code startNanos} up to, but excluding, {@code endNanos}. */
  public record Interval(long startNanos, long endNanos) {}

  private final Interval[] intervals;

  /** Creates the union of {@code parts}, which may overlap. */
  public Intervals(List<Interval> parts) {
    List<Interval> merged = new ArrayList<>();
    for (Interval part :
        parts.stream().sorted(Comparator.comparingLong(Interval::startNanos)).toList()) {
      if (merged.isEmpty() || part.startNanos > merged.getLast().endNanos) {
        merged.add(part);
      } else {
        Interval last = merged.removeLast();
        merged.add(new Interval(last.startNanos, Math.max(last.endNanos, part.endNanos)));
      }
    }
    intervals = merged.toArray(Interval[]::new);
  }

  public List<Interval> toList() {
    return List.of(intervals);
  }

  public boolean contains(long timeNanos) {
    return overlaps(timeNanos, timeNanos);
  }

  /** Returns whether the set has a time from {@code fromNanos} to {@code toNanos}, inclusive. */
  public boolean overlaps(long fromNanos, long toNanos) {
    long startNanos = findStartNanos(fromNanos);
    return startNanos != OrderLog.NEVER && startNanos <= toNanos;
  }

  /**
   * Returns the start of the interval that contains {@code timeNanos}, else of the next one, else
   * {@link OrderLog#NEVER}.
   */
  public long findStartNanos(long timeNanos) {
    for (Interval interval : intervals) {
      if (interval.endNanos > timeNanos) {
        return interval.startNanos;
      }
    }
    return OrderLog.NEVER;
  }

  /** Returns how much of the time from {@code fromNanos} to {@code toNanos} is in the set. */
  public long getOverlapNanos(long fromNanos, long toNanos) {
    long overlapNanos = 0;
    for (Interval interval : intervals) {
      overlapNanos +=
          Math.max(
              0, Math.min(toNanos, interval.endNanos) - Math.max(fromNanos, interval.startNanos));
    }
    return overlapNanos;
  }
}
