package io.orderbus.broker.follower;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ClientMessage.ProducerHeartbeat;
import io.orderbus.protocol.message.Command.ListBatches;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ReplicationMessage;
import io.orderbus.protocol.message.ReplicationMessage.AppendRefused;
import io.orderbus.protocol.message.ReplicationMessage.Commit;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.ReplicationMessage.InstallCheckpoint;
import io.orderbus.protocol.message.ReplicationMessage.OwnerStatus;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.protocol.message.ReplicationMessage.Unfollow;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A broker's role in an epoch that another broker owns. While the broker needs the stream, it
 * copies the owner's log and forwards appends and commands to it.
 *
 * <p>Every uncommitted entry in the log came from this epoch's owner after its takeover, so an
 * index identifies an entry, and messages that an earlier {@link Follow} caused are harmless.
 */
public final class Follower implements StreamRole {
  /** With the delay of its measurement, a slower link may hide missing entries for over 1 s. */
  static final long MAX_LINK_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final StreamContext stream;
  private final StreamLog log;
  private final PeerPool peers;
  private final BooleanSupplier isNeeded;
  private final int epoch;
  private final RelayPolicy relayPolicy;
  private final ForwardedCommands commands;
  private final LagMonitor lagMonitor = new LagMonitor();

  /** Compares the log with {@link #syncedIndex}, which can exceed the stream's commit index. */
  private final LagMonitor noticeLagMonitor = new LagMonitor();

  /** The link to the owner, while this broker follows it. */
  private @Nullable Peer owner;

  private @Nullable EnsembleWatch watch;
  private long knownCommitIndex;

  /** What the last {@link Follow} has told the owner. */
  private long watchedSegmentId = Segment.NO_SEGMENT_ID;

  /** The highest index that any one target has reported, in any segment of this epoch. */
  private long syncedIndex;

  /** Whether neither the owner nor the targets have shown recently that the log is current. */
  private boolean unconfirmed;

  private Availability availability = Availability.UNAVAILABLE;

  /** Creates a follower that replicates only while {@code isNeeded}. */
  public Follower(StreamContext stream, PeerPool peers, BooleanSupplier isNeeded) {
    this.stream = stream;
    this.log = stream.log();
    this.peers = peers;
    this.isNeeded = isNeeded;
    this.epoch = stream.getMetadata().epoch();
    this.commands = new ForwardedCommands(stream.broker().eventLoop());
    this.relayPolicy = new RelayPolicy(stream, new RelaySources(), this::sendFollow);
  }

  @Override
  public boolean append(BatchReader batch) {
    return owner != null && owner.forward(batch);
  }

  @Override
  public void handleProducerHeartbeat(long producerEpoch) {
    if (owner != null && owner.mayForward()) {
      owner.getLink().send(new ProducerHeartbeat(log.getStreamId(), producerEpoch));
    }
  }

  @Override
  public void execute(StreamCommand command, Consumer<Result> callback) {
    StreamMetadata metadata = stream.getMetadata();
    Peer peer = peers.findPeer(metadata.ownerId());
    if (peer == null) {
      callback.accept(
          Failure.createUnavailable("stream %s has no owner".formatted(metadata.name())));
    } else if (!peer.mayForward() || !peer.getLink().isWritable()) {
      callback.accept(
          Failure.createUnavailable(
              "owner %s of stream %s is unreachable"
                  .formatted(metadata.ownerId(), metadata.name())));
    } else {
      commands.forwardCommand(peer.getLink(), command, callback);
    }
  }

  @Override
  public boolean tryListBatches(ListBatches request, Consumer<Result> callback) {
    if (owner == null || !owner.getLink().isConnected()) {
      return false;
    }
    commands.forwardCommand(owner.getLink(), request, callback);
    return true;
  }

  @Override
  public void update() {
    StreamMetadata metadata = stream.getMetadata();
    // Waiting for the takeover gives the log's reader the chain that covers this epoch's commits.
    Peer peer =
        isNeeded.getAsBoolean() && metadata.isTakeoverComplete()
            ? peers.findPeer(metadata.ownerId())
            : null;
    if (peer != owner) {
      stopFollowing();
      owner = peer;
      if (peer != null) {
        peer.addFollower(log.getStreamId(), this);
        sendFollow();
      }
    }
    if (owner != null && (watch == null || watch.getSegmentId() != metadata.getOpenSegmentId())) {
      watch = new EnsembleWatch(stream, metadata.findOpenSegment().orElseThrow(), watch);
    }
    if (watch != null) {
      long nowNanos = stream.broker().eventLoop().getTimeNanos();
      // The targets' notices do not queue behind the entries.
      lagMonitor.addSample(
          Math.max(knownCommitIndex, watch.getQuorumIndex()), log.getCommitIndex(), nowNanos);
      noticeLagMonitor.addSample(syncedIndex, log.getCommitIndex(), nowNanos);
    }
    unconfirmed =
        owner != null
            && watch != null
            && owner.getLink().getMeter().getRoundTripNanos() >= MAX_LINK_DELAY_NANOS
            && (noticeLagMonitor.isLagging(log.getCommitIndex())
                || !watch.hasTimelyQuorum(MAX_LINK_DELAY_NANOS));
    if ((unconfirmed && availability != Availability.UNAVAILABLE)
        || (watch != null && (lagMonitor.hasSamples() || noticeLagMonitor.hasSamples()))) {
      requestTick();
    }
  }

  /** Returns whether this broker copies the owner's log. */
  public boolean isFollowing() {
    return owner != null;
  }

  void requestTick() {
    stream.timer().requestTick();
  }

  @Override
  public boolean isLagging() {
    return unconfirmed || lagMonitor.isLagging(log.getCommitIndex());
  }

  @Override
  public void handleSynced(Target target, long segmentId, long syncedIndex) {
    if (Segment.getEpoch(segmentId) == epoch) {
      this.syncedIndex = Math.max(this.syncedIndex, syncedIndex);
    }
    if (watch != null && segmentId == watch.getSegmentId()) {
      watch.handleSynced(target, syncedIndex);
      relayPolicy.expectIndex(syncedIndex);
      relayPolicy.handleQuorumIndex(watch.getQuorumIndex());
      commit(watch.getCommitIndex());
    }
  }

  /** Handles an entry that the owner sent to the target that relays to this broker. */
  public void handleRelayedEntry(StoreEntry relayed) {
    EnsembleWatch currentWatch = watch;
    long index = relayed.entry().getIndex();
    // A segment's header has the index of an entry that it stands for.
    if (currentWatch == null
        || availability == Availability.UNAVAILABLE
        || index == relayed.firstIndex()
        || Segment.getEpoch(relayed.segmentId()) != epoch
        || !(relayed.soleSegment() || relayed.segmentId() == currentWatch.getSegmentId())) {
      return;
    }
    appendEntry(relayed.entry());
    relayPolicy.handleRelayedIndex(
        index, Math.max(knownCommitIndex, currentWatch.getQuorumIndex()));
    currentWatch.handleRelayedEntry(relayed);
    commit(Math.max(relayed.commitIndex(), currentWatch.getCommitIndex()));
  }

  @Override
  public void handleTargetConnect(Target target) {
    if (watch != null) {
      watch.handleTargetConnect(target);
    }
  }

  @Override
  public void close() {
    commands.failCommands();
    stopFollowing();
  }

  private void stopFollowing() {
    if (owner != null) {
      owner.removeFollower(log.getStreamId());
      owner = null;
      Objects.requireNonNull(watch).close();
      watch = null;
    }
    handleDisconnect();
  }

  void sendFollow() {
    watchedSegmentId = findWatchedSegmentId();
    if (owner != null) {
      owner
          .getLink()
          .send(
              new Follow(
                  log.getStreamId(),
                  epoch,
                  log.getCommitIndex() + 1,
                  relayPolicy.isRelayed(),
                  watchedSegmentId));
    }
  }

  void handleDisconnect() {
    relayPolicy.reset();
    log.discardUncommitted();
    setAvailability(Availability.UNAVAILABLE);
  }

  void handleMessage(ReplicationMessage message) {
    // The owner repeats each commit that the targets' notices have shown.
    if (!(message instanceof Commit repeated && repeated.commitIndex() <= log.getCommitIndex())) {
      requestTick();
    }
    switch (message) {
      case Replicate replicate when replicate.epoch() == epoch -> appendEntry(replicate.entry());
      case Commit commit when commit.epoch() == epoch -> {
        relayPolicy.setOwnerDelayNanos(TimeUnit.MICROSECONDS.toNanos(commit.commitDelayMicros()));
        commit(commit.commitIndex());
        if (watchedSegmentId != findWatchedSegmentId()) {
          sendFollow();
        }
      }
      case InstallCheckpoint install when install.epoch() == epoch ->
          skipTo(install.checkpoint().verify());
      case OwnerStatus status when status.epoch() == epoch ->
          setAvailability(
              Availability.of(status.hasQuorum(), status.hasSpace(), status.waitsForSpill()));
      case AppendRefused refused -> stream.listener().handleAppendRefused(refused.producerEpoch());
      case Replicate _, Commit _, InstallCheckpoint _, OwnerStatus _ -> {} // Of an earlier epoch.

      case Follow _, Unfollow _ -> throw MalformedDataException.createUnexpected(message);
    }
  }

  /**
   * Returns the segment whose commits this follower sees no later than the owner can report them.
   */
  private long findWatchedSegmentId() {
    return relayPolicy.isRelayed() && watch != null && watch.isEveryMemberReachable()
        ? watch.getSegmentId()
        : Segment.NO_SEGMENT_ID;
  }

  /**
   * Commits the entries up to {@code commitIndex}: those in the log now, and the others in a later
   * call.
   */
  private void commit(long commitIndex) {
    knownCommitIndex = Math.max(knownCommitIndex, commitIndex);
    relayPolicy.expectIndex(knownCommitIndex);
    log.commit(Math.min(knownCommitIndex, log.getLastIndex()));
  }

  private void appendEntry(Entry entry) {
    if (entry.getIndex() == log.getLastIndex() + 1) {
      log.append(entry.verify());
    }
  }

  private void skipTo(Entry checkpoint) {
    commit(checkpoint.getIndex());
    if (checkpoint.getIndex() > log.getCommitIndex()) {
      log.installCheckpoint(checkpoint);
    }
  }

  private void setAvailability(Availability newAvailability) {
    if (availability != newAvailability) {
      if (availability == Availability.UNAVAILABLE) {
        lagMonitor.requireIndex(knownCommitIndex);
      }
      availability = newAvailability;
      stream.listener().handleAvailabilityChange(newAvailability);
    }
  }

  private final class RelaySources implements RelayPolicy.Sources {
    @Override
    public long getNetworkLatencyNanos() {
      return watch == null ? 0 : watch.findRemoteLatencyNanos();
    }

    @Override
    public boolean hasRelay() {
      return watch != null && watch.hasReachableRelay();
    }

    @Override
    public long countRelayMessages() {
      return watch == null ? 0 : watch.countRelayMessages();
    }

    @Override
    public long getLocalRelayDelayNanos() {
      return watch == null ? 0 : watch.findLocalRelayDelayNanos();
    }

    @Override
    public boolean isOwnerLoaded() {
      return owner != null
          && owner.getMonitor().getPathStatus().sentBytesPerSecond()
              >= stream.broker().tuning().forwardingBytesPerSecond();
    }

    @Override
    public boolean isOwnerSaturated() {
      return owner != null && owner.getMonitor().getPathStatus().loopSaturated();
    }
  }
}
