package io.orderbus.broker.follower;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/** Detects that a follower has lacked a committed entry for too long to serve tail reads. */
final class LagMonitor {
  /** A reader's state must show within 1 s that records are missing. */
  private static final long MAX_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private record Sample(long index, long timeNanos) {}

  /** The samples that are younger than {@link #MAX_LAG_NANOS}, oldest first. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private long overdueIndex;

  /**
   * Records that the stream has reached {@code knownIndex}, and the follower {@code commitIndex}.
   */
  void addSample(long knownIndex, long commitIndex, long nowNanos) {
    while (!samples.isEmpty()
        && (samples.getFirst().index() <= commitIndex
            || nowNanos - samples.getFirst().timeNanos() >= MAX_LAG_NANOS)) {
      requireIndex(samples.removeFirst().index());
    }
    if (knownIndex > commitIndex) {
      samples.add(new Sample(knownIndex, nowNanos));
    }
  }

  /** Makes the follower lag until it has committed {@code index}. */
  void requireIndex(long index) {
    overdueIndex = Math.max(overdueIndex, index);
  }

  /** Returns whether time alone can make the follower lag. */
  boolean hasSamples() {
    return !samples.isEmpty();
  }

  boolean isLagging(long commitIndex) {
    return commitIndex < overdueIndex;
  }
}
