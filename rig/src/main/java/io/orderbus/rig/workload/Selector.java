package io.orderbus.rig.workload;

import org.jspecify.annotations.Nullable;

/**
 * The {@code target} or {@code peer} of a fault. At most one of {@code zone} and {@code
 * stepsFromOwnerZone} is set; neither means all zones.
 *
 * @param role null for every server and client
 * @param stream null for all streams; set whenever {@code stepsFromOwnerZone} is
 * @param stepsFromOwnerZone 0, 1 or 2 for {@code owner}, {@code owner+1} or {@code owner+2}
 * @param asOfNanos the time at which the selector is resolved; never after the fault begins
 */
public record Selector(
    @Nullable Role role,
    @Nullable Integer stream,
    @Nullable Zone zone,
    @Nullable Integer stepsFromOwnerZone,
    long asOfNanos) {

  /** The kind of process that a selector matches. */
  public enum Role {
    OWNER,
    BROKER,
    STORAGE,
    COORDINATOR,
    SERVER,
    PRODUCER,
    MATCHER,
    OBJECT_STORE
  }
}
