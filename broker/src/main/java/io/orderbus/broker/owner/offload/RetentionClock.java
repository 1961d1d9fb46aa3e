package io.orderbus.broker.owner.offload;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceRetentionClock;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Advances a stream's retention clock by intervals of monotonic time. Each interval starts when
 * this owner sees the previous value committed, so the intervals of all owners are disjoint, and
 * the clock is never ahead of real time. See journal/retention.md.
 */
public final class RetentionClock {
  /** Bounds the time that a change of owner leaves uncounted. */
  private static final long MAX_INTERVAL_MILLIS = TimeUnit.MINUTES.toMillis(5);

  private final StreamContext stream;
  private final EventLoop eventLoop;
  private final ChangeProposer proposer;
  private final Sequencer sequencer;
  private final PageCopier pageCopier;
  private final CheckpointRefresh checkpointRefresh;
  private final SnapshotRenewal snapshotRenewal;
  private Retention retention;
  private long intervalStartNanos;
  private long nextProposalNanos;
  private @Nullable AdvanceRetentionClock proposal;

  public RetentionClock(StreamContext stream, ChangeProposer proposer, Sequencer sequencer) {
    this.stream = stream;
    this.eventLoop = stream.broker().eventLoop();
    this.proposer = proposer;
    this.sequencer = sequencer;
    this.pageCopier = new PageCopier(stream, sequencer);
    this.checkpointRefresh = new CheckpointRefresh(stream, sequencer);
    this.snapshotRenewal = new SnapshotRenewal(stream);
    this.retention = stream.getMetadata().getRetention();
    startInterval();
  }

  public void update() {
    StreamMetadata metadata = stream.getMetadata();
    Retention previous = retention;
    retention = metadata.getRetention();
    if (retention.clockMillis() != previous.clockMillis()
        || retention.maxAgeMillis() != previous.maxAgeMillis()) {
      startInterval();
    }
    checkpointRefresh.update();
    snapshotRenewal.update();
    StreamLog log = stream.log();
    if (retention.maxAgeMillis() == Retention.FOREVER
        || isFullyExpired(log, metadata.getRetainedStart())) {
      return;
    }
    pageCopier.update();
    if (stream.timer().hasReached(nextProposalNanos)) {
      proposal = createProposal(log);
      scheduleProposal();
    }
    if (proposal != null) {
      proposer.propose(proposal);
    }
  }

  public void close() {
    pageCopier.close();
    snapshotRenewal.close();
  }

  private AdvanceRetentionClock createProposal(StreamLog log) {
    if (log.getCheckpointPosition().offset() < log.getCommitOffset()
        && sequencer.hasBarrierCapacity()) {
      // The log of an idle stream may name no checkpoint. One follows any new entry.
      sequencer.awaitBarrier(() -> {});
    }
    long elapsedMillis =
        TimeUnit.NANOSECONDS.toMillis(eventLoop.getTimeNanos() - intervalStartNanos);
    return new AdvanceRetentionClock(
        retention.clockMillis(), elapsedMillis, pageCopier.getExpirableCheckpoint());
  }

  /**
   * The object with the last record can extend to any later checkpoint, and is deleted only once
   * {@code start} has reached its end.
   */
  private static boolean isFullyExpired(StreamLog log, LogPosition start) {
    return log.getCommitOffset() == start.offset() && log.getCheckpointIndex() <= start.index();
  }

  private void startInterval() {
    intervalStartNanos = eventLoop.getTimeNanos();
    proposal = null;
    scheduleProposal();
  }

  private void scheduleProposal() {
    long intervalMillis = Math.min(retention.getStepMillis(), MAX_INTERVAL_MILLIS);
    nextProposalNanos = eventLoop.getTimeNanos() + TimeUnit.MILLISECONDS.toNanos(intervalMillis);
  }
}
