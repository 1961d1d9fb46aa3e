package io.orderbus.broker.role;

import io.orderbus.node.LatencyRecorder;
import io.orderbus.transport.Connection;
import java.util.Collection;
import java.util.List;

/** What the owners and producer sessions of all streams count. It outlives sessions and streams. */
public final class BrokerCounters {
  private final LatencyRecorder ackLatency = new LatencyRecorder();
  private final FairShareMeter fairShares = new FairShareMeter();
  private long throttleCount;
  private Collection<Connection> clients = List.of();

  public LatencyRecorder getAckLatency() {
    return ackLatency;
  }

  public FairShareMeter getFairShareMeter() {
    return fairShares;
  }

  public void recordThrottle() {
    throttleCount++;
  }

  public long getThrottleCount() {
    return throttleCount;
  }

  /** A connection in standby does not count: it may be dead, and has no reader. */
  public boolean hasActiveClient() {
    return clients.stream().anyMatch(client -> !client.isInStandby());
  }

  /** Takes a live view of the clients' connections. */
  public void setClients(Collection<Connection> view) {
    clients = view;
  }
}
