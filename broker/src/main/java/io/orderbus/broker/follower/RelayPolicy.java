package io.orderbus.broker.follower;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.node.LoopMonitor;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a follower relies on its zone's target for entries, so that each entry crosses
 * into the zone once, or has the owner send them too.
 *
 * <p>The owner's copy takes a further hop until it commits, and doubles the bytes. So the limits on
 * the relay grow with the latency of the network and the owner's queueing delay; see
 * journal/zone-local-commit.md and journal/peer-health.md.
 *
 * <p>While the loop of either broker is saturated, that loop is the likely cause of a delay, and a
 * second copy would add to its load. The follower then gives up only a relay that has failed.
 *
 * <p>The same holds for a loaded owner's entries that are late before they reach the relay. The
 * likely cause is then the owner's uplink, which a second copy would take too.
 */
final class RelayPolicy {
  /** What the follower knows about the two sources. */
  interface Sources {
    /** Returns the time of a round trip to another zone and a sync there. */
    long getNetworkLatencyNanos();

    /** Returns whether the open segment has a reachable member that relays to the follower. */
    boolean hasRelay();

    /** Returns whether the owner has reported that its loop is saturated. */
    boolean isOwnerSaturated();

    /** Returns whether the owner sends so much that further copies can fill its uplink. */
    boolean isOwnerLoaded();

    /** Returns a number that changes with each message from the relay, for any stream. */
    long countRelayMessages();

    /** Returns the round-trip time to the relay if it is in the follower's zone, or else 0. */
    long getLocalRelayDelayNanos();
  }

  // How long the relay may deliver nothing, while an entry that another zone has synced is missing.
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int LATENCIES_PER_TIMEOUT = 4;

  /**
   * A loop reads a bounded part of a connection's backlog in each iteration, so a busy follower
   * reads notices before their entries.
   */
  private static final int LOOP_DELAYS_PER_BACKLOG = 16;

  private final EventLoop eventLoop;
  private final StreamLog log;
  private final Sources sources;
  private final Runnable onChange;
  private final long maxTimeoutNanos;
  private final LoopMonitor loopMonitor;

  /** How long every relayed entry may be late. */
  private final long maxLateNanos;

  /** How long a relay that has timed out or lagged is not relied on. */
  private final Backoff holdDown = new Backoff(Duration.ofMillis(100), Duration.ofMillis(800));

  private boolean relayed;
  private long ownerDelayNanos;
  private long lastTimelyNanos;
  private long knownIndex;
  private long relayedIndex;

  /** Above {@code relayedIndex}, an entry that a quorum had synced at {@code sampleNanos}. */
  private long sampleIndex;

  private long sampleNanos;
  private @Nullable Cancellable relayTimer;

  /** The value of {@link Sources#countRelayMessages} at the start of {@code relayTimer}. */
  private long relayMessageCount;

  /** Starts with the owner as the source. */
  RelayPolicy(StreamContext stream, Sources sources, Runnable onChange) {
    this.sources = sources;
    this.eventLoop = stream.broker().eventLoop();
    this.log = stream.log();
    this.onChange = onChange;
    this.loopMonitor = stream.broker().loopMonitor();
    this.maxLateNanos = SyncTimeouts.of(stream.broker().config()).congestedNanos();
    this.maxTimeoutNanos = stream.broker().config().failureTimeout().toNanos();
  }

  boolean isRelayed() {
    return relayed;
  }

  /** Sets how long the owner waits for a quorum. Its links to the members can differ by as much. */
  void setOwnerDelayNanos(long delayNanos) {
    ownerDelayNanos = delayNanos;
  }

  /**
   * Notes that the target has relayed the entry at {@code index}, and the log has taken it if it
   * could.
   *
   * @param quorumIndex the highest index that two members are known to have synced
   */
  void handleRelayedIndex(long index, long quorumIndex) {
    long nowNanos = eventLoop.getTimeNanos();
    boolean endsSample = relayedIndex < sampleIndex && sampleIndex <= index;
    relayedIndex = index;
    if (index > log.getLastIndex()) {
      // The owner only has to fill the gap. A hold-down would double the input for longer.
      switchToOwner();
    } else if (index > quorumIndex
        || isEitherBrokerSaturated()
        || isDelayUpstream()
        || (endsSample
            && nowNanos - sampleNanos
                <= getLatencyNanos() + LOOP_DELAYS_PER_BACKLOG * loopMonitor.getDelayNanos())) {
      lastTimelyNanos = nowNanos;
      if (!relayed && !holdDown.isHeldDown(nowNanos)) {
        relayed = true;
        onChange.run();
      }
    } else if (nowNanos - lastTimelyNanos >= maxLateNanos) {
      disableRelay();
    }
  }

  /** Notes that two members have synced {@code quorumIndex}, to measure how late the relay is. */
  void handleQuorumIndex(long quorumIndex) {
    if (quorumIndex > relayedIndex && sampleIndex <= relayedIndex) {
      sampleIndex = quorumIndex;
      sampleNanos = eventLoop.getTimeNanos();
    }
  }

  /** Notes that the owner's log has an entry at {@code index}. */
  void expectIndex(long index) {
    knownIndex = Math.max(knownIndex, index);
    if (relayed && relayTimer == null && knownIndex > log.getLastIndex()) {
      startRelayTimer(log.getLastIndex() + 1, /* waitedNanos= */ 0);
    }
  }

  /** Makes the owner the source again, without a call of {@code onChange}. */
  void reset() {
    relayed = false;
    if (relayTimer != null) {
      relayTimer.cancel();
      relayTimer = null;
    }
  }

  private long getLatencyNanos() {
    return Math.max(sources.getNetworkLatencyNanos(), ownerDelayNanos);
  }

  private boolean isEitherBrokerSaturated() {
    return loopMonitor.isSaturated() || sources.isOwnerSaturated();
  }

  private boolean isDelayUpstream() {
    return sources.isOwnerLoaded() && sources.getLocalRelayDelayNanos() < MIN_TIMEOUT_NANOS;
  }

  /** {@code waitedNanos} is the sum of the earlier timeouts, so it omits this loop's own pauses. */
  private void startRelayTimer(long missingIndex, long waitedNanos) {
    long timeoutNanos =
        Math.min(
            Math.max(LATENCIES_PER_TIMEOUT * getLatencyNanos(), MIN_TIMEOUT_NANOS),
            maxTimeoutNanos - waitedNanos);
    relayMessageCount = sources.countRelayMessages();
    relayTimer =
        eventLoop.schedule(
            timeoutNanos, () -> checkRelay(missingIndex, waitedNanos + timeoutNanos));
  }

  private void checkRelay(long missingIndex, long waitedNanos) {
    relayTimer = null;
    boolean isRelayRunning = sources.countRelayMessages() != relayMessageCount;
    if (missingIndex <= log.getLastIndex()) {
      expectIndex(knownIndex);
    } else if (waitedNanos < maxTimeoutNanos
        && sources.hasRelay()
        && (isEitherBrokerSaturated() || (isRelayRunning && isDelayUpstream()))) {
      startRelayTimer(missingIndex, waitedNanos);
    } else {
      disableRelay();
    }
  }

  private void disableRelay() {
    if (relayed) {
      holdDown.startHoldDown(eventLoop.getTimeNanos());
      switchToOwner();
    }
  }

  private void switchToOwner() {
    if (relayed) {
      reset();
      onChange.run();
    }
  }
}
