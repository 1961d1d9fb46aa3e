package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamTimer;
import io.orderbus.node.ClusterClock;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ReplicationMessage.Commit;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.ReplicationMessage.InstallCheckpoint;
import io.orderbus.protocol.message.ReplicationMessage.OwnerStatus;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.transport.Connection;

/** Sends a stream's entries, commit index and availability to one follower. */
public final class FollowerFeed {
  /** A new follower with a larger lag gets the entries only if the scheduler permits it. */
  private static final int MAX_UNPACED_ENTRIES = 64;

  /** A shorter commit delay does not affect the follower's timeouts, so it need not decay. */
  private static final int NEGLIGIBLE_DELAY_MICROS = 1000;

  private final Connection connection;
  private final StreamTimer timer;
  private final StreamLog log;
  private final ClusterClock clusterClock;
  private final int epoch;
  private final int maxLagEntries;

  private final boolean relayed;
  private final long watchedSegmentId;
  private boolean checkpointDue;
  private long nextIndex;
  private long sentCommitIndex;
  private int commitDelayMicros;

  /** {@code isNewFollower} is false if {@code follow} only changes the source of the entries. */
  public FollowerFeed(
      Connection connection, StreamContext stream, Follow follow, boolean isNewFollower) {
    this.connection = connection;
    this.timer = stream.timer();
    this.log = stream.log();
    this.clusterClock = stream.broker().controllers().getClock();
    this.maxLagEntries = stream.broker().tuning().maxLagEntries();
    this.epoch = follow.epoch();
    this.relayed = follow.relayed();
    this.watchedSegmentId = follow.watchedSegmentId();
    this.nextIndex = follow.nextIndex();
    // When a zone returns, the backlogs of all its streams would delay the others' commits.
    this.checkpointDue =
        isNewFollower
            && log.getCommitIndex() - nextIndex > MAX_UNPACED_ENTRIES
            && !stream
                .broker()
                .scheduler()
                .tryChargeBytes(BackgroundScheduler.OPERATION_BYTES + estimateBacklogBytes());
  }

  /** See {@link Follow#watchedSegmentId}. */
  public long getWatchedSegmentId() {
    return watchedSegmentId;
  }

  public void sendAvailability(Availability availability) {
    if (availability != Availability.UNAVAILABLE && sentCommitIndex < log.getCommitIndex()) {
      // The follower serves readers only once it has these entries, which may not be sent yet.
      connection.send(
          new Commit(log.getStreamId(), epoch, log.getCommitIndex(), commitDelayMicros));
    }
    connection.send(
        new OwnerStatus(
            log.getStreamId(),
            epoch,
            availability != Availability.UNAVAILABLE,
            availability.hasSpace(),
            availability == Availability.OVERLOADED));
  }

  /** Sends what the follower lacks, as far as the connection takes it. */
  public void sendEntries() {
    while (!relayed && nextIndex <= log.getLastIndex() && connection.isWritable()) {
      Entry entry = log.findEntry(nextIndex);
      if (entry == null || checkpointDue || log.getCommitIndex() - nextIndex > maxLagEntries) {
        sendCheckpoint();
      } else {
        connection.send(new Replicate(log.getStreamId(), epoch, entry));
        nextIndex++;
      }
    }
    // While a stream is busy, the relayed entries carry its commit index.
    if (!relayed || log.getCommitIndex() == log.getLastIndex()) {
      sendCommitIndex();
    }
  }

  /** Samples the age of the oldest uncommitted entry, and sends a new commit index. */
  public void handleTick() {
    Entry oldest = log.findEntry(log.getCommitIndex() + 1);
    long ageMicros =
        oldest == null ? 0 : clusterClock.getTimeMicros() - oldest.getTimestampMicros();
    commitDelayMicros = Math.clamp(ageMicros, commitDelayMicros / 8 * 7, Integer.MAX_VALUE);
    sendCommitIndex();
    if (commitDelayMicros >= NEGLIGIBLE_DELAY_MICROS
        || (!relayed && nextIndex <= log.getLastIndex())) {
      timer.requestTick();
    }
  }

  private void sendCommitIndex() {
    long commitIndex = Math.min(log.getCommitIndex(), relayed ? Long.MAX_VALUE : nextIndex - 1);
    if (commitIndex > sentCommitIndex) {
      sentCommitIndex = commitIndex;
      connection.send(new Commit(log.getStreamId(), epoch, commitIndex, commitDelayMicros));
    }
  }

  private void sendCheckpoint() {
    Entry checkpoint = log.createCheckpoint();
    connection.send(new InstallCheckpoint(log.getStreamId(), epoch, checkpoint));
    nextIndex = checkpoint.getIndex() + 1;
    checkpointDue = false;
    checkpoint.bytes().release();
  }

  private long estimateBacklogBytes() {
    Entry first = log.findEntry(nextIndex);
    return first == null ? 0 : (log.getCommitIndex() - nextIndex) * first.getLength();
  }
}
