package io.orderbus.broker.role;

import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.protocol.Limits;
import java.time.Duration;

/**
 * Sizes and intervals that no configuration file sets. A simulation scales them down, so that a
 * short run reaches the paths behind them.
 *
 * @param entryBytes the size at which an entry takes no further batch
 * @param checkpointBytes the size of an offloaded object. A checkpoint ends each, and bounds what a
 *     takeover reads.
 * @param checkpointInterval the longest time from an entry to the end of its object
 * @param uncommittedBytes the limit on the batches that wait for a commit: half for the entries of
 *     the owned streams, and half for the {@link ProducerQueues}
 * @param maxLagEntries a follower that lacks more committed entries skips them
 * @param fetchBytes the size of a read from a target or an object
 * @param auditInterval how long the watermark may be stuck before closed segments are audited
 * @param maxProducerCount the rows of a producer table, above which some are evicted to the log
 * @param producerIdleTimeout the silence after which an open epoch may be evicted
 * @param readsTrimmedEntries whether a read of offloaded entries asks the targets first. Without
 *     it, a short stream is read from the object store as a long one is.
 * @param forwardingBytesPerSecond the rate of the broker's entries from which it has the target in
 *     its zone forward them, and follows unread streams without their records
 * @param quietObjectInterval the mean time between two objects of the broker's quiet streams
 */
public record BrokerTuning(
    int entryBytes,
    int checkpointBytes,
    Duration checkpointInterval,
    long uncommittedBytes,
    int maxLagEntries,
    int fetchBytes,
    Duration auditInterval,
    int maxProducerCount,
    Duration producerIdleTimeout,
    boolean readsTrimmedEntries,
    long forwardingBytesPerSecond,
    Duration quietObjectInterval) {
  /** So many quiet streams can each end an object in every checkpoint interval. */
  private static final int QUIET_OBJECTS_PER_INTERVAL = 200;

  public static final BrokerTuning DEFAULT =
      new BrokerTuning(
          256 << 10,
          4 << 20,
          Duration.ofSeconds(5),
          64 << 20,
          4096,
          256 << 10,
          Duration.ofSeconds(10));

  /** Uses the default values of the other components. */
  public BrokerTuning(
      int entryBytes,
      int checkpointBytes,
      Duration checkpointInterval,
      long uncommittedBytes,
      int maxLagEntries,
      int fetchBytes,
      Duration auditInterval) {
    this(
        entryBytes,
        checkpointBytes,
        checkpointInterval,
        uncommittedBytes,
        maxLagEntries,
        fetchBytes,
        auditInterval,
        Limits.MAX_PRODUCERS_PER_STREAM,
        Limits.PRODUCER_IDLE_TIMEOUT,
        /* readsTrimmedEntries= */ true,
        /* forwardingBytesPerSecond= */ 10_000_000,
        checkpointInterval.dividedBy(QUIET_OBJECTS_PER_INTERVAL));
  }

  /** Returns the credit that a standby's broker gives each broker of the primary. */
  public int getFeedWindowBytes() {
    return Math.clamp(uncommittedBytes / 4, 1, Integer.MAX_VALUE);
  }

  /** Returns the limit on the uncommitted entries of the owned streams. */
  public long getOrderedLimitBytes() {
    return uncommittedBytes / 2;
  }

  public long getQueuedLimitBytes() {
    return uncommittedBytes - getOrderedLimitBytes();
  }

  /** Returns the size of a step of background work. */
  public int getStepBytes() {
    return Math.max(BackgroundScheduler.MIN_CHARGE_BYTES, fetchBytes / 2);
  }

  public BrokerTuning withProducerLimits(int rowCount, Duration idleTimeout) {
    return new BrokerTuning(
        entryBytes,
        checkpointBytes,
        checkpointInterval,
        uncommittedBytes,
        maxLagEntries,
        fetchBytes,
        auditInterval,
        rowCount,
        idleTimeout,
        readsTrimmedEntries,
        forwardingBytesPerSecond,
        quietObjectInterval);
  }

  public BrokerTuning withoutTrimmedReads() {
    return new BrokerTuning(
        entryBytes,
        checkpointBytes,
        checkpointInterval,
        uncommittedBytes,
        maxLagEntries,
        fetchBytes,
        auditInterval,
        maxProducerCount,
        producerIdleTimeout,
        /* readsTrimmedEntries= */ false,
        forwardingBytesPerSecond,
        quietObjectInterval);
  }

  public BrokerTuning withForwardingFrom(long bytesPerSecond) {
    return new BrokerTuning(
        entryBytes,
        checkpointBytes,
        checkpointInterval,
        uncommittedBytes,
        maxLagEntries,
        fetchBytes,
        auditInterval,
        maxProducerCount,
        producerIdleTimeout,
        readsTrimmedEntries,
        bytesPerSecond,
        quietObjectInterval);
  }

  public BrokerTuning withQuietObjectInterval(Duration interval) {
    return new BrokerTuning(
        entryBytes,
        checkpointBytes,
        checkpointInterval,
        uncommittedBytes,
        maxLagEntries,
        fetchBytes,
        auditInterval,
        maxProducerCount,
        producerIdleTimeout,
        readsTrimmedEntries,
        forwardingBytesPerSecond,
        interval);
  }

  /** Returns the time between a broker's bundles of the quiet streams' entries. */
  public long getBundleIntervalNanos() {
    return checkpointInterval.toNanos() / 10;
  }
}
