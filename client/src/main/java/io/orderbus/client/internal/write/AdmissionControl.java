package io.orderbus.client.internal.write;

import io.orderbus.protocol.message.ClientMessage.FairShare;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Limits a producer's <em>backlog</em>, the accepted bytes without an outcome, to what its stream
 * can commit within the write timeout. Runs once per tick. Prompt acknowledgements mean no limit.
 *
 * <ul>
 *   <li>While the oldest write is late, the limit is almost one write timeout at the recent drain
 *       rate. That holds any failover which the writes can survive, but not a surge. A stall
 *       without a ready broker is known to be a failover, and has no limit until it is caught up.
 *   <li>If acknowledgements arrive and the backlog still grows, the stream is overloaded. The limit
 *       is then what drains in about a tenth of the write timeout. No such limit starts for a
 *       producer that appends less than its {@link FairShare}.
 * </ul>
 *
 * <p>Overload is measured from one tick with acknowledgements to another, over an interval as long
 * as their latency. So no interval contains a long stall, and in a catch-up the backlog shrinks. An
 * interval can contain a short one, so its rate alone never starts an overload limit.
 */
public final class AdmissionControl {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A producer that was idle can queue this much during a stall. */
  private static final long MIN_STALL_LIMIT_BYTES = 256 << 10;

  /**
   * A smaller backlog is too few writes for a precise rate, and counts only as a severe overload.
   */
  private static final long MIN_OVERLOAD_BYTES = 128 << 10;

  private static final long MIN_SEVERE_OVERLOAD_BYTES = 8 << 10;

  /** Nor is it one while the contending producers together hold less than this. */
  private static final long MIN_TOTAL_OVERLOAD_BYTES = 1 << 20;

  private static final int MIN_SEVERE_ACK_COUNT = 3;

  /**
   * A write that waits through this many ticks with acknowledgements is in a queue. On disks with a
   * high latency and no queue, it waits for only two syncs of each of three targets.
   */
  private static final int QUEUED_ACK_COUNT = 7;

  /** So many within {@link #severeAgeNanos} show sooner that a sync is shorter than that. */
  private static final int FREQUENT_ACK_COUNT = 5;

  /**
   * The limit exceeds the measured bytes by their geometric mean with this value, up to a cap. That
   * is relatively more for a slower producer, so the shares of a bottleneck converge.
   */
  private static final long FAIRNESS_BYTES = 32 << 10;

  private final long writeTimeoutNanos;
  private final long lateLatencyNanos;
  private final long targetLatencyNanos;

  /** A growing backlog counts as overload once it would take this long to drain. */
  private final long overloadLatencyNanos;

  /** A shorter delay is no overload, however low the rate that was measured during it. */
  private final long minOverloadAgeNanos;

  /** From this delay on, a small backlog can be an overload too. */
  private final long severeAgeNanos;

  private final long maxIntervalNanos;

  /** The last ticks with acknowledgements, as a ring. */
  private final long[] ackTimesNanos = new long[QUEUED_ACK_COUNT];

  private int oldestAckIndex;

  /** The drain rate in bytes per nanosecond, as a moving average that omits stalls. */
  private double recentRate;

  /** The value of {@code recentRate} at the last prompt acknowledgement. */
  private double promptRate;

  private long overloadLimitBytes = NO_LIMIT;
  private @Nullable FairShare fairShare;
  private long lastAckNanos;
  private long lastLateAckNanos;

  /** The longest time without an acknowledgement since the last prompt one. */
  private long stallNanos;

  private long lastBacklogNanos;
  private boolean hadReadyBroker = true;
  private boolean failingOver;
  private boolean overloadSuspected;

  /** Whether the overload limit ends after an interval in which the backlog has stayed below it. */
  private boolean endsIfUnreached;

  /** Whether the backlog has reached the overload limit in the current interval. */
  private boolean limitReached;

  // The state at the last tick. During an update, that is the state before the acknowledgements.
  private long backlogBytes;
  private long ageNanos;
  private long ackedBytes;

  /** The latency at the start of the current interval; 0 while no interval runs. */
  private long latencyNanos;

  // The start of the first of the consecutive intervals.
  private long lateStartNanos;
  private long lateStartAckedBytes;
  private long lateStartAcceptedBytes;

  /** The ticks with acknowledgements since then. */
  private long lateAckCount;

  private long startNanos;
  private long startBacklogBytes;
  private long startAckedBytes;
  private long startAcceptedBytes;

  /** The total of the acknowledged writes and the backlog. */
  private long acceptedBytes;

  public AdmissionControl(long writeTimeoutNanos, long nowNanos) {
    this.writeTimeoutNanos = writeTimeoutNanos;
    this.lateLatencyNanos = writeTimeoutNanos / 30;
    this.targetLatencyNanos = writeTimeoutNanos / 10;
    this.overloadLatencyNanos = writeTimeoutNanos / 4;
    this.minOverloadAgeNanos = writeTimeoutNanos * 14 / 100;
    this.severeAgeNanos = writeTimeoutNanos * 2 / 10;
    this.maxIntervalNanos = writeTimeoutNanos * 4 / 10;
    Arrays.fill(ackTimesNanos, nowNanos - writeTimeoutNanos);
    this.lastAckNanos = nowNanos;
    this.lastLateAckNanos = nowNanos;
    this.lastBacklogNanos = nowNanos;
  }

  /** Returns the backlog at which no write is accepted, or {@link #NO_LIMIT}. */
  public long getLimitBytes() {
    return Math.min(overloadLimitBytes, ageNanos < lateLatencyNanos ? NO_LIMIT : getStallLimit());
  }

  /** Returns the recent latency of acknowledgements, or 0 if they are not late. */
  public long getLatencyNanos() {
    return latencyNanos;
  }

  /** Returns the age of the oldest write at the last tick. */
  public long getAgeNanos() {
    return ageNanos;
  }

  /** Returns how much of {@code newAckedBytes} was acknowledged late since the last tick. */
  public long countLateBytes(long newAckedBytes) {
    return ageNanos < lateLatencyNanos ? 0 : newAckedBytes - ackedBytes;
  }

  /** Sets the share that applies to the next update with late acknowledgements. */
  public void setFairShare(@Nullable FairShare share) {
    fairShare = share;
  }

  /**
   * Takes the producer's state at a tick.
   *
   * @param newAgeNanos the age of the oldest write in the backlog, or 0
   * @param newAckedBytes the total of all acknowledged writes
   */
  public void update(long nowNanos, long newBacklogBytes, long newAgeNanos, long newAckedBytes) {
    acceptedBytes = newAckedBytes + newBacklogBytes;
    if (newAckedBytes > ackedBytes) {
      long gapNanos = nowNanos - lastAckNanos;
      lastAckNanos = nowNanos;
      ackTimesNanos[oldestAckIndex] = nowNanos;
      oldestAckIndex = (oldestAckIndex + 1) % QUEUED_ACK_COUNT;
      updateRecentRate(newAckedBytes - ackedBytes, gapNanos);
      ackedBytes = newAckedBytes;
      updateInterval(nowNanos, gapNanos);
    }
    backlogBytes = newBacklogBytes;
    limitReached |= backlogBytes >= overloadLimitBytes;
    ageNanos = newAgeNanos;
    stallNanos =
        ageNanos < lateLatencyNanos
            ? 0
            : Math.max(stallNanos, Math.min(ageNanos, nowNanos - lastAckNanos));
    if (backlogBytes > 0) {
      lastBacklogNanos = nowNanos;
    } else if (nowNanos - lastBacklogNanos >= 2 * lateLatencyNanos) {
      // An idle producer gets no acknowledgement that would end its overload.
      overloadLimitBytes = NO_LIMIT;
      fairShare = null;
      overloadSuspected = false;
    }
  }

  /** Takes the sender's state at a tick. A mere change of session takes less than two ticks. */
  public void setHasReadyBroker(boolean hasReadyBroker) {
    failingOver |= !hasReadyBroker && !hadReadyBroker;
    hadReadyBroker = hasReadyBroker;
  }

  /**
   * Handles a missed deadline. Unless a failover caused it, the measured rate was too high: it did
   * not commit {@code transmittedBytes} in time.
   */
  public void handleExpiry(long transmittedBytes) {
    if (!failingOver && transmittedBytes > MIN_OVERLOAD_BYTES) {
      overloadLimitBytes = Math.min(overloadLimitBytes, transmittedBytes) / 4 + 1;
      recentRate = Math.min(recentRate, (double) overloadLimitBytes / writeTimeoutNanos);
    }
  }

  /**
   * Handles a batch that the broker has dropped, which shows an overload without a measurement.
   * That does not hold if a stall has caused most of the delay: all producers send their backlogs
   * at its end, and so overflow a broker that has spare capacity.
   */
  public void handleDrop() {
    if (overloadLimitBytes == NO_LIMIT
        && !failingOver
        && ageNanos >= Math.max(lateLatencyNanos, 2 * stallNanos)) {
      overloadLimitBytes = Math.max(FAIRNESS_BYTES, (long) (recentRate * overloadLatencyNanos));
      // At a steady rate, the cause can be a short slowdown of a broker, which the limit outlasts.
      endsIfUnreached = !isSurging();
    }
  }

  /** Returns whether the backlog was appended much faster than the writes before the delay. */
  private boolean isSurging() {
    return backlogBytes > 1.5 * promptRate * ageNanos;
  }

  private long getStallLimit() {
    double rate = isBelowShare() ? Math.max(recentRate, getShareRate()) : recentRate;
    return failingOver
        ? NO_LIMIT
        : Math.max(MIN_STALL_LIMIT_BYTES, (long) (rate * writeTimeoutNanos * 90 / 100));
  }

  private void updateRecentRate(long byteCount, long gapNanos) {
    double timeConstantNanos = writeTimeoutNanos / 3.0;
    long elapsedNanos = Math.min(gapNanos, Math.max(lateLatencyNanos, 2 * latencyNanos));
    recentRate = (recentRate * timeConstantNanos + byteCount) / (timeConstantNanos + elapsedNanos);
  }

  private void updateInterval(long nowNanos, long gapNanos) {
    if (ageNanos < lateLatencyNanos) {
      latencyNanos = 0;
      promptRate = recentRate;
      fairShare = null;
      failingOver = false;
      overloadSuspected = false;
      // The first writes of a refilled backlog are prompt too, so a limit in use only grows.
      if (backlogBytes >= overloadLimitBytes / 4) {
        overloadLimitBytes = overloadLimitBytes * 9 / 8 + 1;
      } else if (nowNanos - lastLateAckNanos >= 2 * lateLatencyNanos) {
        // Any sooner, the backlog may be small only because one group commit has just emptied it.
        overloadLimitBytes = NO_LIMIT;
      }
      return;
    }
    lastLateAckNanos = nowNanos;
    lateAckCount++;
    if (latencyNanos == 0 || gapNanos > 2 * latencyNanos) {
      lateStartNanos = nowNanos;
      lateStartAckedBytes = ackedBytes;
      lateStartAcceptedBytes = acceptedBytes;
      lateAckCount = 0;
      startInterval(nowNanos);
    } else if (nowNanos - startNanos >= Math.min(latencyNanos, maxIntervalNanos)) {
      updateOverloadLimit((double) (ackedBytes - startAckedBytes) / (nowNanos - startNanos));
      startInterval(nowNanos);
    }
    if (overloadLimitBytes == NO_LIMIT && !failingOver) {
      limitSevereOverload(nowNanos);
    }
  }

  /**
   * Starts a limit at once if the backlog would take most of the write timeout to drain. The end of
   * an interval would come too late, and many producers can overload a stream with a small backlog
   * each.
   */
  private void limitSevereOverload(long nowNanos) {
    if (ageNanos < severeAgeNanos || lateAckCount < MIN_SEVERE_ACK_COUNT || isBelowShare()) {
      return;
    }
    long elapsedNanos = nowNanos - lateStartNanos;
    long newlyAckedBytes = ackedBytes - lateStartAckedBytes;
    double rate = (double) newlyAckedBytes / elapsedNanos;
    double severeBytes = Math.max(rate, recentRate) * writeTimeoutNanos * 6 / 10;
    // Disks with a high latency hold a long backlog too, but it does not keep growing.
    boolean isQueueing = acceptedBytes - lateStartAcceptedBytes > newlyAckedBytes * 3 / 2;
    boolean hasShortSyncs =
        nowNanos - getAckTimeNanos(FREQUENT_ACK_COUNT) <= severeAgeNanos
            || nowNanos - getAckTimeNanos(QUEUED_ACK_COUNT) <= ageNanos;
    if (isQueueing
        && hasShortSyncs
        && acceptedBytes - ackedBytes > Math.max(severeBytes, (double) getMinSevereBytes())) {
      overloadLimitBytes = computeLimitBytes(rate);
      endsIfUnreached = acceptedBytes - ackedBytes < MIN_OVERLOAD_BYTES;
    }
  }

  /** Returns the time of the first of the last {@code ackCount} ticks with acknowledgements. */
  private long getAckTimeNanos(int ackCount) {
    return ackTimesNanos[(oldestAckIndex + QUEUED_ACK_COUNT - ackCount) % QUEUED_ACK_COUNT];
  }

  private long getMinSevereBytes() {
    int producerCount = fairShare == null ? 1 : fairShare.producerCount();
    long byteCount = Math.min(MIN_TOTAL_OVERLOAD_BYTES / producerCount, MIN_OVERLOAD_BYTES);
    return Math.max(byteCount, MIN_SEVERE_OVERLOAD_BYTES);
  }

  /** Returns whether the backlog was appended at less than the fair share. */
  private boolean isBelowShare() {
    // The first estimates are low, and a mild overload can wait for a better one.
    double margin = ageNanos < writeTimeoutNanos * 6 / 10 ? 1.3 : 1;
    return backlogBytes < margin * getShareRate() * ageNanos;
  }

  /** Returns the fair share in bytes per nanosecond, or 0 if it is not known. */
  private double getShareRate() {
    return fairShare == null ? 0 : fairShare.bytesPerSecond() / 1e9;
  }

  private long computeLimitBytes(double rate) {
    double drainedBytes = rate * targetLatencyNanos;
    double extraBytes = Math.min(1.25 * drainedBytes, Math.sqrt(drainedBytes * FAIRNESS_BYTES));
    return (long) Math.ceil(drainedBytes + extraBytes);
  }

  private void updateOverloadLimit(double rate) {
    long limitBytes = computeLimitBytes(rate);
    boolean isOverloaded;
    if (overloadLimitBytes == NO_LIMIT) {
      // The large group commits of a catch-up raise the backlog's peaks while it drains.
      boolean hasGrown =
          failingOver
              ? acceptedBytes - startAcceptedBytes > ackedBytes - startAckedBytes
              : backlogBytes > Math.min(startBacklogBytes, getStallLimit() / 4 * 3);
      // After a pause of a process, the first acknowledgement can be small, and the rest follow at
      // once. An interval that ends between them has a fraction of the stream's rate.
      double sustainedRate = Math.max(rate, recentRate);
      isOverloaded =
          hasGrown
              && !isBelowShare()
              && ageNanos >= minOverloadAgeNanos
              && backlogBytes > Math.max(sustainedRate * overloadLatencyNanos, MIN_OVERLOAD_BYTES);
      // One slow group commit lowers the rate of an interval, so a mild overload must show in two.
      boolean isSevere = !failingOver && backlogBytes > sustainedRate * writeTimeoutNanos * 6 / 10;
      boolean wasSuspected = overloadSuspected;
      overloadSuspected = isOverloaded;
      isOverloaded &= wasSuspected || isSevere;
    } else {
      // A small or steady producer that has not reached its limit needs less than its share.
      isOverloaded =
          backlogBytes > Math.min(overloadLimitBytes, limitBytes) / 2
              && (limitReached || !endsIfUnreached);
    }
    failingOver &= !isOverloaded;
    endsIfUnreached &= isOverloaded;
    limitReached = false;
    overloadLimitBytes = isOverloaded ? limitBytes : NO_LIMIT;
  }

  private void startInterval(long nowNanos) {
    latencyNanos = ageNanos;
    startNanos = nowNanos;
    startBacklogBytes = backlogBytes;
    startAckedBytes = ackedBytes;
    startAcceptedBytes = acceptedBytes;
  }
}
