package io.orderbus.broker.owner;

import io.orderbus.broker.owner.ordering.SessionTimeouts;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import java.util.Collection;

/**
 * Detects that an owner may be unreachable although it commits. Every other zone with a running
 * broker follows its stream, so the silence of all those followers indicates a fault at the owner.
 */
final class InboundMonitor {
  private final BrokerContext broker;

  /** Exceeds the time in which the controllers replace an unreachable owner. */
  private final long failoverTimeoutNanos;

  private long reachableNanos;

  InboundMonitor(BrokerContext broker) {
    this.broker = broker;
    this.failoverTimeoutNanos = SyncTimeouts.of(broker.config()).failedNanos();
    this.reachableNanos = broker.clock().getTimeNanos();
  }

  /** Returns whether the owner's replacement is expected. Call it periodically. */
  boolean checkFailoverExpected(Collection<Connection> followers) {
    if (followers.stream().anyMatch(this::isResponsiveRemoteFollower)
        || broker.metadata().getNodes().stream().noneMatch(this::isRemoteBroker)) {
      reachableNanos = broker.clock().getTimeNanos();
      return false;
    }
    // The replacement can take any time. While nobody is connected, nobody waits for an event.
    if (followers.isEmpty() && !broker.counters().hasActiveClient()) {
      reachableNanos = broker.clock().getTimeNanos();
    }
    return !broker.clock().hasElapsed(failoverTimeoutNanos, reachableNanos);
  }

  private boolean isResponsiveRemoteFollower(Connection follower) {
    return !follower.isSilentFor(SessionTimeouts.MAX_LINK_SILENCE_NANOS)
        && broker
            .metadata()
            .findNode(follower.getPeer().nodeId())
            .filter(this::isRemoteBroker)
            .isPresent();
  }

  private boolean isRemoteBroker(NodeMetadata node) {
    return node.info().role() == Role.BROKER
        && node.status() == NodeStatus.UP
        && !node.info().zone().equals(broker.self().zone());
  }
}
