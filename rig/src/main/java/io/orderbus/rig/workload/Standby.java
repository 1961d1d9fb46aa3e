package io.orderbus.rig.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A second cluster with the same topology, in another region.
 *
 * @param switchoverNanos the times of the switchovers, in order
 * @param promotionNanos the time from which the standby is cut off and promoted, or null
 * @param maxLagNanos the limit of the lag at p99, and of the time that a promotion loses
 */
public record Standby(
    long roundTripNanos,
    List<Long> switchoverNanos,
    @Nullable Long promotionNanos,
    long maxLagNanos) {}
