package io.orderbus.broker.role;

import io.orderbus.node.LatencyRecorder;

/** What the producer sessions of all streams count. It outlives sessions and streams. */
public final class BrokerCounters {
  private final LatencyRecorder ackLatency = new LatencyRecorder();
  private long throttleCount;
  private long unacknowledgedBytes;

  public LatencyRecorder getAckLatency() {
    return ackLatency;
  }

  /** Returns the size of the batches that this broker's clients have sent and have no ack for. */
  public long getUnacknowledgedBytes() {
    return unacknowledgedBytes;
  }

  public void addUnacknowledgedBytes(long byteCount) {
    unacknowledgedBytes += byteCount;
  }

  public void recordThrottle() {
    throttleCount++;
  }

  public long getThrottleCount() {
    return throttleCount;
  }
}
