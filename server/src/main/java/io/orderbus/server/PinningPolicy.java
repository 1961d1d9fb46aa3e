package io.orderbus.server;

import io.orderbus.transport.Backoff;
import java.time.Duration;

/**
 * Decides whether a thread is pinned to one core. Another process may have chosen the same core, so
 * the thread is pinned only under load, and backs off if it then waits for that core. A thread that
 * has had the core to itself backs off later, so it keeps it against a new one, and through a short
 * burst of other work. See journal/hot-stream.md.
 */
final class PinningPolicy {
  /** A thread's total time on a core and in a run queue, at {@code timeNanos}. */
  record Sample(long timeNanos, long cpuNanos, long waitNanos) {}

  private static final double MIN_CPU_SHARE = 0.1;

  /** A target's loop waits 0.15 of its CPU time for the WAL writer. Two busy loops wait 1.0. */
  private static final double MAX_WAIT_PER_CPU_TIME = 0.5;

  /** How many consecutive contended samples release a thread that has had an uncontended one. */
  private static final int MAX_CONTENDED_SAMPLE_COUNT = 10;

  private final Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(10));
  private Sample previous;
  private boolean pinned;
  private int remainingSampleCount;

  PinningPolicy(Sample first) {
    previous = first;
  }

  /** Returns whether the thread should be pinned until the next sample. */
  boolean shouldPin(Sample sample) {
    double minNanos = MIN_CPU_SHARE * (sample.timeNanos - previous.timeNanos);
    long cpuNanos = sample.cpuNanos - previous.cpuNanos;
    long waitNanos = sample.waitNanos - previous.waitNanos;
    previous = sample;
    if (!pinned) {
      remainingSampleCount = 1;
    } else if (waitNanos <= Math.max(minNanos, MAX_WAIT_PER_CPU_TIME * cpuNanos)) {
      remainingSampleCount = MAX_CONTENDED_SAMPLE_COUNT;
      if (backoff.getNanosSinceHoldDown(sample.timeNanos) / 4 > backoff.getDelayNanos()) {
        backoff.reset();
      }
    } else if (--remainingSampleCount == 0) {
      backoff.startHoldDown(sample.timeNanos);
    }
    pinned = cpuNanos >= minNanos && !backoff.isHeldDown(sample.timeNanos);
    return pinned;
  }
}
