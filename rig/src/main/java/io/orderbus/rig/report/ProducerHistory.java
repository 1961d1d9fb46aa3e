package io.orderbus.rig.report;

import static io.orderbus.rig.history.OrderLog.NEVER;
import static io.orderbus.rig.report.LatencyDistribution.INFINITE;

import io.orderbus.rig.history.Availability;
import io.orderbus.rig.history.Intervals.Interval;
import io.orderbus.rig.history.OrderLog;

/** The definitions of {@code workloads/FORMAT.md} that depend on one producer's availability. */
record ProducerHistory(OrderLog orders, Availability availability, long timeoutNanos) {

  /** Returns the time from {@code fromNanos} to an event, which is infinite if it never happens. */
  static long computeElapsedNanos(long fromNanos, long eventNanos) {
    return eventNanos == NEVER ? INFINITE : eventNanos - fromNanos;
  }

  /** Returns whether the producer was isolated, down or paused before the order's answer. */
  boolean isExcluded(long index) {
    return availability
        .unavailable()
        .overlaps(orders.getScheduledNanos(index), orders.getAnswerNanos(index));
  }

  /** Returns when the producer knew that the order is committed, or {@code NEVER}. */
  long getAckNanos(long index) {
    return orders.getOutcome(index) >= 0 ? orders.getOutcomeNanos(index) : NEVER;
  }

  /**
   * Returns the stall of an order that is not excluded. If the order was refused, and the producer
   * became unavailable before any later acknowledgement, the stall ends there.
   *
   * @param firstAckNanos the earliest acknowledgement of this or a later order
   */
  long computeStallNanos(long index, long firstAckNanos) {
    long scheduledNanos = orders.getScheduledNanos(index);
    long unavailableNanos = availability.unavailable().findStartNanos(scheduledNanos);
    return computeElapsedNanos(scheduledNanos, Math.min(firstAckNanos, unavailableNanos));
  }

  /** Returns whether the producer was running and isolated while the order awaited its answer. */
  boolean isIsolated(long index) {
    long scheduledNanos = orders.getScheduledNanos(index);
    long answerNanos = orders.getAnswerNanos(index);
    return availability.isolated().overlaps(scheduledNanos, answerNanos)
        && !availability.suspended().overlaps(scheduledNanos, answerNanos);
  }

  /** Returns the start of the last cut before the answer to an order that {@link #isIsolated}. */
  long findCutStartNanos(long index) {
    long startNanos = NEVER;
    for (Interval cut : availability.separated().toList()) {
      if (cut.startNanos() <= orders.getAnswerNanos(index)) {
        startNanos = cut.startNanos();
      }
    }
    return startNanos;
  }

  /**
   * Returns the time from the answer <i>unknown</i> or the timeout to the definite outcome, without
   * the time in which the producer was unavailable; {@link Figures#NONE} if there was neither.
   */
  long computeOutcomeNanos(long index) {
    long startNanos =
        Math.min(orders.getUnknownNanos(index), orders.getScheduledNanos(index) + timeoutNanos);
    long outcomeNanos = orders.getOutcomeNanos(index);
    if (outcomeNanos == NEVER) {
      return INFINITE;
    }
    return outcomeNanos < startNanos
        ? Figures.NONE
        : outcomeNanos
            - startNanos
            - availability.unavailable().getOverlapNanos(startNanos, outcomeNanos);
  }
}
