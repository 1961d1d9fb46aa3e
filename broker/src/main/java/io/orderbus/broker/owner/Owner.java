package io.orderbus.broker.owner;

import io.orderbus.broker.owner.command.CommandExecutor;
import io.orderbus.broker.owner.command.MirrorCommands;
import io.orderbus.broker.owner.mirror.MirrorWriter;
import io.orderbus.broker.owner.offload.BucketRecorder;
import io.orderbus.broker.owner.offload.RetentionClock;
import io.orderbus.broker.owner.offload.StreamArchiver;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.owner.ordering.SessionTimeouts;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.owner.repair.ChainRepair;
import io.orderbus.broker.owner.replication.ChainWriter;
import io.orderbus.broker.owner.replication.FollowerFeed;
import io.orderbus.broker.owner.takeover.ArchiveRecovery;
import io.orderbus.broker.owner.takeover.LogRecovery;
import io.orderbus.broker.owner.takeover.TailRecovery;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.OffloadPacer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.message.Command.RenewSession;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ReplicationMessage.Follow;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Connection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The owner of a stream for one epoch. It recovers the tail, commits a segment of its own to the
 * chain, and then serves until the metadata shows a newer epoch.
 */
public final class Owner implements StreamRole {
  /** The states in order. A new stream skips the first, and any state can lead to the last. */
  private sealed interface State {}

  /** Fences the earlier owners, and reads what they can have committed. */
  private record Recovering(LogRecovery recovery) implements State {}

  /** Writes the recovered tail to a new segment, until the metadata shows that segment. */
  private record OpeningSegment() implements State {}

  /** Orders entries. Only now can clients and followers see the log's uncommitted entries. */
  private record Serving(
      Sequencer sequencer,
      CommandExecutor commands,
      SessionTimeouts timeouts,
      ChainRepair repair,
      RetentionClock retentionClock)
      implements State {}

  /** Replaces {@link Serving} in a standby cluster. The entries come from the primary. */
  private record Mirroring(MirrorWriter writer, MirrorCommands commands, ChainRepair repair)
      implements State {}

  /** The metadata shows a newer epoch, or the end of the stream. */
  private record Closed() implements State {}

  private final StreamContext stream;
  private final int epoch;
  private final ChangeProposer proposer;
  private final BucketRecorder bucketRecorder;
  private final ChainWriter chain;
  private final OffloadPacer.Request permitRequest;
  private final StreamArchiver archiver;
  private final InboundMonitor inboundMonitor;
  private final Map<Connection, FollowerFeed> feeds = new LinkedHashMap<>();
  private final WatermarkLimit watermarkLimit = new WatermarkLimit();

  private State state;
  private Availability availability = Availability.UNAVAILABLE;
  private long fullMemberCount;
  private boolean spaceExhausted;

  /** The segment that all followers watch, if they watch the same. */
  private long watchedSegmentId = Segment.NO_SEGMENT_ID;

  /** Prepares the takeover of the metadata's epoch, which starts at the first {@link #update}. */
  public Owner(StreamContext stream) {
    this.stream = stream;
    stream.log().setOwned(true);
    stream.broker().scheduler().chargeBytes(BackgroundScheduler.OPERATION_BYTES);
    this.epoch = stream.getMetadata().epoch();
    this.proposer = new ChangeProposer(stream);
    this.bucketRecorder = new BucketRecorder(stream, proposer);
    this.chain = new ChainWriter(stream, proposer);
    this.inboundMonitor = new InboundMonitor(stream.broker());
    // One permit covers the start of offload and the first object.
    this.permitRequest = stream.broker().offloadPacer().createRequest(stream.timer());
    this.archiver = new StreamArchiver(stream, proposer, permitRequest);
    this.state = createRecovery().<State>map(Recovering::new).orElseGet(OpeningSegment::new);
  }

  public int getStreamId() {
    return stream.getStreamId();
  }

  /** Returns the targets whose copy of the open segment the running takeover cannot trust. */
  public List<String> getDamagedTargetIds() {
    return state instanceof Recovering(LogRecovery recovery)
        ? recovery.getDamagedTargetIds()
        : List.of();
  }

  /** See {@link LogRecovery#isBlockedByReadErrors}. */
  public boolean isBlockedByReadErrors() {
    return state instanceof Recovering(LogRecovery recovery) && recovery.isBlockedByReadErrors();
  }

  /** Reports the stream's problems. A new one must cause a tick. */
  public void reportProblems(Consumer<ReportedProblem> sink) {
    reportUnreadableTargets(sink);
    chain.reportLackOfSpace(sink);
    if (state instanceof Serving serving) {
      serving.repair.reportProblems(sink);
    } else if (state instanceof Mirroring mirroring) {
      mirroring.repair.reportProblems(sink);
    }
  }

  /** Reports the running targets that the takeover waits for, which the metadata cannot show. */
  private void reportUnreadableTargets(Consumer<ReportedProblem> sink) {
    if (state instanceof Recovering(LogRecovery recovery)
        && !recovery.getUnreadableTargetIds().isEmpty()) {
      sink.accept(
          ReportedProblem.ofStream(
              Problem.Kind.STREAM_WAITS_FOR_TARGETS,
              getStreamId(),
              "the takeover waits for %s, which cannot read a block that may have the last acknowledged records."
                  .formatted(String.join(", ", recovery.getUnreadableTargetIds())),
              "Check the volumes of each. If the reads cannot recover, stop the target and run: orderbus node declare-lost TARGET"));
    }
  }

  /** Returns the size of the entries that were ordered since the last call. */
  public long takeOrderedBytes() {
    if (state instanceof Mirroring mirroring) {
      return mirroring.writer.takeAppendedBytes();
    }
    return state instanceof Serving serving ? serving.sequencer.takeOrderedBytes() : 0;
  }

  public boolean canCommit() {
    return availability != Availability.UNAVAILABLE;
  }

  /** Returns whether all that is not offloaded waits for its turn among the quiet streams. */
  public boolean isOffloadDeferred() {
    return archiver.isWaitingForPermit()
        || (state instanceof Serving serving
            && permitRequest.isWaiting()
            && serving.sequencer.getObjectEndIndex() <= stream.getMetadata().offloadedIndex());
  }

  public boolean lacksSpace() {
    return availability == Availability.NO_SPACE;
  }

  @Override
  public boolean append(BatchReader batch) {
    return state instanceof Serving serving
        && availability == Availability.AVAILABLE
        && serving.sequencer.append(batch);
  }

  @Override
  public void handleProducerHeartbeat(long producerEpoch) {
    if (state instanceof Serving serving) {
      serving.timeouts.handleHeartbeat(producerEpoch);
    }
  }

  @Override
  public void execute(StreamCommand command, Consumer<Result> callback) {
    if (state instanceof Serving serving && command instanceof RenewSession renewal) {
      serving.timeouts.handleRenewal(renewal);
      // A successor would have fenced the quorum, and the targets report that at once.
      callback.accept(
          hasResponsiveQuorum()
              ? new Result.Done()
              : Failure.createUnavailable("the owner reaches no two storage zones"));
    } else if (state instanceof Serving serving && canOrderControlEntries()) {
      if (command instanceof GetEndOffset(_, boolean isForWatermark)
          && isForWatermark
          && availability != Availability.AVAILABLE
          && !watermarkLimit.tryAddEntry(stream.broker().clock().getTimeNanos())) {
        callback.accept(serving.commands.getCommittedEnd());
        return;
      }
      serving.commands.execute(command, callback);
    } else if (state instanceof Mirroring mirroring) {
      mirroring.commands.execute(command, callback);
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
    switch (state) {
      case Recovering(LogRecovery recovery) -> recovery.update();
      case OpeningSegment _ -> {
        archiver.offloadClosedSegments(chain.hasLackedSpace());
        chain.update();
        if (chain.isTakeoverComplete() && stream.getMetadata().isMirror()) {
          updateMirroring(startMirroring());
        } else if (chain.isTakeoverComplete()) {
          updateServing(startServing());
        }
      }
      case Serving serving -> {
        archiver.offloadEntries(serving.sequencer.getObjectEndIndex());
        chain.update();
        updateServing(serving);
      }
      case Mirroring mirroring -> {
        archiver.offloadEntries(mirroring.writer.getObjectEndIndex());
        chain.update();
        updateMirroring(mirroring);
      }
      case Closed _ -> {}
    }
    if (availability != Availability.AVAILABLE) {
      stream.timer().requestTick();
    }
  }

  /** Returns whether the stream needs {@link #advanceSessionTimers}. */
  public boolean hasSessionTimers() {
    return state instanceof Serving serving && serving.timeouts.getSessionCount() > 0;
  }

  /** Call it once for each {@link SessionTimeouts#TICK_NANOS}. */
  public void advanceSessionTimers() {
    if (state instanceof Serving serving && serving.timeouts.getSessionCount() > 0) {
      int sessionCount = serving.timeouts.getSessionCount();
      serving.timeouts.handleTick(
          inboundMonitor.checkFailoverExpected(feeds.keySet()) || !hasResponsiveQuorum());
      if (serving.timeouts.getSessionCount() != sessionCount) {
        stream.timer().requestTick();
      }
    }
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
  public void handleSynced(Target target, long segmentId, long syncedIndex) {
    long commitIndex = stream.log().getCommitIndex();
    chain.handleSynced(target, segmentId, syncedIndex);
    if (stream.log().getCommitIndex() > commitIndex) {
      publishCommit();
    } else if (state instanceof Serving serving) {
      serving.repair.handleSynced(target, segmentId, syncedIndex);
    } else if (state instanceof Mirroring mirroring) {
      mirroring.repair.handleSynced(target, segmentId, syncedIndex);
    }
  }

  public void handleForwardingStatus(Target target, ForwardingStatus status) {
    chain.handleForwardingStatus(target, status);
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
      updateWatchedSegment();
      sendToFollowers();
      feed.sendAvailability(availability);
    }
  }

  public void removeFollower(Connection connection) {
    feeds.remove(connection);
    updateWatchedSegment();
  }

  @Override
  public void close() {
    setAvailability(Availability.UNAVAILABLE);
    switch (state) {
      case Recovering(LogRecovery recovery) -> recovery.cancel();
      case OpeningSegment _ -> {}
      case Serving serving -> {
        serving.sequencer.close();
        serving.commands.close();
        serving.retentionClock.close();
        serving.repair.cancel();
      }
      case Mirroring mirroring -> {
        mirroring.writer.close();
        mirroring.commands.close();
        mirroring.repair.cancel();
      }
      case Closed _ -> throw createViolation("a close");
    }
    state = new Closed();
    archiver.close();
    chain.close();
    stream.log().setOwned(false);
  }

  private boolean hasResponsiveQuorum() {
    return canCommit() && chain.hasResponsiveQuorum(SessionTimeouts.MAX_LINK_SILENCE_NANOS);
  }

  private boolean canOrderControlEntries() {
    return availability == Availability.AVAILABLE
        || (canCommit() && chain.hasSpaceForControlEntries());
  }

  private String describeRefusal() {
    if (!(state instanceof Serving)) {
      return "is taking over";
    }
    return canCommit()
        ? "has storage space in fewer than two zones (NO_SPACE)"
        : "reaches no two storage zones";
  }

  /** Returns nothing if the log is complete, as that of a new stream is. */
  private Optional<LogRecovery> createRecovery() {
    if (ArchiveRecovery.isNeeded(stream)) {
      return Optional.of(new ArchiveRecovery(stream, proposer, this::handleRecovered));
    }
    return stream
        .getMetadata()
        .findOpenSegment()
        .map(segment -> new TailRecovery(stream, segment, this::handleRecovered));
  }

  private void handleRecovered() {
    if (!(state instanceof Recovering(LogRecovery recovery))) {
      throw createViolation("the end of a recovery");
    }
    chain.setReplicatedIndex(recovery.getReplicatedIndex());
    state = new OpeningSegment();
    update();
  }

  private Serving startServing() {
    if (Segment.getEpoch(stream.getMetadata().getOpenSegmentId()) != epoch) {
      throw createViolation("the end of a takeover");
    }
    Sequencer sequencer = new Sequencer(stream, this::sendEntries);
    SessionTimeouts timeouts = new SessionTimeouts(sequencer, stream.log());
    Serving serving =
        new Serving(
            sequencer,
            new CommandExecutor(stream, sequencer, timeouts),
            timeouts,
            new ChainRepair(stream, proposer),
            new RetentionClock(stream, proposer, sequencer));
    state = serving;
    return serving;
  }

  private Mirroring startMirroring() {
    Mirroring mirroring =
        new Mirroring(
            new MirrorWriter(stream, proposer, this::sendEntries),
            new MirrorCommands(stream),
            new ChainRepair(stream, proposer));
    state = mirroring;
    return mirroring;
  }

  private void updateMirroring(Mirroring mirroring) {
    mirroring.writer.update(
        chain.getAvailability(), /* needsSpace= */ chain.countFullMembers() > 0);
    archiver.copyDeferredEntries(mirroring.writer.isCheckpointOverdue());
    mirroring.repair.update();
    updateFollowers();
  }

  private void updateServing(Serving serving) {
    long newFullMemberCount = chain.countFullMembers();
    if (newFullMemberCount > fullMemberCount) {
      // Offload can free that member's space only up to a checkpoint.
      serving.sequencer.orderCheckpoint();
    }
    fullMemberCount = newFullMemberCount;
    if (availability == Availability.AVAILABLE) {
      // A takeover whose tail exceeds a member's free space needs offload to free the rest.
      serving.sequencer.limitBytesSinceCheckpoint(chain.getMinFreeBytes());
      stream.getMetadata().getSnapshots().uploads().forEach(serving.sequencer::orderCheckpointFor);
    }
    chain.reserveSessions(serving.timeouts.getSessionCount());
    orderCheckpointIfDue(serving.sequencer);
    archiver.copyDeferredEntries(/* isDeferredByPrimary= */ false);
    serving.repair.update();
    if (canOrderControlEntries()) {
      serving.retentionClock.update();
      if (archiver.needsNewEntry()) {
        serving.sequencer.orderBarrier();
      }
    }
    updateFollowers();
  }

  private void updateFollowers() {
    publishCommit();
    feeds.values().forEach(FollowerFeed::handleTick);
    setAvailability(
        stream.broker().standby().getTerms().isSuperseded()
            ? Availability.UNAVAILABLE
            : chain.getAvailability());
  }

  /** The targets' reserve covers one checkpoint, but not one after the end of each session. */
  private void orderCheckpointIfDue(Sequencer sequencer) {
    boolean wasExhausted = spaceExhausted;
    if (chain.getAvailability() != Availability.UNAVAILABLE) {
      spaceExhausted = !chain.hasSpaceForControlEntries();
    }
    if (!spaceExhausted) {
      sequencer.update(permitRequest);
    } else if (!wasExhausted) {
      sequencer.orderCheckpoint();
    }
  }

  private InvariantViolationError createViolation(String event) {
    return new InvariantViolationError(
        "%s is invalid with state=%s, epoch=%d, commitIndex=%d, lastIndex=%d: %s"
            .formatted(
                event,
                state.getClass().getSimpleName(),
                epoch,
                stream.log().getCommitIndex(),
                stream.log().getLastIndex(),
                stream.getMetadata()));
  }

  private void publishCommit() {
    sendToFollowers();
    if (state instanceof Serving serving) {
      serving.sequencer.handleCommit();
    } else if (state instanceof Mirroring mirroring) {
      mirroring.writer.handleCommit();
      mirroring.commands.handleCommit();
    }
  }

  private void updateWatchedSegment() {
    watchedSegmentId =
        feeds.values().stream()
            .mapToLong(FollowerFeed::getWatchedSegmentId)
            .reduce((left, right) -> left == right ? left : Segment.NO_SEGMENT_ID)
            .orElse(Segment.NO_SEGMENT_ID);
  }

  /**
   * Sends nothing during the takeover, in which a failed attempt can still discard entries.
   * Followers that watch the sole segment get its entries and commits from the targets.
   */
  private void sendToFollowers() {
    if ((state instanceof Serving || state instanceof Mirroring)
        && !chain.isSoleSegment(watchedSegmentId)) {
      feeds.values().forEach(FollowerFeed::sendEntries);
    }
  }

  private void setAvailability(Availability newAvailability) {
    if (availability != newAvailability) {
      availability = newAvailability;
      watermarkLimit.startOutage(stream.broker().clock().getTimeNanos());
      stream.timer().requestTick();
      if (state instanceof Serving serving) {
        serving.sequencer.dropQueuedBatches();
      }
      feeds.values().forEach(feed -> feed.sendAvailability(newAvailability));
      stream.listener().handleAvailabilityChange(newAvailability);
    }
  }
}
