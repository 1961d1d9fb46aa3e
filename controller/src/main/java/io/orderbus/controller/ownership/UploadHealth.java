package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.UploadState;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a broker's own failure to upload from an outage of the object store, by comparing the
 * brokers. See journal/upload-handover.md.
 */
final class UploadHealth {
  /**
   * Exceeds the time by which two brokers can differ in noticing the end of an outage: a request's
   * timeout, the longest retry delay, and the retry.
   */
  private static final long GRACE_PERIOD_NANOS = Duration.ofSeconds(8).toNanos();

  /** Since when each broker has been failing while another one uploads. */
  private Map<String, Long> failureStartNanosById = Map.of();

  private boolean allFailing;
  private long nowNanos;

  static UploadState getState(NodeHealth broker) {
    return broker.heartbeat().map(Heartbeat::uploadState).orElse(UploadState.IDLE);
  }

  void updateBrokers(List<NodeHealth> brokers, long timeNanos) {
    nowNanos = timeNanos;
    allFailing = brokers.stream().allMatch(broker -> getState(broker) == UploadState.FAILING);
    boolean anyWorking =
        brokers.stream().anyMatch(broker -> getState(broker) == UploadState.WORKING);
    Map<String, Long> startNanosById = new HashMap<>();
    for (NodeHealth broker : brokers) {
      if (isSuspect(broker) && (anyWorking || isFaulty(broker))) {
        startNanosById.put(broker.getNodeId(), getFailureStartNanos(broker));
      }
    }
    failureStartNanosById = startNanosById;
  }

  /** Returns whether {@code broker} is failing, and some other broker is not. */
  boolean isSuspect(NodeHealth broker) {
    return !allFailing && getState(broker) == UploadState.FAILING;
  }

  /** Returns whether {@code broker} still fails, after others uploaded for the grace period. */
  boolean isFaulty(NodeHealth broker) {
    return nowNanos - getFailureStartNanos(broker) > GRACE_PERIOD_NANOS;
  }

  private long getFailureStartNanos(NodeHealth broker) {
    return failureStartNanosById.getOrDefault(broker.getNodeId(), nowNanos);
  }
}
