package io.orderbus.broker.owner;

import io.orderbus.broker.owner.command.CommandExecutor;
import io.orderbus.broker.owner.offload.ArchiveMaintenance;
import io.orderbus.broker.owner.offload.BucketRecorder;
import io.orderbus.broker.owner.offload.Offloader;
import io.orderbus.broker.owner.offload.RetentionClock;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.owner.ordering.SessionTimeouts;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.owner.repair.ChainRepair;
import io.orderbus.broker.owner.replication.ChainWriter;
import io.orderbus.broker.owner.replication.FollowerFeed;
import io.orderbus.broker.owner.takeover.ArchiveRecovery;
import io.orderbus.broker.owner.takeover.TailRecovery;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.transport.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The owner of a stream for one epoch. It recovers the tail, commits a segment of its own to the
 * chain, and then serves until the metadata shows a newer epoch.
 */
public final class Owner implements StreamRole {
  /** The parts that exist once the takeover is complete. */
  private record Serving(
      Sequencer sequencer,
      CommandExecutor commands,
      SessionTimeouts timeouts,
      ChainRepair repair,
      RetentionClock retentionClock) {}

  private static final long OFFLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final StreamContext stream;
  private final int epoch;
  private final long startNanos;
  private final ChangeProposer proposer;
  private final BucketRecorder bucketRecorder;
  private final ChainWriter chain;
  private final ArchiveMaintenance maintenance;
  private final Map<Connection, FollowerFeed> feeds = new LinkedHashMap<>();

  private @Nullable TailRecovery recovery;
  private @Nullable ArchiveRecovery archiveRecovery;
  private @Nullable Offloader offloader;
  private @Nullable Serving serving;
  private Availability availability = Availability.UNAVAILABLE;
  private long fullMemberCount;
  private boolean offloadDue;

  /** Prepares the takeover of the metadata's epoch, which starts at the first {@link #update}. */
  public Owner(StreamContext stream) {
    this.stream = stream;
    stream.log().setOwned(true);
    this.epoch = stream.getMetadata().epoch();
    this.startNanos = stream.broker().clock().getTimeNanos();
    this.proposer = new ChangeProposer(stream);
    this.bucketRecorder = new BucketRecorder(stream, proposer);
    this.chain = new ChainWriter(stream, proposer);
    this.maintenance = new ArchiveMaintenance(stream);
    this.recovery =
        stream
            .getMetadata()
            .findOpenSegment()
            .map(segment -> new TailRecovery(stream, segment, this::handleRecovered))
            .orElse(null);
    this.archiveRecovery =
        ArchiveRecovery.isNeeded(stream)
            ? new ArchiveRecovery(stream, proposer, this::handleRecovered)
            : null;
  }

  public int getStreamId() {
    return stream.getStreamId();
  }

  /** Returns the targets whose copy of the open segment the running takeover cannot trust. */
  public List<String> getDamagedTargetIds() {
    return recovery == null ? List.of() : recovery.getDamagedTargetIds();
  }

  /** Returns the size of the entries that were ordered since the last call. */
  public long takeOrderedBytes() {
    return serving == null ? 0 : serving.sequencer.takeOrderedBytes();
  }

  public boolean canCommit() {
    return availability != Availability.UNAVAILABLE;
  }

  @Override
  public boolean append(BatchReader batch) {
    return serving != null
        && availability == Availability.AVAILABLE
        && serving.sequencer.append(batch);
  }

  @Override
  public void handleProducerHeartbeat(long producerEpoch) {
    if (serving != null) {
      serving.timeouts.handleHeartbeat(producerEpoch);
    }
  }

  @Override
  public void execute(StreamCommand command, Consumer<Result> callback) {
    if (serving != null && canOrderControlEntries()) {
      serving.commands.execute(command, callback);
    } else {
      callback.accept(
          Failure.createUnavailable(
              "the owner of stream %s %s"
                  .formatted(stream.getMetadata().name(), describeRefusal())));
    }
  }

  @Override
  public void update() {
    bucketRecorder.update();
    if (recovery != null) {
      recovery.update();
      return;
    }
    if (archiveRecovery != null) {
      archiveRecovery.update();
      return;
    }
    updateOffload();
    chain.update();
    if (serving == null && chain.isTakeoverComplete()) {
      Sequencer sequencer = new Sequencer(stream, this::sendEntries);
      SessionTimeouts timeouts = new SessionTimeouts(sequencer, stream.broker().clock());
      serving =
          new Serving(
              sequencer,
              new CommandExecutor(stream, sequencer, timeouts),
              timeouts,
              new ChainRepair(stream, proposer),
              new RetentionClock(stream, proposer, sequencer));
    }
    if (serving != null) {
      long newFullMemberCount = chain.countFullMembers();
      if (newFullMemberCount > fullMemberCount) {
        // Offload can free that member's space only up to a checkpoint.
        serving.sequencer.orderCheckpoint();
      }
      fullMemberCount = newFullMemberCount;
      serving.timeouts.update(canOrderControlEntries());
      serving.sequencer.update();
      serving.repair.update();
      if (canOrderControlEntries()) {
        serving.retentionClock.update();
        if (offloader != null && offloader.needsNewEntry()) {
          serving.sequencer.orderBarrier();
        }
      }
      publishCommit();
      feeds.values().forEach(FollowerFeed::sendCommitIndex);
    }
    setAvailability(chain.getAvailability());
  }

  /** Sends to each target and follower what it lacks. */
  public void sendEntries() {
    chain.sendEntries();
    sendToFollowers();
  }

  @Override
  public void handleTargetConnect(Target target) {
    chain.sendEntries();
  }

  @Override
  public void handleSynced(Target target, Synced synced) {
    long commitIndex = stream.log().getCommitIndex();
    chain.handleSynced(target, synced);
    if (stream.log().getCommitIndex() > commitIndex) {
      publishCommit();
    } else if (serving != null) {
      serving.repair.handleSynced(target, synced);
    }
  }

  public void handleStoreRejected(Target target, StoreRejected rejected) {
    chain.handleRejected(target, rejected);
    update();
  }

  public void addFollower(Connection connection, Follow follow) {
    if (follow.epoch() == epoch) {
      FollowerFeed feed =
          new FollowerFeed(connection, stream, follow, !feeds.containsKey(connection));
      feeds.put(connection, feed);
      sendToFollowers();
      feed.sendAvailability(availability);
    }
  }

  public void removeFollower(Connection connection) {
    feeds.remove(connection);
  }

  @Override
  public void close() {
    setAvailability(Availability.UNAVAILABLE);
    if (recovery != null) {
      recovery.cancel();
    }
    if (archiveRecovery != null) {
      archiveRecovery.cancel();
    }
    maintenance.close();
    if (serving != null) {
      serving.sequencer.close();
      serving.commands.close();
      serving.retentionClock.close();
      serving.repair.cancel();
    }
    if (offloader != null) {
      offloader.close();
    }
    chain.close();
    stream.log().setOwned(false);
  }

  private boolean canOrderControlEntries() {
    return availability == Availability.AVAILABLE
        || (canCommit() && chain.hasSpaceForControlEntries());
  }

  private String describeRefusal() {
    if (serving == null) {
      return "is taking over";
    }
    return canCommit()
        ? "has storage space in fewer than two zones (NO_SPACE)"
        : "reaches no two storage zones";
  }

  /**
   * Starts the offload after a delay, in which the takeover and the producers' backlog have the
   * loop. It does not wait for the takeover's end, which may need the space that it frees.
   */
  private void updateOffload() {
    offloadDue =
        offloadDue
            || (stream.broker().clock().hasElapsed(OFFLOAD_DELAY_NANOS, startNanos)
                && stream.broker().pacer().tryAcquire());
    if (offloadDue || !maintenance.isStreamDescribed()) {
      maintenance.update();
    }
    if (offloader == null) {
      if (!offloadDue || !maintenance.isStreamDescribed()) {
        return;
      }
      offloader = new Offloader(stream, proposer);
    }
    if (serving == null) {
      offloader.includeClosedSegments();
    }
    offloader.update(serving == null ? Long.MAX_VALUE : serving.sequencer.getObjectEndIndex());
  }

  private void handleRecovered() {
    recovery = null;
    archiveRecovery = null;
    update();
  }

  private void publishCommit() {
    sendToFollowers();
    if (serving != null) {
      serving.sequencer.handleCommit();
    }
  }

  /** Sends nothing during the takeover, in which a failed attempt can still discard entries. */
  private void sendToFollowers() {
    if (serving != null) {
      feeds.values().forEach(FollowerFeed::sendEntries);
    }
  }

  private void setAvailability(Availability newAvailability) {
    if (availability != newAvailability) {
      availability = newAvailability;
      feeds.values().forEach(feed -> feed.sendAvailability(newAvailability));
      stream.listener().handleAvailabilityChange(newAvailability);
    }
  }
}
