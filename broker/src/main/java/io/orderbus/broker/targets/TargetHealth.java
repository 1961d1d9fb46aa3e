package io.orderbus.broker.targets;

import io.orderbus.node.TickClock;
import io.orderbus.transport.Backoff;
import java.time.Duration;

/**
 * Whether a target makes progress and is congested, on the {@link TickClock}, and its hold-down.
 * These are only signals: {@link EnsembleSelector} compares them. See journal/peer-health.md.
 */
final class TargetHealth {
  private static final Duration MIN_HOLD_DOWN = Duration.ofSeconds(1);
  private static final Duration MAX_HOLD_DOWN = Duration.ofSeconds(16);

  private final TickClock clock;
  private final SyncTimeouts timeouts;
  private final Backoff holdDown = createHoldDown();
  private final Backoff readHoldDown = createHoldDown();
  private boolean probing;
  private long probeStartNanos;
  private long lastProbeDelayNanos;

  // When each was last seen.
  private long progressNanos;
  private long congestionNanos = -MAX_HOLD_DOWN.toNanos();
  private long lagNanos = congestionNanos;
  private long failureNanos = congestionNanos;

  TargetHealth(TickClock clock, SyncTimeouts timeouts) {
    this.clock = clock;
    this.timeouts = timeouts;
  }

  static Backoff createHoldDown() {
    return new Backoff(MIN_HOLD_DOWN, MAX_HOLD_DOWN);
  }

  void recordProbeStart() {
    probing = true;
    probeStartNanos = clock.getTimeNanos();
  }

  void recordProbeEnd() {
    if (isCongested()) {
      congestionNanos = clock.getTimeNanos();
    }
    probing = false;
    lastProbeDelayNanos = clock.getTimeNanos() - probeStartNanos;
  }

  /** Records that the target has synced an entry or a probe. */
  void recordProgress() {
    progressNanos = clock.getTimeNanos();
  }

  /** Records that the target trails the quorum of some stream by {@code slowNanos}. */
  void recordLag() {
    lagNanos = clock.getTimeNanos();
    congestionNanos = lagNanos;
  }

  /** Starts or extends the hold-down. Returns whether it is new. */
  boolean recordFailure() {
    failureNanos = clock.getTimeNanos();
    return holdDown.startHoldDown(failureNanos);
  }

  /** Records that the target is reachable again. Its hold-down counts from now. */
  void recordRecovery() {
    holdDown.restartHoldDown(clock.getTimeNanos());
  }

  void recordSlowRead() {
    readHoldDown.startHoldDown(clock.getTimeNanos());
  }

  boolean hadSlowReadRecently() {
    return readHoldDown.isHeldDown(clock.getTimeNanos());
  }

  boolean isProbing() {
    return probing;
  }

  boolean isProgressing() {
    return !clock.hasElapsed(timeouts.failedNanos(), progressNanos);
  }

  boolean isSlow() {
    return getProbeDelayNanos() >= timeouts.slowNanos()
        || !clock.hasElapsed(timeouts.congestedNanos(), lagNanos);
  }

  /** Stays true for a while, because targets that share a backlog end it at different times. */
  boolean wasCongestedRecently() {
    return isCongested() || !clock.hasElapsed(MIN_HOLD_DOWN.toNanos(), congestionNanos);
  }

  /** Returns false once the target works again, although some of its hold-down may be left. */
  boolean hasFailedRecently() {
    return !clock.hasElapsed(timeouts.slowNanos(), failureNanos);
  }

  /** Returns a negative value during the hold-down. */
  long getNanosSinceHoldDown() {
    return holdDown.getNanosSinceHoldDown(clock.getTimeNanos());
  }

  private boolean isCongested() {
    return getProbeDelayNanos() >= timeouts.congestedNanos();
  }

  private long getProbeDelayNanos() {
    return Math.max(lastProbeDelayNanos, probing ? clock.getTimeNanos() - probeStartNanos : 0);
  }
}
