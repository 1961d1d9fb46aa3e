package io.orderbus.rig.workload;

import java.util.List;

/** A parsed workload file. {@link WorkloadParser} has applied all defaults. */
public record Workload(
    long seed,
    long warmupNanos,
    long durationNanos,
    Topology topology,
    List<StreamGroup> streamGroups,
    List<Fault> faults,
    List<Window> windows) {

  public int getStreamCount() {
    return streamGroups.stream().mapToInt(StreamGroup::count).sum();
  }

  /** Returns {@code wal_capacity} as payload bytes of one copy, with every rate scaled. */
  public long getWalCapacityBytes(double rateFactor) {
    return getPayloadBytes(rateFactor, topology.walCapacityNanos());
  }

  /** Returns the payload bytes of the whole run, without ramps. */
  public long getPayloadBytes(double rateFactor) {
    return getPayloadBytes(rateFactor, warmupNanos + durationNanos);
  }

  private long getPayloadBytes(double rateFactor, long periodNanos) {
    double bytesPerSecond = streamGroups.stream().mapToDouble(StreamGroup::getBytesPerSecond).sum();
    return Math.round(bytesPerSecond * rateFactor * periodNanos / 1e9);
  }
}
