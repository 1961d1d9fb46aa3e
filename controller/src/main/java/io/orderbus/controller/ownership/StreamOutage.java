package io.orderbus.controller.ownership;

import io.orderbus.transport.Backoff;
import java.util.Map;
import java.util.TreeMap;

/** The leader's record of a stream that has been unavailable since it last worked. */
final class StreamOutage {
  private static final int MAX_GRACE_PERIOD_FACTOR = 16;
  private static final int NO_EPOCH = -1;

  private final Map<String, Integer> failureCountsByBroker = new TreeMap<>();
  private int failureCount;
  private int timedEpoch = NO_EPOCH;
  private long timerStartNanos;
  private long candidateNanos;
  private long progressNanos;

  /** The owner's number of unavailable streams, below which it has made progress. */
  private int referenceBacklog;

  /**
   * Starts the timer unless it runs for {@code epoch}, and returns the time without progress.
   *
   * <p>The owner makes progress while its {@code backlog} of unavailable streams falls. Only
   * streams that it gets within {@code gracePeriodNanos} count, so that a steady flow of new
   * streams cannot hide one that is stuck.
   */
  long advanceTimer(int epoch, int backlog, long gracePeriodNanos, long nowNanos) {
    if (epoch != timedEpoch) {
      timedEpoch = epoch;
      timerStartNanos = nowNanos;
      candidateNanos = nowNanos;
      progressNanos = nowNanos;
      referenceBacklog = backlog;
    }
    if (backlog < referenceBacklog) {
      progressNanos = nowNanos;
      referenceBacklog = backlog;
    } else if (nowNanos - timerStartNanos <= gracePeriodNanos) {
      referenceBacklog = backlog;
    }
    return nowNanos - progressNanos;
  }

  /** Returns the part of the timer's elapsed time since the owner was last a candidate. */
  long advanceNonCandidateTimer(boolean ownerIsCandidate, long nowNanos) {
    if (ownerIsCandidate) {
      candidateNanos = nowNanos;
    }
    return nowNanos - candidateNanos;
  }

  void stopTimer() {
    timedEpoch = NO_EPOCH;
  }

  long getGracePeriodNanos(long initialGracePeriodNanos) {
    return new Backoff(initialGracePeriodNanos, MAX_GRACE_PERIOD_FACTOR * initialGracePeriodNanos)
        .computeDelayNanos(failureCount);
  }

  void recordFailure(String brokerId) {
    failureCountsByBroker.merge(brokerId, 1, Integer::sum);
    failureCount++;
    stopTimer();
  }

  int getFailureCount(String brokerId) {
    return failureCountsByBroker.getOrDefault(brokerId, 0);
  }
}
