package io.orderbus.rig.plan;

import io.orderbus.rig.workload.StreamGroup;
import io.orderbus.rig.workload.StreamGroup.Burst;
import io.orderbus.rig.workload.Workload;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A group's rate multiplier over time, ramp times burst, as a sequence of constant steps. */
final class RateProfile {
  private static final long MAX_STEP_NANOS = 10_000_000;

  private final Workload workload;
  private final StreamGroup group;
  private final @Nullable Burst burst;

  /** The longest burst of any group with this interval: all of them must start together. */
  private final long longestBurstNanos;

  /** From this time on only bursts change the rate, so a slow producer takes few steps. */
  private final long constantFromNanos;

  RateProfile(Workload workload, StreamGroup group) {
    Burst ownBurst = group.burst();
    this.workload = workload;
    this.group = group;
    burst = ownBurst;
    long leadInEndNanos = workload.leadInNanos() - workload.warmupNanos();
    constantFromNanos =
        group.ramp().size() == 1
            ? leadInEndNanos
            : Math.max(leadInEndNanos, group.ramp().lastKey());
    longestBurstNanos =
        workload.streamGroups().stream()
            .map(StreamGroup::burst)
            .filter(Objects::nonNull)
            .filter(other -> ownBurst != null && other.intervalNanos() == ownBurst.intervalNanos())
            .mapToLong(Burst::durationNanos)
            .max()
            .orElse(0);
  }

  /** Returns the exclusive end of the step that starts at {@code startNanos}. */
  long getStepEndNanos(long startNanos) {
    long endNanos = startNanos < constantFromNanos ? startNanos + MAX_STEP_NANOS : Long.MAX_VALUE;
    if (burst == null) {
      return endNanos;
    }
    long burstStartNanos = getBurstStartNanos(burst, startNanos);
    if (startNanos < burstStartNanos) {
      return Math.min(endNanos, burstStartNanos);
    }
    if (startNanos < burstStartNanos + burst.durationNanos()) {
      return Math.min(endNanos, burstStartNanos + burst.durationNanos());
    }
    long nanosIntoInterval = Math.floorMod(startNanos, burst.intervalNanos());
    return Math.min(endNanos, startNanos - nanosIntoInterval + burst.intervalNanos());
  }

  /** Returns the mean multiplier of a step; the midpoint is exact for a linear ramp. */
  double getMultiplier(long startNanos, long endNanos) {
    double multiplier = workload.getRateMultiplier(group, startNanos + (endNanos - startNanos) / 2);
    if (burst == null) {
      return multiplier;
    }
    long nanosIntoBurst = startNanos - getBurstStartNanos(burst, startNanos);
    if (nanosIntoBurst >= 0 && nanosIntoBurst < burst.durationNanos()) {
      return multiplier * burst.factor();
    }
    return multiplier
        * (burst.intervalNanos() - burst.factor() * burst.durationNanos())
        / (burst.intervalNanos() - burst.durationNanos());
  }

  private long getBurstStartNanos(Burst burst, long timeNanos) {
    long intervalIndex = Math.floorDiv(timeNanos, burst.intervalNanos());
    double position =
        SeededHash.computeFraction(
            SeededHash.computeHash(workload.seed(), -burst.intervalNanos()), intervalIndex);
    return intervalIndex * burst.intervalNanos()
        + (long) (position * (burst.intervalNanos() - longestBurstNanos));
  }
}
