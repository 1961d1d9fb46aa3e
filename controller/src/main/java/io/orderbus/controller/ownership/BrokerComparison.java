package io.orderbus.controller.ownership;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a broker's own failure at one duty from an outage or an overload, which no change of owner
 * would cure, by comparing the brokers.
 */
final class BrokerComparison {
  /** A period in which a broker has been failing while another one outperformed it. */
  private record FailurePeriod(long startNanos, long lastNanos, boolean interrupted) {}

  private final BrokerDuty duty;
  private final long gracePeriodNanos;
  private final long failureTimeoutNanos;
  private final long maxInterruptionNanos;
  private Map<String, FailurePeriod> failuresById = Map.of();

  /** Since when each broker has reported late routes without interruption. */
  private Map<String, Long> lateRouteStartsById = Map.of();

  private boolean allFailing;
  private long nowNanos;

  BrokerComparison(BrokerDuty duty, Duration failureTimeout) {
    this.duty = duty;
    this.gracePeriodNanos = duty.getGracePeriod(failureTimeout).toNanos();
    this.failureTimeoutNanos = failureTimeout.toNanos();
    this.maxInterruptionNanos = duty.getMaxInterruption(failureTimeout).toNanos();
  }

  BrokerDuty getDuty() {
    return duty;
  }

  void updateBrokers(ClusterHealth health, long timeNanos) {
    List<NodeHealth> peers = health.getHealthyBrokers();
    nowNanos = timeNanos;
    allFailing = peers.stream().allMatch(duty::isFailing);
    updateLateRoutes(health);
    Map<String, FailurePeriod> newFailuresById = new HashMap<>();
    // The grace period continues while a broker reconnects to its targets.
    for (NodeHealth broker : health.getUpBrokers()) {
      FailurePeriod failure = failuresById.get(broker.getNodeId());
      // So it does while a congested path loses the broker's heartbeats.
      boolean isUnchanged =
          broker.heartbeat().isEmpty() && failure != null && !failure.interrupted();
      if (isUnchanged
          || (isSuspect(broker)
              && (isFaulty(broker)
                  || peers.stream().anyMatch(peer -> duty.outperforms(peer, broker))))) {
        long startNanos = failure == null ? nowNanos : failure.startNanos();
        newFailuresById.put(
            broker.getNodeId(), new FailurePeriod(startNanos, nowNanos, /* interrupted= */ false));
      } else if (failure != null && nowNanos - failure.lastNanos() < maxInterruptionNanos) {
        newFailuresById.put(
            broker.getNodeId(),
            new FailurePeriod(failure.startNanos(), failure.lastNanos(), /* interrupted= */ true));
      }
    }
    failuresById = newFailuresById;
  }

  /** Returns whether {@code broker} is failing, and some other broker is not. */
  boolean isSuspect(NodeHealth broker) {
    return !allFailing && duty.isFailing(broker);
  }

  /**
   * Returns whether {@code broker} still fails, after others outperformed it for the grace period.
   * Late routes show no overload, so they need only the time in which others report a common fault.
   */
  boolean isFaulty(NodeHealth broker) {
    FailurePeriod failure = failuresById.get(broker.getNodeId());
    long lateRouteNanos = nowNanos - lateRouteStartsById.getOrDefault(broker.getNodeId(), nowNanos);
    return failure != null
        && !failure.interrupted()
        && (nowNanos - failure.startNanos() > gracePeriodNanos
            || lateRouteNanos > failureTimeoutNanos);
  }

  private void updateLateRoutes(ClusterHealth health) {
    if (duty == BrokerDuty.SEND) {
      lateRouteStartsById =
          health.getUpBrokers().stream()
              .filter(broker -> broker.getPathStatus().hasLateRoutes())
              .map(NodeHealth::getNodeId)
              .collect(toMap(id -> id, id -> lateRouteStartsById.getOrDefault(id, nowNanos)));
    }
  }
}
