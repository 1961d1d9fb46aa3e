package io.orderbus.broker.role;

import io.orderbus.node.LatencyRecorder;

/** What the owners and producer sessions of all streams count. It outlives sessions and streams. */
public final class BrokerCounters {
  private final LatencyRecorder ackLatency = new LatencyRecorder();
  private final FairShareMeter fairShares = new FairShareMeter();
  private long throttleCount;
  private long confirmedBytes;
  private int clientCount;

  public LatencyRecorder getAckLatency() {
    return ackLatency;
  }

  public FairShareMeter getFairShareMeter() {
    return fairShares;
  }

  /**
   * Counts entries that a target in another zone has synced, or forwarded batches that committed.
   */
  public void recordConfirmedBytes(long byteCount) {
    confirmedBytes += byteCount;
  }

  public long getConfirmedBytes() {
    return confirmedBytes;
  }

  public void recordThrottle() {
    throttleCount++;
  }

  public long getThrottleCount() {
    return throttleCount;
  }

  public int getClientCount() {
    return clientCount;
  }

  public void setClientCount(int count) {
    clientCount = count;
  }
}
