package io.orderbus.rig.report;

import org.jspecify.annotations.Nullable;

/**
 * One limit of a window, with the measurement that it applies to.
 *
 * @param stream the stream that was measured, or null for all orders together
 * @param actualNanos {@link Figures#NONE} if there was no sample, which passes
 */
record LimitCheck(String name, @Nullable Integer stream, long limitNanos, long actualNanos) {
  boolean hasPassed() {
    return actualNanos <= limitNanos;
  }
}
