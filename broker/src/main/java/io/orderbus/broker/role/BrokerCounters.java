package io.orderbus.broker.role;

import io.orderbus.node.LatencyRecorder;

/** What the producer sessions of all streams count. It outlives sessions and streams. */
public final class BrokerCounters {
  private final LatencyRecorder ackLatency = new LatencyRecorder();
  private long throttleCount;

  public LatencyRecorder getAckLatency() {
    return ackLatency;
  }

  public void recordThrottle() {
    throttleCount++;
  }

  public long getThrottleCount() {
    return throttleCount;
  }
}
