package io.orderbus.archive;

import io.orderbus.transport.Backoff;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Chooses where the listing for a stream's expired objects starts. In a versioned bucket, a listing
 * scans every delete marker that it passes. So a sweep covers only the last advance of the retained
 * start, and sweeps of the whole prefix, which find late uploads, run at doubling intervals.
 */
final class SweepProgress {
  private final Backoff fullSweepBackoff = new Backoff(TimeUnit.SECONDS.toNanos(5), Long.MAX_VALUE);
  private long nextFullSweepNanos;
  private Optional<StreamDescriptor> latest = Optional.empty();
  private Optional<StreamDescriptor> previous = Optional.empty();

  /** Returns the descriptor from whose start to list, or empty for the whole prefix. */
  Optional<StreamDescriptor> findSweepStart(StreamDescriptor current, long nowNanos) {
    if (latest.isEmpty() || nowNanos - nextFullSweepNanos >= 0) {
      return Optional.empty();
    }
    return latest.get().equals(current) ? previous : latest;
  }

  void recordSweep(StreamDescriptor current, boolean wasFull, long nowNanos) {
    if (!latest.equals(Optional.of(current))) {
      previous = latest;
      latest = Optional.of(current);
    }
    if (wasFull) {
      nextFullSweepNanos = nowNanos + fullSweepBackoff.increaseDelay();
    }
  }
}
