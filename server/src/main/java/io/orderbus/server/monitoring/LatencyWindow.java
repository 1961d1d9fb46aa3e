package io.orderbus.server.monitoring;

import io.orderbus.protocol.statistics.LatencyHistogram;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The events that one or more histograms gained in some interval. */
final class LatencyWindow {
  private final long[] bucketCounts = new long[LatencyHistogram.BUCKET_COUNT];

  /**
   * Returns the events after {@code earlier}. Returns nothing if the node has restarted in between,
   * or if it runs a release with other buckets.
   */
  static Optional<LatencyWindow> subtract(LatencyHistogram later, LatencyHistogram earlier) {
    if (later.bucketCounts().size() != LatencyHistogram.BUCKET_COUNT
        || earlier.bucketCounts().size() != LatencyHistogram.BUCKET_COUNT) {
      return Optional.empty();
    }
    LatencyWindow window = new LatencyWindow();
    Arrays.setAll(
        window.bucketCounts,
        index -> later.bucketCounts().get(index) - earlier.bucketCounts().get(index));
    return Optional.of(window)
        .filter(_ -> Arrays.stream(window.bucketCounts).allMatch(count -> count >= 0));
  }

  void addWindow(LatencyWindow other) {
    Arrays.setAll(bucketCounts, index -> bucketCounts[index] + other.bucketCounts[index]);
  }

  long getEventCount() {
    return Arrays.stream(bucketCounts).sum();
  }

  /** Interpolates within a bucket, as Prometheus does. Returns null if there is no event. */
  @Nullable Long estimateQuantileMicros(double quantile) {
    long eventCount = getEventCount();
    if (eventCount == 0) {
      return null;
    }
    double remainingRank = quantile * eventCount;
    long lowerMicros = 0;
    for (int index = 0; index < LatencyHistogram.BOUNDS_MICROS.size(); index++) {
      long upperMicros = LatencyHistogram.BOUNDS_MICROS.get(index);
      if (remainingRank <= (double) bucketCounts[index]) {
        return lowerMicros
            + Math.round((upperMicros - lowerMicros) * remainingRank / bucketCounts[index]);
      }
      remainingRank -= (double) bucketCounts[index];
      lowerMicros = upperMicros;
    }
    return lowerMicros;
  }
}
