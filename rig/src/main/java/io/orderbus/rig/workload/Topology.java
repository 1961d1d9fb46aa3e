package io.orderbus.rig.workload;

import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The deployment.
 *
 * @param roundTripNanos the added round-trip time for each of the three pairs of distinct zones
 */
public record Topology(
    int brokersPerZone,
    int storageTargetsPerZone,
    Map<Set<Zone>, Long> roundTripNanos,
    long minObjectStoreLatencyNanos,
    long maxObjectStoreLatencyNanos,
    long walCapacityNanos) {

  /** Returns the round-trip time added between two zones, which is 0 within a zone. */
  public long getRoundTripNanos(Zone first, Zone second) {
    return first == second ? 0 : Objects.requireNonNull(roundTripNanos.get(Set.of(first, second)));
  }
}
