package io.orderbus.broker.targets;

import io.orderbus.node.TickClock;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.GrantWriteCredit;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.message.TargetMessage.SyncedList;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A broker's links to one storage target. It probes the target, which is reachable while it answers
 * as the registered run and makes progress, however slowly.
 */
public final class Target {
  /** How suitable a target is for a new segment, best first. */
  enum Suitability {
    HEALTHY,
    /** Failed or was slow recently, or waits for its spill. */
    RECOVERING,
    /** Draining, or down to its reserve of space. */
    RESTRICTED,
    /** Accepts only the segment of a takeover. */
    EXHAUSTED,
    UNREACHABLE
  }

  /** While it stays equal, the target has every intact copy that it had. */
  public record CopyVersion(long bootId, int corruptionCount) {}

  private static final Logger LOG = LoggerFactory.getLogger(Target.class);

  /** For every fence and read. The caller then repeats it, or asks another member. */
  public static final long REQUEST_TIMEOUT_NANOS = ReadEntries.TIMEOUT_NANOS;

  private static final long SUBSTITUTE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final TargetPool.Listener listener;
  private final Runnable onHealthChange;
  private final SyncTimeouts timeouts;
  private final Link link;
  private final Link backgroundLink;
  private final TargetHealth health;

  private NodeMetadata node;
  private @Nullable TargetStatus status;
  private long probeStartNanos;
  private long probeLatencyNanos;
  private int connectionCount;
  private long messageCount;
  private long creditBytes;
  private long freeBytes;
  private long uptimeMillis;
  private boolean spaceLowSinceProbe;

  Target(
      NodeMetadata node,
      EventLoop eventLoop,
      Network network,
      TickClock clock,
      SyncTimeouts timeouts,
      TargetPool.Listener listener,
      Runnable onHealthChange) {
    this.node = node;
    this.eventLoop = eventLoop;
    this.timeouts = timeouts;
    this.listener = listener;
    this.onHealthChange = onHealthChange;
    this.health = new TargetHealth(clock, timeouts);
    var peer = new ExpectedPeer(Role.STORAGE, node.info().nodeId());
    this.link = new Link(eventLoop, network, node.info().address(), peer, new LinkListener());
    this.backgroundLink = new Link(eventLoop, network, node.info().address(), peer);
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

  /**
   * Returns whether the link and the target's credit take another entry. Only the first says
   * anything about this broker's path.
   */
  public boolean canSendEntry() {
    return creditBytes > 0 && link.isWritable();
  }

  /** Sends {@code request}, also without credit. */
  public void sendEntry(StoreEntry request) {
    creditBytes -= request.entry().getLength();
    link.send(request);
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
    return isReachableAs(member.bootId());
  }

  public boolean isReachableAs(long bootId) {
    return status != null && status.bootId() == bootId;
  }

  /** Returns how long the last probe took: a round trip and a sync. */
  public long getProbeLatencyNanos() {
    return probeLatencyNanos;
  }

  /** Returns whether a probe is overdue, the last one was, or the target lags behind a quorum. */
  public boolean isSlow() {
    return health.isSlow();
  }

  /** Returns whether the target is reachable, and reports that it can read its files. */
  public boolean isReadable() {
    return status != null && status.readable();
  }

  /** Returns whether the registered run is up, and no probe has shown that it is older. */
  public boolean hasStartedWithin(Duration duration) {
    return isRunning()
        && (status == null
            || status.bootId() != node.info().bootId()
            || uptimeMillis < duration.toMillis());
  }

  /** Returns nothing unless the target {@link #isReadable}. */
  public Optional<CopyVersion> findCopyVersion() {
    return Optional.ofNullable(status)
        .filter(TargetStatus::readable)
        .map(current -> new CopyVersion(current.bootId(), current.corruptionCount()));
  }

  /** Returns whether a read should prefer another copy. */
  public boolean isSlowToRead() {
    return !isReadable() || isSlow() || health.hadSlowReadRecently();
  }

  /** Sends {@code request}, and reports it as a slow read if the result is late. */
  public Cancellable sendRead(ReadEntries request, Consumer<Result> callback) {
    long startNanos = eventLoop.getTimeNanos();
    return (request.urgent() ? link : backgroundLink)
        .call(
            request,
            REQUEST_TIMEOUT_NANOS,
            result -> {
              if (eventLoop.getTimeNanos() - startNanos >= timeouts.slowNanos()) {
                reportSlowRead();
              }
              callback.accept(result);
            });
  }

  /** Makes the target {@link #isSlowToRead} for a hold-down. */
  public void reportSlowRead() {
    health.recordSlowRead();
  }

  /** See {@link TargetStatus#freeBytes}. */
  public long getFreeBytes() {
    return freeBytes;
  }

  /** Returns whether the WAL is full or nearly so, although spill may have space. */
  public boolean isWalNearlyFull() {
    return spaceLowSinceProbe || getSpaceLevel() != SpaceLevel.AVAILABLE;
  }

  /** Returns the level that the target last reported; {@code AVAILABLE} if it is unreachable. */
  public SpaceLevel getSpaceLevel() {
    return status == null ? SpaceLevel.AVAILABLE : status.spaceLevel();
  }

  /** Returns whether the target has only its reserve of space left. */
  public boolean isFull() {
    return !getSpaceLevel().hasSpace();
  }

  /** Keeps this target out of new ensembles for its hold-down. */
  public void reportFailure(String cause) {
    if (health.recordFailure()) {
      LOG.warn("Target {} is unhealthy: {}", getId(), cause);
    }
  }

  /** Records that the target trails the quorum of a stream by {@link SyncTimeouts#slowNanos}. */
  public void reportLag() {
    health.recordLag();
  }

  TargetHealth getHealth() {
    return health;
  }

  Suitability getSuitability() {
    if (status == null) {
      return Suitability.UNREACHABLE;
    }
    if (status.spaceLevel() == SpaceLevel.EXHAUSTED) {
      return Suitability.EXHAUSTED;
    }
    if (isFull() || node.status() == NodeStatus.DRAINING) {
      return Suitability.RESTRICTED;
    }
    return health.getNanosSinceHoldDown() < 0 || status.spaceLevel() == SpaceLevel.SPILLING
        ? Suitability.RECOVERING
        : Suitability.HEALTHY;
  }

  /**
   * Returns the health of this target in the role of another one of its zone. Zones fail and return
   * as a whole, so the last target to fail and the first to return would otherwise get all streams.
   */
  Suitability getSuitabilityAsSubstitute() {
    boolean isSuspect =
        node.status() == NodeStatus.DOWN || health.getNanosSinceHoldDown() < SUBSTITUTE_DELAY_NANOS;
    Suitability suitability = getSuitability();
    return suitability == Suitability.HEALTHY && isSuspect ? Suitability.RECOVERING : suitability;
  }

  /** Returns the real time of the last or the pending probe, so with this broker's own pauses. */
  long getSyncDelayNanos() {
    return Math.max(
        probeLatencyNanos, health.isProbing() ? eventLoop.getTimeNanos() - probeStartNanos : 0);
  }

  /** Returns the number of notices and relayed entries, which grows while the target runs. */
  public long getMessageCount() {
    return messageCount;
  }

  /** Returns the round-trip time of the link, to which a slow disk adds nothing. */
  public long getPathDelayNanos() {
    return link.getMeter().getRoundTripNanos();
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

  /** Returns whether the registered run is up, and has answered every probe so far. */
  boolean isResponsive() {
    return isRunning()
        && status != null
        && status.bootId() == node.info().bootId()
        && !health.isProbing();
  }

  void setStandby(boolean standby) {
    link.setStandby(standby);
    backgroundLink.setStandby(standby);
    if (standby) {
      // It has nothing to sync.
      health.recordProgress();
    }
  }

  /** Sends a probe, unless the last one is still pending. */
  void sendProbe() {
    if (!health.isProgressing()) {
      markUnreachable("it has stopped syncing");
    }
    if (!health.isProbing() && link.isConnected()) {
      health.recordProbeStart();
      probeStartNanos = eventLoop.getTimeNanos();
      link.call(new ProbeTarget(), timeouts.failedNanos(), this::handleProbeResult);
    }
  }

  private void handleProbeResult(Result result) {
    health.recordProbeEnd();
    probeLatencyNanos = eventLoop.getTimeNanos() - probeStartNanos;
    // The metadata gives the target's zone, so it must describe the run that answered.
    if (result instanceof TargetStatus probed && probed.bootId() == node.info().bootId()) {
      if (status == null) {
        health.recordRecovery();
      }
      health.recordProgress();
      freeBytes = probed.freeBytes();
      uptimeMillis = probed.uptimeMillis();
      spaceLowSinceProbe = false;
      // Every write changes freeBytes, which is no change of health.
      setStatus(probed.withSpace(probed.spaceLevel(), 0));
    } else if (probeLatencyNanos < timeouts.failedNanos()) {
      // A timeout is no failure: the probe may wait behind a backlog that the target is syncing.
      markUnreachable("probe failed: " + result);
    }
  }

  private void addCredit(long byteCount) {
    boolean wasExhausted = creditBytes <= 0;
    creditBytes += byteCount;
    if (wasExhausted && creditBytes > 0) {
      listener.handleTargetWritable();
    }
  }

  private void setSpaceLevel(SpaceLevel level) {
    spaceLowSinceProbe = true;
    if (status != null) {
      setStatus(status.withSpace(level, 0));
    }
  }

  private void markUnreachable(String cause) {
    if (status != null) {
      reportFailure(cause);
      setStatus(null);
    }
  }

  private void setStatus(@Nullable TargetStatus newStatus) {
    if (newStatus != null && newStatus.spaceLevel() == SpaceLevel.SPILLING) {
      // A hold-down would remove it from an ensemble whose other members are just as slow.
      health.recordLag();
    } else if (newStatus != null && !newStatus.hasSpace()) {
      // Each roll back to it copies the uncommitted tail, which would fill it again at once.
      reportFailure("it has only its reserve of space");
    }
    if (!Objects.equals(status, newStatus)) {
      status = newStatus;
      onHealthChange.run();
    }
  }

  private final class LinkListener implements Link.Listener, SyncedList.Handler {
    @Override
    public void handleConnect() {
      connectionCount++;
      creditBytes = GrantWriteCredit.INITIAL_BYTES;
      link.prioritizeInput();
      sendProbe();
      listener.handleTargetConnect(Target.this);
    }

    @Override
    public void handleNotice(int streamId, long segmentId, long syncedIndex) {
      listener.handleSynced(Target.this, streamId, segmentId, syncedIndex);
    }

    @Override
    public void handleMessage(Message message) {
      messageCount++;
      switch (message) {
        case Synced(int streamId, long segmentId, long syncedIndex) -> {
          health.recordProgress();
          handleNotice(streamId, segmentId, syncedIndex);
        }
        case SyncedList notices -> {
          health.recordProgress();
          notices.forEachNotice(this);
        }
        case StoreEntry relayed -> listener.handleRelayedEntry(relayed);
        case StoreRejected rejected -> listener.handleStoreRejected(Target.this, rejected);
        case ForwardingStatus forwarding ->
            listener.handleForwardingStatus(Target.this, forwarding);
        case GrantWriteCredit(long byteCount) -> addCredit(byteCount);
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
