package io.orderbus.rig.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.Map;
import org.HdrHistogram.Histogram;

/** Latencies at microsecond resolution, some of which may be infinite. Not thread-safe. */
public final class LatencyDistribution {
  static final long INFINITE = Long.MAX_VALUE;

  private static final BigDecimal HUNDRED = BigDecimal.valueOf(100);

  private final Histogram finiteMicros;
  private long maxFiniteMicros;
  private long infiniteCount;

  LatencyDistribution(int significantDigits) {
    finiteMicros = new Histogram(significantDigits);
  }

  /** Returns a distribution with the given count of samples of each latency. */
  public static LatencyDistribution of(Map<Duration, Long> countsByLatency) {
    LatencyDistribution distribution = new LatencyDistribution(3);
    countsByLatency.forEach(
        (latency, count) ->
            distribution.finiteMicros.recordValueWithCount(latency.toNanos() / 1_000, count));
    distribution.maxFiniteMicros = distribution.finiteMicros.getMaxValue();
    return distribution;
  }

  void recordNanos(long latencyNanos) {
    if (latencyNanos == INFINITE) {
      infiniteCount++;
    } else {
      long micros = Math.max(0, latencyNanos / 1_000);
      finiteMicros.recordValue(micros);
      maxFiniteMicros = Math.max(maxFiniteMicros, micros);
    }
  }

  void add(LatencyDistribution other) {
    finiteMicros.add(other.finiteMicros);
    maxFiniteMicros = Math.max(maxFiniteMicros, other.maxFiniteMicros);
    infiniteCount += other.infiniteCount;
  }

  long getSampleCount() {
    return finiteMicros.getTotalCount() + infiniteCount;
  }

  long getInfiniteCount() {
    return infiniteCount;
  }

  /** Returns how many samples rank above {@code percentile}. */
  long countSamplesAbove(BigDecimal percentile) {
    return getSampleCount() - getRank(percentile);
  }

  /** Returns the nearest-rank percentile, rounded up to the histogram's resolution. */
  long getPercentileNanos(BigDecimal percentile) {
    long rank = getRank(percentile);
    if (rank > finiteMicros.getTotalCount()) {
      return INFINITE;
    }
    // Half a rank lower, so that floating-point error cannot select the next sample.
    double finitePercentile = 100 * (rank - 0.5) / finiteMicros.getTotalCount();
    return Math.min(maxFiniteMicros, finiteMicros.getValueAtPercentile(finitePercentile)) * 1_000;
  }

  private long getRank(BigDecimal percentile) {
    BigDecimal rank = percentile.multiply(BigDecimal.valueOf(getSampleCount()));
    return Math.max(1, rank.divide(HUNDRED, 0, RoundingMode.CEILING).longValueExact());
  }
}
