package io.orderbus.rig.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.HdrHistogram.Histogram;

/** Latencies at microsecond resolution, some of which may be infinite. Not thread-safe. */
final class LatencyDistribution {
  static final long INFINITE = Long.MAX_VALUE;

  private static final BigDecimal HUNDRED = BigDecimal.valueOf(100);

  private final Histogram finiteMicros;
  private long maxFiniteMicros;
  private long infiniteCount;

  LatencyDistribution(int significantDigits) {
    finiteMicros = new Histogram(significantDigits);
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
