package io.orderbus.rig.plan;

import io.orderbus.rig.workload.StreamGroup;
import io.orderbus.rig.workload.Workload;
import java.util.SplittableRandom;

/**
 * The send times of one producer, from the start of the warm-up to {@code duration}. Gaps are drawn
 * in units of expected orders and mapped to time through the rate profile, so both kinds of arrival
 * follow ramps and bursts. Not thread-safe.
 */
public final class Schedule {
  /** Follows the last send time. */
  public static final long END = Long.MAX_VALUE;

  private final RateProfile profile;
  private final SplittableRandom random;
  private final boolean isPoisson;
  private final double meanOrdersPerNano;
  private final long durationNanos;
  private double nextGapOrders;
  private double timeNanos;
  private long stepEndNanos;
  private double stepOrdersPerNano;

  public Schedule(Workload workload, StreamPlan stream, ProducerPlan producer) {
    profile = new RateProfile(workload, stream.group());
    random = new SplittableRandom(producer.scheduleSeed());
    isPoisson = stream.group().arrival() == StreamGroup.Arrival.POISSON;
    meanOrdersPerNano = producer.ordersPerSecond() / 1e9;
    durationNanos = workload.durationNanos();
    stepEndNanos = -workload.warmupNanos();
    timeNanos = (double) stepEndNanos;
    // A random phase keeps constant-rate producers from sending in lockstep.
    nextGapOrders = isPoisson ? random.nextExponential() : random.nextDouble();
  }

  /** Returns the next send time, or {@link #END}. */
  public long drawSendNanos() {
    double remainingOrders = nextGapOrders;
    nextGapOrders = isPoisson ? random.nextExponential() : 1;
    while (remainingOrders >= (stepEndNanos - timeNanos) * stepOrdersPerNano) {
      if (stepEndNanos >= durationNanos) {
        timeNanos = (double) stepEndNanos;
        return END;
      }
      remainingOrders -= (stepEndNanos - timeNanos) * stepOrdersPerNano;
      long stepStartNanos = stepEndNanos;
      timeNanos = (double) stepStartNanos;
      stepEndNanos = Math.min(durationNanos, profile.getStepEndNanos(stepStartNanos));
      stepOrdersPerNano = meanOrdersPerNano * profile.getMultiplier(stepStartNanos, stepEndNanos);
    }
    timeNanos += remainingOrders / stepOrdersPerNano;
    return (long) timeNanos;
  }
}
