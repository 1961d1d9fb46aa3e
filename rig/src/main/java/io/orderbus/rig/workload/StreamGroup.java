package io.orderbus.rig.workload;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code streams}.
 *
 * @param ordersPerSecond the mean rate summed over the group, before any rate factor
 * @param producerCounts producers per stream, with an entry for every zone
 * @param ramp point in time to rate multiplier; never empty
 */
public record StreamGroup(
    int count,
    double ordersPerSecond,
    double zipfExponent,
    Map<Zone, Integer> producerCounts,
    double producerZipfExponent,
    SizeDistribution size,
    Arrival arrival,
    @Nullable Burst burst,
    NavigableMap<Long, Double> ramp,
    long timeoutNanos,
    @Nullable Matcher matcher,
    List<ReaderSet> readerSets) {

  /** The distribution of the gaps between one producer's orders. */
  public enum Arrival {
    POISSON,
    CONSTANT
  }

  /** Micro-bursts: one per interval, at {@code factor} times the mean rate. */
  public record Burst(long intervalNanos, long durationNanos, double factor) {}

  /**
   * The matcher of each stream.
   *
   * @param standbyTimeoutNanos null if there is no standby
   */
  public record Matcher(
      double outputsPerOrder, SizeDistribution size, @Nullable Long standbyTimeoutNanos) {}

  /**
   * One entry of {@code readers}.
   *
   * @param readerCounts readers per stream, with an entry for every zone
   * @param speed multiple of the stream's mean record rate; infinite if unlimited
   */
  public record ReaderSet(
      Map<Zone, Integer> readerCounts,
      long startNanos,
      long lagNanos,
      double speed,
      boolean hasOwnClients) {}

  /** Returns the mean number of matcher outputs per order, which is 0 without a matcher. */
  public double getOutputsPerOrder() {
    return matcher == null ? 0 : matcher.outputsPerOrder();
  }

  /** Returns the group's mean rate of orders plus outputs, with the ramp at 1. */
  public double getRecordsPerSecond() {
    return ordersPerSecond * (1 + getOutputsPerOrder());
  }

  double getRampMultiplier(long timeNanos) {
    Map.Entry<Long, Double> previous = ramp.floorEntry(timeNanos);
    Map.Entry<Long, Double> next = ramp.higherEntry(timeNanos);
    if (previous == null || next == null) {
      return (previous == null ? ramp.firstEntry() : previous).getValue();
    }
    double fraction =
        (double) (timeNanos - previous.getKey()) / (next.getKey() - previous.getKey());
    return previous.getValue() + fraction * (next.getValue() - previous.getValue());
  }

  /** Returns the group's mean payload rate of orders plus outputs, with the ramp at 1. */
  public double getBytesPerSecond() {
    double outputBytes =
        matcher == null ? 0 : matcher.outputsPerOrder() * matcher.size().getMeanBytes();
    return ordersPerSecond * (size.getMeanBytes() + outputBytes);
  }
}
