package io.orderbus.broker.session;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.ClientMessage.AppendQuota;
import io.orderbus.transport.Connection;
import java.util.concurrent.TimeUnit;

/**
 * Enforces the append quota on one producer session. It suspends the producer while the quota is in
 * debt, and lets the batches pass that were already in flight. So it never holds back a transmitted
 * write, whose outcome would become unknown. A client that obeys {@link AppendQuota} is not
 * suspended.
 */
final class AppendThrottle {
  /** A send window, and the batch that exceeds it. */
  private static final long MAX_IN_FLIGHT_BYTES =
      Limits.MAX_SEND_WINDOW_BYTES + Limits.MAX_BATCH_BYTES;

  /**
   * The debt that such a client may have, as time at the quota's rate. Each process of one name
   * starts with a whole burst.
   */
  private static final long MAX_OBEDIENT_DEBT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** What a producer can have accepted before it knew a quota: the default queue, and a window. */
  private static final long MAX_BACKLOG_BYTES = (64 << 20) + MAX_IN_FLIGHT_BYTES;

  /** The debt that such a backlog may cause. Some debt makes the processes share the new rate. */
  private static final long MAX_BACKLOG_DEBT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final QuotaBucket bucket;
  private final long maxDebtNanos;
  private final Runnable onResume;
  private final Runnable resumeTask = this::resume;

  /** All batches up to this sequence are charged, so a retransmission is free. */
  private long chargedSequence;

  private long unchargedBacklogBytes;
  private long inFlightAllowanceBytes;
  private boolean suspended;

  AppendThrottle(QuotaBucket bucket, Connection connection, Runnable onResume) {
    this.bucket = bucket;
    this.maxDebtNanos = connection.supports(AppendQuota.class) ? MAX_OBEDIENT_DEBT_NANOS : 0;
    this.onResume = onResume;
  }

  /** Charges the current batch, which has {@code recordBytes}, unless it is a duplicate. */
  void chargeBatch(BatchReader batch, int recordBytes, long ackedSequence) {
    chargedSequence = Math.max(chargedSequence, ackedSequence);
    if (batch.getLastSequence() > chargedSequence) {
      bucket.chargeLocalBytes(recordBytes - exemptBacklog(recordBytes));
      if (batch.getBaseSequence() == chargedSequence + 1) {
        chargedSequence = batch.getLastSequence();
      }
    }
  }

  /**
   * Returns whether the producer must wait, for a session that is otherwise available.
   *
   * @param wasReady whether the client may have batches in flight
   */
  boolean checkSuspension(boolean wasReady) {
    if (!suspended && bucket.hasLessThan(-maxDebtNanos)) {
      suspended = true;
      inFlightAllowanceBytes = wasReady ? MAX_IN_FLIGHT_BYTES : 0;
      bucket.addWaiter(resumeTask);
    }
    return suspended;
  }

  /** Returns whether a batch of the suspended session still passes. */
  boolean tryAdmitInFlight(BatchReader batch) {
    inFlightAllowanceBytes -= batch.getLength();
    return inFlightAllowanceBytes >= 0;
  }

  /** Call it when the session is suspended for another reason. */
  void dropInFlight() {
    inFlightAllowanceBytes = 0;
  }

  void close() {
    bucket.removeWaiter(resumeTask);
  }

  /**
   * Returns how many of {@code recordBytes} are free. A client that obeys a new or lower quota
   * exceeds it only with the writes that it had accepted before, and a suspension would fail those.
   */
  private long exemptBacklog(int recordBytes) {
    if (!bucket.wasReducedWithin(maxDebtNanos)) {
      unchargedBacklogBytes = 0;
      return 0;
    }
    long affordableBytes =
        Math.max(0, bucket.getBalanceBytes() + bucket.countBytes(MAX_BACKLOG_DEBT_NANOS));
    long exemptBytes =
        Math.clamp(recordBytes - affordableBytes, 0, MAX_BACKLOG_BYTES - unchargedBacklogBytes);
    unchargedBacklogBytes += exemptBytes;
    return exemptBytes;
  }

  private void resume() {
    suspended = false;
    onResume.run();
  }
}
