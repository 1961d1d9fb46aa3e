package io.orderbus.broker.targets;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command.PingTarget;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's link to one storage target, and what its synced probes say about that target. */
public final class Target {
  /** How suitable a target is for a new segment, best first. */
  enum Health {
    HEALTHY,
    /** Failed or was slow recently. */
    RECOVERING,
    /** Draining, or down to its reserve of space. */
    RESTRICTED,
    /** Accepts only the segment of a takeover. */
    EXHAUSTED,
    UNREACHABLE
  }

  private static final Logger LOG = LoggerFactory.getLogger(Target.class);
  private static final long SUBSTITUTE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final TargetPool.Listener listener;
  private final Runnable onHealthChange;
  private final SyncTimeouts timeouts;
  private final Link link;
  private final Link backgroundLink;
  private final HoldDown holdDown;

  private NodeMetadata node;
  private @Nullable TargetStatus status;
  private boolean probing;
  private long probeStartNanos;
  private long probeLatencyNanos;
  private boolean syncedDuringProbe;
  private boolean slow;
  private boolean pinging;
  private boolean pingFailed;
  private int connectionCount;

  Target(
      NodeMetadata node,
      EventLoop eventLoop,
      Network network,
      SyncTimeouts timeouts,
      TargetPool.Listener listener,
      Runnable onHealthChange) {
    this.node = node;
    this.eventLoop = eventLoop;
    this.timeouts = timeouts;
    this.listener = listener;
    this.onHealthChange = onHealthChange;
    this.holdDown = new HoldDown(eventLoop.getTimeNanos());
    this.link = new Link(eventLoop, network, node.info().address(), new LinkListener());
    this.backgroundLink = new Link(eventLoop, network, node.info().address());
    if (node.mode() == NodeMode.REMOVED) {
      close();
    }
  }

  public String getId() {
    return node.info().nodeId();
  }

  public String getZone() {
    return node.info().zone();
  }

  public Link getLink() {
    return link;
  }

  /** Returns a second link, so that large reads do not delay entries and sync notices. */
  public Link getBackgroundLink() {
    return backgroundLink;
  }

  /** Returns a number that changes whenever messages to this target may have been lost. */
  public int getConnectionCount() {
    return connectionCount;
  }

  /** Returns whether the last synced probe succeeded. */
  public boolean isReachable() {
    return status != null;
  }

  /**
   * Returns whether the last synced probe succeeded, and came from the run that {@code member}
   * names.
   */
  public boolean isReachableAs(Member member) {
    return status != null && status.bootId() == member.bootId();
  }

  /** Returns how long the last probe took: a round trip and a sync. */
  public long getProbeLatencyNanos() {
    return probeLatencyNanos;
  }

  /** Returns whether the pending probe is overdue, or the last one was. */
  public boolean isSlow() {
    return slow;
  }

  /** Returns the level that the target last reported; {@code AVAILABLE} if it is unreachable. */
  public SpaceLevel getSpaceLevel() {
    return status == null ? SpaceLevel.AVAILABLE : status.spaceLevel();
  }

  /** Returns whether the target has only its reserve of space left. */
  public boolean isFull() {
    return getSpaceLevel() != SpaceLevel.AVAILABLE;
  }

  /** Keeps this target out of new ensembles for its {@link HoldDown} period. */
  public void reportFailure(String cause) {
    if (holdDown.recordFailure(eventLoop.getTimeNanos())) {
      LOG.warn("Target {} is unhealthy: {}", getId(), cause);
    }
  }

  Health getHealth() {
    if (status == null) {
      return Health.UNREACHABLE;
    }
    if (status.spaceLevel() == SpaceLevel.EXHAUSTED) {
      return Health.EXHAUSTED;
    }
    if (!status.hasSpace() || node.status() == NodeStatus.DRAINING) {
      return Health.RESTRICTED;
    }
    return holdDown.getNanosSinceEnd(eventLoop.getTimeNanos()) < 0
        ? Health.RECOVERING
        : Health.HEALTHY;
  }

  /**
   * Returns the health of this target in the role of another one of its zone. Zones fail and return
   * as a whole, so the last target to fail and the first to return would otherwise get all streams.
   */
  Health getHealthAsSubstitute() {
    boolean isSuspect =
        node.status() == NodeStatus.DOWN
            || holdDown.getNanosSinceEnd(eventLoop.getTimeNanos()) < SUBSTITUTE_DELAY_NANOS;
    Health health = getHealth();
    return health == Health.HEALTHY && isSuspect ? Health.RECOVERING : health;
  }

  /**
   * Returns whether the last or the pending probe took a quarter of the time that counts as slow.
   */
  boolean isSaturated() {
    long pendingNanos = probing ? eventLoop.getTimeNanos() - probeStartNanos : 0;
    return Math.max(probeLatencyNanos, pendingNanos) >= timeouts.slowNanos() / 4;
  }

  /** Returns false once the target works again, although its hold-down period may be left. */
  boolean hasFailedRecently() {
    return slow || holdDown.getNanosSinceFailure(eventLoop.getTimeNanos()) <= timeouts.slowNanos();
  }

  /** Returns the identity of a target that {@link #isReachable}, as it stated it. */
  Member toMember() {
    TargetStatus current = Objects.requireNonNull(status);
    return new Member(getId(), node.info().zone(), current.diskId(), current.bootId());
  }

  void close() {
    link.close();
    backgroundLink.close();
    status = null;
  }

  /** Returns whether the controllers receive the target's heartbeats. */
  boolean isRunning() {
    return node.status() != NodeStatus.DOWN;
  }

  /** Returns whether the links suit {@code newNode}: those of a removed target are closed. */
  boolean canRepresent(NodeMetadata newNode) {
    return link.getAddress().equals(newNode.info().address())
        && (node.mode() == NodeMode.REMOVED) == (newNode.mode() == NodeMode.REMOVED);
  }

  void setNode(NodeMetadata node) {
    this.node = node;
  }

  /** Sends a probe, unless one is pending. If that is overdue, a ping decides reachability. */
  void sendProbe() {
    if (probing) {
      checkProbeLatency();
      if (slow) {
        sendPing();
      }
    }
    // Another process may have taken over the target's address.
    if (!probing && link.isConnected() && link.getPeer().nodeId().equals(getId())) {
      probing = true;
      syncedDuringProbe = false;
      probeStartNanos = eventLoop.getTimeNanos();
      link.call(new ProbeTarget(), timeouts.failedNanos(), this::handleProbeResult);
    }
  }

  private void handleProbeResult(Result result) {
    probing = false;
    probeLatencyNanos = eventLoop.getTimeNanos() - probeStartNanos;
    // The metadata gives the target's zone, so it must describe the run that answered.
    if (result instanceof TargetStatus probed && probed.bootId() == node.info().bootId()) {
      if (status == null) {
        holdDown.recordRecovery(eventLoop.getTimeNanos());
      }
      slow = false;
      checkProbeLatency();
      pingFailed &= slow;
      if (!pingFailed) {
        setStatus(probed);
      }
    } else if (probeLatencyNanos < timeouts.failedNanos() || !syncedDuringProbe) {
      // Otherwise the probe only waits behind a backlog, which the target is syncing.
      markUnreachable("probe failed: " + result);
    }
  }

  private void setSpaceLevel(SpaceLevel level) {
    if (status != null) {
      setStatus(new TargetStatus(status.diskId(), status.bootId(), level));
    }
  }

  /**
   * Tells a slow disk from a slow link. Another broker may have a better link, but no other disk.
   */
  private void sendPing() {
    if (!pinging) {
      pinging = true;
      link.call(new PingTarget(), timeouts.slowNanos(), this::handlePingResult);
    }
  }

  private void handlePingResult(Result result) {
    pinging = false;
    pingFailed = slow && !(result instanceof TargetStatus);
    if (pingFailed) {
      markUnreachable("ping failed: " + result);
    }
  }

  private void checkProbeLatency() {
    if (eventLoop.getTimeNanos() - probeStartNanos >= timeouts.slowNanos()) {
      slow = true;
      reportFailure("it is slow to sync a probe");
    }
  }

  private void markUnreachable(String cause) {
    if (status != null) {
      reportFailure(cause);
      setStatus(null);
    }
  }

  private void setStatus(@Nullable TargetStatus newStatus) {
    if (newStatus != null && !newStatus.hasSpace()) {
      // Each roll back to it copies the uncommitted tail, which would fill it again at once.
      reportFailure("it has only its reserve of space");
    }
    if (!Objects.equals(status, newStatus)) {
      status = newStatus;
      onHealthChange.run();
    }
  }

  private final class LinkListener implements Link.Listener {
    @Override
    public void handleConnect() {
      connectionCount++;
      sendProbe();
      listener.handleTargetConnect(Target.this);
    }

    @Override
    public void handleMessage(Message message) {
      switch (message) {
        case Synced synced -> {
          syncedDuringProbe = true;
          listener.handleSynced(Target.this, synced);
        }
        case StoreEntry relayed -> listener.handleRelayedEntry(relayed);
        case StoreRejected rejected -> listener.handleStoreRejected(Target.this, rejected);
        case SpaceLow(SpaceLevel level) -> setSpaceLevel(level);
        default -> throw MalformedDataException.createUnexpected(message);
      }
    }

    @Override
    public void handleWritable() {
      listener.handleTargetWritable();
    }

    @Override
    public void handleDisconnect(String reason) {
      markUnreachable(reason);
    }
  }
}
