package io.orderbus.rig.report;

import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * The latency that the network and the disk impose on a write that is durable in two zones.
 *
 * @param medianPair the zone pair whose median round trip is the middle one
 * @param total each sample's round trip of {@code medianPair} plus its synced write
 */
record Floor(
    SortedMap<String, LatencyDistribution> roundTripsByPair,
    LatencyDistribution syncedWrite,
    String medianPair,
    LatencyDistribution total) {
  private static final int SIGNIFICANT_DIGITS = 3;
  private static final BigDecimal MEDIAN = BigDecimal.valueOf(50);

  /** {@code samples} must not be empty. */
  static Floor of(List<FloorSample> samples) {
    SortedMap<String, LatencyDistribution> roundTrips = new TreeMap<>();
    for (String pair : samples.getFirst().roundTripNanosByPair().keySet()) {
      roundTrips.put(pair, collectLatencies(samples, sample -> getRoundTripNanos(sample, pair)));
    }
    String medianPair =
        roundTrips.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> entry.getValue().getPercentileNanos(MEDIAN)))
            .map(Map.Entry::getKey)
            .toList()
            .get(roundTrips.size() / 2);
    return new Floor(
        roundTrips,
        collectLatencies(samples, FloorSample::syncedWriteNanos),
        medianPair,
        collectLatencies(samples, sample -> getTotalNanos(sample, medianPair)));
  }

  private static long getRoundTripNanos(FloorSample sample, String pair) {
    return Objects.requireNonNull(sample.roundTripNanosByPair().get(pair));
  }

  private static long getTotalNanos(FloorSample sample, String pair) {
    long nanos = getRoundTripNanos(sample, pair);
    return nanos == LatencyDistribution.INFINITE ? nanos : nanos + sample.syncedWriteNanos();
  }

  private static LatencyDistribution collectLatencies(
      List<FloorSample> samples, ToLongFunction<FloorSample> getNanos) {
    LatencyDistribution latencies = new LatencyDistribution(SIGNIFICANT_DIGITS);
    samples.stream().mapToLong(getNanos).forEach(latencies::recordNanos);
    return latencies;
  }
}
