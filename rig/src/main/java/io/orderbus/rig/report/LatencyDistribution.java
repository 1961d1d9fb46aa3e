package io.orderbus.rig.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Latencies at microsecond resolution, some of which may be infinite. Not thread-safe. */
public final class LatencyDistribution {
  static final long INFINITE = Long.MAX_VALUE;

  private static final BigDecimal HUNDRED = BigDecimal.valueOf(100);

  /** A histogram takes up to 100 KiB, and most streams of a large run have few samples. */
  private static final int MAX_LISTED_SAMPLE_COUNT = 256;

  private final int significantDigits;
  private final List<Long> listedMicros = new ArrayList<>();

  /** Replaces {@code listedMicros} once it is needed. */
  private @Nullable Histogram histogram;

  private long maxFiniteMicros;
  private long infiniteCount;

  LatencyDistribution(int significantDigits) {
    this.significantDigits = significantDigits;
  }

  /** Returns a distribution with the given count of samples of each latency. */
  public static LatencyDistribution of(Map<Duration, Long> countsByLatency) {
    LatencyDistribution distribution = new LatencyDistribution(3);
    Histogram finiteMicros = distribution.getHistogram();
    countsByLatency.forEach(
        (latency, count) -> finiteMicros.recordValueWithCount(latency.toNanos() / 1_000, count));
    distribution.maxFiniteMicros = finiteMicros.getMaxValue();
    return distribution;
  }

  void recordNanos(long latencyNanos) {
    if (latencyNanos == INFINITE) {
      infiniteCount++;
    } else {
      recordMicros(Math.max(0, latencyNanos / 1_000));
    }
  }

  void add(LatencyDistribution other) {
    other.listedMicros.forEach(this::recordMicros);
    if (other.histogram != null) {
      getHistogram().add(other.histogram);
    }
    maxFiniteMicros = Math.max(maxFiniteMicros, other.maxFiniteMicros);
    infiniteCount += other.infiniteCount;
  }

  long getSampleCount() {
    return (histogram == null ? listedMicros.size() : histogram.getTotalCount()) + infiniteCount;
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
    Histogram finiteMicros = getHistogram();
    if (rank > finiteMicros.getTotalCount()) {
      return INFINITE;
    }
    // Half a rank lower, so that floating-point error cannot select the next sample.
    double finitePercentile = 100 * (rank - 0.5) / finiteMicros.getTotalCount();
    return Math.min(maxFiniteMicros, finiteMicros.getValueAtPercentile(finitePercentile)) * 1_000;
  }

  private void recordMicros(long micros) {
    if (histogram == null && listedMicros.size() < MAX_LISTED_SAMPLE_COUNT) {
      listedMicros.add(micros);
    } else {
      getHistogram().recordValue(micros);
    }
    maxFiniteMicros = Math.max(maxFiniteMicros, micros);
  }

  private Histogram getHistogram() {
    if (histogram == null) {
      histogram = new Histogram(significantDigits);
      listedMicros.forEach(histogram::recordValue);
      listedMicros.clear();
    }
    return histogram;
  }

  private long getRank(BigDecimal percentile) {
    BigDecimal rank = percentile.multiply(BigDecimal.valueOf(getSampleCount()));
    return Math.max(1, rank.divide(HUNDRED, 0, RoundingMode.CEILING).longValueExact());
  }
}
