package io.orderbus.rig.workload;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A parsed workload file. {@link WorkloadParser} has applied all defaults.
 *
 * @param warmupNanos the time of traffic before time 0: the lead-in, and then the file's warm-up
 * @param leadInNanos the time in which the rate rises to that of the file's warm-up
 * @param standby null without a second region
 */
public record Workload(
    long seed,
    long warmupNanos,
    long leadInNanos,
    long durationNanos,
    Topology topology,
    List<StreamGroup> streamGroups,
    List<Fault> faults,
    List<Window> windows,
    @Nullable Standby standby) {

  private static final double INITIAL_LEAD_IN_MULTIPLIER = 0.01;
  private static final long INTEGRATION_STEP_NANOS = 10_000_000;

  /** Returns the multiplier on the rate of {@code group} at {@code timeNanos}, without bursts. */
  public double getRateMultiplier(StreamGroup group, long timeNanos) {
    long remainingLeadInNanos = leadInNanos - warmupNanos - timeNanos;
    double multiplier = group.getRampMultiplier(timeNanos);
    return remainingLeadInNanos > 0
        ? multiplier
            * Math.pow(INITIAL_LEAD_IN_MULTIPLIER, (double) remainingLeadInNanos / leadInNanos)
        : multiplier;
  }

  /** Returns the rate of orders plus outputs, with each group's ramp at its maximum. */
  public double getPeakRecordsPerSecond() {
    return streamGroups.stream()
        .mapToDouble(group -> group.getRecordsPerSecond() * Collections.max(group.ramp().values()))
        .sum();
  }

  public int getStreamCount() {
    return streamGroups.stream().mapToInt(StreamGroup::count).sum();
  }

  /** Returns {@code wal_capacity} as payload bytes of one copy, with every rate scaled. */
  public long getWalCapacityBytes(double rateFactor) {
    double bytesPerSecond = streamGroups.stream().mapToDouble(StreamGroup::getBytesPerSecond).sum();
    return Math.round(bytesPerSecond * rateFactor * topology.walCapacityNanos() / 1e9);
  }

  /** Returns the payload bytes of the whole run. */
  public long getPayloadBytes(double rateFactor) {
    return sumPayloadBytes(-warmupNanos, durationNanos, rateFactor);
  }

  /**
   * Returns an upper bound of the payload bytes that each zone spills. Those are the bytes of the
   * object store's faults, since a drain may not end before the next fault.
   */
  public long getSpillBytes(double rateFactor) {
    return faults.stream()
        .filter(Workload::affectsObjectStore)
        .mapToLong(
            fault -> {
              long lengthNanos = Objects.requireNonNullElse(fault.durationNanos(), durationNanos);
              long endNanos = Math.min(durationNanos, fault.atNanos() + lengthNanos);
              return sumPayloadBytes(fault.atNanos(), endNanos, rateFactor);
            })
        .sum();
  }

  private static boolean affectsObjectStore(Fault fault) {
    return Stream.of(fault.target(), fault.peer())
        .anyMatch(selector -> selector != null && selector.role() == Selector.Role.OBJECT_STORE);
  }

  private long sumPayloadBytes(long startNanos, long endNanos, double rateFactor) {
    double payloadBytes = 0;
    for (StreamGroup group : streamGroups) {
      double stepBytes = group.getBytesPerSecond() * INTEGRATION_STEP_NANOS / 1e9;
      for (long timeNanos = startNanos; timeNanos < endNanos; timeNanos += INTEGRATION_STEP_NANOS) {
        payloadBytes += stepBytes * getRateMultiplier(group, timeNanos);
      }
    }
    return Math.round(payloadBytes * rateFactor);
  }
}
