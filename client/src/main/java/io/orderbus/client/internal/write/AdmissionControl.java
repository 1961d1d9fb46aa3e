package io.orderbus.client.internal.write;

/**
 * Limits a producer's <em>backlog</em>, the accepted bytes without an outcome, to what its stream
 * can commit within the write timeout. Runs once per tick. See journal/admission.md.
 *
 * <p>The evidence of an overload is the <em>queueing delay</em>: how far the age of the oldest
 * write has grown while acknowledgements arrived. A stall adds nothing to it, and in the catch-up
 * after a stall, the age falls.
 *
 * <ul>
 *   <li>Prompt acknowledgements mean no limit.
 *   <li>In a stall, the limit only stops a surge. A failover has none.
 *   <li>With a queueing delay, the limit is what commits just within the write timeout.
 *   <li>Once the backlog approaches that, the producer is <em>overloaded</em>, unless it appends
 *       less than the share that its broker states. Then the limit keeps the queue short.
 * </ul>
 */
public final class AdmissionControl {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A producer that was idle has no commit rate, and can queue this much. */
  private static final long MIN_LIMIT_BYTES = 256 << 10;

  /** The share can be that of another bottleneck, so it counts up to this multiple of the rate. */
  private static final int MAX_SHARE_RATIO = 4;

  private static final double MIN_SURGE_RATIO = 1.5;
  private static final double MAX_STALLED_RATE_RATIO = 0.4;

  private final long writeTimeoutNanos;
  private final long lateLatencyNanos;

  // Rates are in bytes per nanosecond.
  /** A moving average, which omits stalls unless the producer is overloaded. */
  private double commitRate;

  /** The value of {@code commitRate} at the last prompt acknowledgement. */
  private double promptRate;

  private double shareRate;
  private long ackedBytes;
  private long lastAckNanos;
  private long ageNanos;
  private long latencyNanos;

  /** The part of the oldest write's age that waits for an acknowledgement explain. */
  private long stallNanos;

  private long queueDelayNanos;
  private boolean droppedSinceTick;

  /** Whether the present delay began with a dropped batch, as it does under a quota. */
  private boolean throttled;

  /** The last drop while the oldest write was prompt. */
  private long promptDropNanos;

  /** The last tick at which the oldest write was prompt. */
  private long promptNanos;

  private boolean overloaded;

  /**
   * Whether the backlog was appended much faster than the writes before the delay. A slowdown at a
   * steady rate usually ends by itself. In a surge, the other producers' backlogs grow too, and the
   * commit rate falls further.
   */
  private boolean surging;

  /** Whether the producer has lacked a ready broker since its oldest write was last prompt. */
  private boolean failingOver;

  /** When the overload limit was last {@link #isOverloadLimitUsed used}. */
  private long limitUsedNanos;

  public AdmissionControl(long writeTimeoutNanos, long nowNanos) {
    this.writeTimeoutNanos = writeTimeoutNanos;
    this.lateLatencyNanos = writeTimeoutNanos / 30;
    this.lastAckNanos = nowNanos;
    this.promptNanos = nowNanos;
    this.promptDropNanos = nowNanos - writeTimeoutNanos;
  }

  /** Returns the backlog at which no write is accepted, or {@link #NO_LIMIT}. */
  public long getLimitBytes() {
    if (overloaded) {
      return getOverloadLimit();
    }
    boolean isQueueing = queueDelayNanos >= lateLatencyNanos;
    if (!isQueueing && (ageNanos < lateLatencyNanos || failingOver)) {
      return NO_LIMIT;
    }
    long limitBytes = countDrainableBytes(isQueueing || surging ? 0.9 : 2);
    if (!isQueueing && !surging && !throttled) {
      // Repeated stalls lower the commit rate.
      limitBytes = Math.max(limitBytes, (long) (promptRate * writeTimeoutNanos));
    }
    return Math.max(MIN_LIMIT_BYTES, limitBytes);
  }

  /** Returns the recent commit rate, in bytes per nanosecond. */
  public double getCommitRate() {
    return commitRate;
  }

  /** Returns the latency of the last acknowledgement, or 0 if that was prompt. */
  public long getLatencyNanos() {
    return latencyNanos;
  }

  /** Sets the fair share that the broker has stated, or 0. */
  public void setShare(long bytesPerSecond) {
    shareRate = bytesPerSecond / 1e9;
  }

  public void setHasReadyBroker(boolean hasReadyBroker) {
    failingOver = !hasReadyBroker || (failingOver && ageNanos >= lateLatencyNanos);
  }

  /** Handles a batch that a broker has dropped, because this producer's queue there was full. */
  public void handleDrop() {
    droppedSinceTick = true;
  }

  /**
   * Takes the producer's state at a tick.
   *
   * @param newAgeNanos the age of the oldest write in the backlog, or 0
   * @param newAckedBytes the total of all acknowledged writes
   */
  public void update(long nowNanos, long backlogBytes, long newAgeNanos, long newAckedBytes) {
    if (newAckedBytes > ackedBytes) {
      long intervalNanos = nowNanos - lastAckNanos;
      updateCommitRate(newAckedBytes - ackedBytes, intervalNanos);
      updateQueueDelay(Math.min(intervalNanos, ageNanos), newAckedBytes - ackedBytes, newAgeNanos);
      ackedBytes = newAckedBytes;
      lastAckNanos = nowNanos;
    }
    if (droppedSinceTick && ageNanos < lateLatencyNanos) {
      promptDropNanos = nowNanos;
    }
    ageNanos = newAgeNanos;
    if (ageNanos < lateLatencyNanos) {
      promptNanos = nowNanos;
    }
    throttled = nowNanos - promptDropNanos < ageNanos + lateLatencyNanos;
    queueDelayNanos = Math.min(queueDelayNanos, ageNanos);
    surging = backlogBytes > MIN_SURGE_RATIO * promptRate * ageNanos;
    if (overloaded ? isOverloadLimitUsed(nowNanos, backlogBytes) : isOverload(backlogBytes)) {
      overloaded = true;
      limitUsedNanos = nowNanos;
    } else if (hasOverloadEnded(nowNanos, backlogBytes)) {
      overloaded = false;
    }
    droppedSinceTick = false;
  }

  private void updateCommitRate(long byteCount, long intervalNanos) {
    // An overloaded producer can get few acknowledgements, and its limit needs the true rate.
    boolean isStall = !overloaded && intervalNanos > 4 * lateLatencyNanos;
    double timeConstantNanos = writeTimeoutNanos / 5.0;
    commitRate =
        (commitRate * timeConstantNanos + byteCount)
            / (timeConstantNanos + (isStall ? lateLatencyNanos : intervalNanos));
    if (ageNanos < lateLatencyNanos) {
      promptRate = commitRate;
    }
  }

  private void updateQueueDelay(long waitNanos, long byteCount, long newAgeNanos) {
    latencyNanos = ageNanos < lateLatencyNanos ? 0 : ageNanos;
    if (isRepeatedStall(waitNanos, byteCount)) {
      stallNanos = Math.max(stallNanos, Math.min(stallNanos + waitNanos, writeTimeoutNanos / 2));
    }
    if (waitNanos > 2 * lateLatencyNanos) {
      stallNanos = Math.max(stallNanos, waitNanos);
    }
    stallNanos = Math.min(stallNanos, newAgeNanos);
    // The first commits after a stall are small, so the age still grows a little.
    queueDelayNanos = newAgeNanos - stallNanos * 9 / 8;
  }

  /**
   * A late route delivers one window in each round trip, from one moment to the next. No limit
   * could save the accepted writes at such a rate, but the controllers soon move the stream.
   */
  private boolean isRepeatedStall(long waitNanos, long byteCount) {
    return waitNanos > lateLatencyNanos
        && byteCount < MAX_STALLED_RATE_RATIO * promptRate * waitNanos
        && queueDelayNanos < lateLatencyNanos / 2
        && !surging
        && !throttled;
  }

  private boolean isOverload(long backlogBytes) {
    if (surging && droppedSinceTick && queueDelayNanos >= lateLatencyNanos) {
      return true;
    }
    boolean isNearLimit =
        surging
            ? queueDelayNanos >= writeTimeoutNanos / 10 && backlogBytes > countDrainableBytes(0.25)
            : queueDelayNanos >= writeTimeoutNanos / 5 && backlogBytes > countFairBytes(0.6);
    // All producers behind one queue see the same delay, so none of them stays without a limit.
    return (isNearLimit || queueDelayNanos >= writeTimeoutNanos / (surging ? 3 : 2))
        && backlogBytes >= shareRate * ageNanos;
  }

  /**
   * A short stall after prompt acknowledgements fills the limit too, at any capacity. So only a
   * queueing delay counts, or a wait of the length that would start an overload in a surge.
   */
  private boolean isOverloadLimitUsed(long nowNanos, long backlogBytes) {
    return backlogBytes >= getOverloadLimit() / 2
        && (queueDelayNanos >= lateLatencyNanos || nowNanos - promptNanos >= writeTimeoutNanos / 3);
  }

  /**
   * The capacity of a saturated broker varies, so a short queue does not show the end. A producer
   * that left the limit each time would approach its deadline again and again.
   */
  private boolean hasOverloadEnded(long nowNanos, long backlogBytes) {
    boolean isIdle = backlogBytes == 0 && nowNanos - lastAckNanos >= writeTimeoutNanos / 10;
    return isIdle || nowNanos - limitUsedNanos >= writeTimeoutNanos;
  }

  /** A commit rate far above the share falls to it as soon as the other producers queue too. */
  private long countFairBytes(double timeoutFraction) {
    long drainableBytes = countDrainableBytes(timeoutFraction);
    return shareRate == 0
        ? drainableBytes
        : Math.min(drainableBytes, (long) (2 * shareRate * timeoutFraction * writeTimeoutNanos));
  }

  private long countDrainableBytes(double timeoutFraction) {
    return (long) (Math.max(commitRate, shareRate) * timeoutFraction * writeTimeoutNanos);
  }

  /**
   * The term of the share is the same for all producers behind one queue, so their rates become
   * equal. The delay then settles between a tenth and a fifth of the write timeout.
   */
  private long getOverloadLimit() {
    double countedShareRate =
        shareRate == 0 ? commitRate : Math.min(shareRate, MAX_SHARE_RATIO * commitRate);
    return 1 + (long) ((commitRate + countedShareRate) * writeTimeoutNanos / 10);
  }
}
