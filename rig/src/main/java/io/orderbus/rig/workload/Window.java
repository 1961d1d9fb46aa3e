package io.orderbus.rig.workload;

import java.math.BigDecimal;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code expected}: limits on the orders scheduled in [{@code fromNanos}, {@code
 * toNanos}). Each map is from a percentile, such as 99.99, to its limit. Null means unchecked.
 */
public record Window(
    long fromNanos,
    long toNanos,
    SortedMap<BigDecimal, Long> ackLatencyNanos,
    SortedMap<BigDecimal, Long> readLatencyNanos,
    SortedMap<BigDecimal, Long> outputLatencyNanos,
    @Nullable Long maxStallNanos,
    @Nullable Long maxRefusalTimeNanos,
    @Nullable Long maxOutcomeTimeNanos) {

  public boolean contains(long scheduledNanos) {
    return scheduledNanos >= fromNanos && scheduledNanos < toNanos;
  }
}
