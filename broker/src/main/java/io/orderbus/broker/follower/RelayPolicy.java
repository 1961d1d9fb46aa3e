package io.orderbus.broker.follower;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a follower relies on its zone's target for entries, so that each entry crosses
 * into the zone once, or has the owner send them too.
 *
 * <p>The owner's copy takes a further hop until it commits, and doubles the bytes. So the limits on
 * the relay grow with the latency of the network and the owner's queueing delay; see
 * journal/zone-local-commit.md and journal/peer-health.md.
 */
final class RelayPolicy {
  // How long the relay may deliver nothing, while an entry that another zone has synced is missing.
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int LATENCIES_PER_TIMEOUT = 4;

  /** How long every relayed entry may arrive over one latency after a quorum has synced it. */
  private static final long MAX_LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop eventLoop;
  private final StreamLog log;
  private final LongSupplier networkLatencyNanos;
  private final Runnable onChange;
  private final long maxTimeoutNanos;

  /** How long a relay that has timed out, lagged or skipped an entry is not relied on. */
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

  /**
   * Starts with the owner as the source.
   *
   * @param networkLatencyNanos gives the time of a round trip to another zone and a sync there
   */
  RelayPolicy(StreamContext stream, LongSupplier networkLatencyNanos, Runnable onChange) {
    this.networkLatencyNanos = networkLatencyNanos;
    this.eventLoop = stream.broker().eventLoop();
    this.log = stream.log();
    this.onChange = onChange;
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
      disableRelay();
    } else if (index > quorumIndex || (endsSample && nowNanos - sampleNanos <= getLatencyNanos())) {
      lastTimelyNanos = nowNanos;
      if (!relayed && !holdDown.isHeldDown(nowNanos)) {
        relayed = true;
        onChange.run();
      }
    } else if (nowNanos - lastTimelyNanos >= MAX_LATE_NANOS) {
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
      long missingIndex = log.getLastIndex() + 1;
      long timeoutNanos = Math.max(LATENCIES_PER_TIMEOUT * getLatencyNanos(), MIN_TIMEOUT_NANOS);
      relayTimer =
          eventLoop.schedule(
              Math.min(timeoutNanos, maxTimeoutNanos), () -> checkRelay(missingIndex));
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
    return Math.max(networkLatencyNanos.getAsLong(), ownerDelayNanos);
  }

  private void checkRelay(long missingIndex) {
    relayTimer = null;
    if (missingIndex <= log.getLastIndex()) {
      expectIndex(knownIndex);
    } else {
      disableRelay();
    }
  }

  private void disableRelay() {
    if (relayed) {
      reset();
      holdDown.startHoldDown(eventLoop.getTimeNanos());
      onChange.run();
    }
  }
}
