package io.orderbus.controller.ownership;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a broker's own failure at one duty from an outage or an overload, which no change of owner
 * would cure, by comparing the brokers.
 */
final class BrokerComparison {
  private final BrokerDuty duty;
  private final long gracePeriodNanos;

  /** Since when each broker has been failing while another one outperforms it. */
  private Map<String, Long> failureStartNanosById = Map.of();

  private boolean allFailing;
  private long nowNanos;

  BrokerComparison(BrokerDuty duty, Duration failureTimeout) {
    this.duty = duty;
    this.gracePeriodNanos = duty.getGracePeriod(failureTimeout).toNanos();
  }

  BrokerDuty getDuty() {
    return duty;
  }

  void updateBrokers(ClusterHealth health, long timeNanos) {
    List<NodeHealth> peers = health.getHealthyBrokers();
    nowNanos = timeNanos;
    allFailing = peers.stream().allMatch(duty::isFailing);
    Map<String, Long> startNanosById = new HashMap<>();
    // The grace period continues while a broker reconnects to its targets.
    for (NodeHealth broker : health.getUpBrokers()) {
      // So it does while a congested path loses the broker's heartbeats.
      boolean isUnchanged =
          broker.heartbeat().isEmpty() && failureStartNanosById.containsKey(broker.getNodeId());
      if (isUnchanged
          || (isSuspect(broker)
              && (isFaulty(broker)
                  || peers.stream().anyMatch(peer -> duty.outperforms(peer, broker))))) {
        startNanosById.put(broker.getNodeId(), getFailureStartNanos(broker));
      }
    }
    failureStartNanosById = startNanosById;
  }

  /** Returns whether {@code broker} is failing, and some other broker is not. */
  boolean isSuspect(NodeHealth broker) {
    return !allFailing && duty.isFailing(broker);
  }

  /**
   * Returns whether {@code broker} still fails, after others outperformed it for the grace period.
   */
  boolean isFaulty(NodeHealth broker) {
    return nowNanos - getFailureStartNanos(broker) > gracePeriodNanos;
  }

  private long getFailureStartNanos(NodeHealth broker) {
    return failureStartNanosById.getOrDefault(broker.getNodeId(), nowNanos);
  }
}
