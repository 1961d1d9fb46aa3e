package io.orderbus.broker.owner.mirror;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.offload.SnapshotRenewal;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.primary.Feed;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.primary.StandbyMonitor;
import io.orderbus.broker.primary.StreamComparison;
import io.orderbus.broker.primary.StreamComparison.Identity;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceMirrorPhase;
import io.orderbus.protocol.message.StreamChange.ConfirmHandover;
import io.orderbus.protocol.message.StreamChange.EndGeneration;
import io.orderbus.protocol.message.StreamChange.SetOrphaned;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror.Phase;
import io.orderbus.protocol.metadata.StreamAttribute.Orphaned;
import io.orderbus.protocol.metadata.StreamAttribute.Truncation;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.DeferredTask;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of the sequencer in a standby cluster: appends the primary's committed entries
 * unchanged, and never one of its own. So in each generation, the log is a prefix of the primary's.
 * See spec/standby.pml.
 */
public final class MirrorWriter implements Feed.Listener, StandbyMonitor.Member {
  private final StreamContext stream;
  private final StreamLog log;
  private final ChangeProposer proposer;
  private final StandbyMonitor monitor;
  private final PrimaryCluster primary;
  private final DeferredTask flushTask;
  private final MirrorLag lag;
  private final MirrorOffload offload;
  private final MirrorSnapshots snapshots;
  private final SnapshotRenewal renewal;
  private final Backoff retryBackoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));

  private @Nullable Feed feed;

  /** Once it exists, this owner appends nothing more. */
  private @Nullable MirrorRestart restart;

  private @Nullable MirrorTruncation truncation;

  /** The feed's history continues this log only up to here. */
  private long feedEndIndex;

  /** Why the log cannot continue without an operator. */
  private @Nullable ReportedProblem stopProblem;

  /** See {@link StreamComparison#findMissingStart}. */
  private Optional<String> missingStart = Optional.empty();

  private String delayCause = "";
  private boolean canStore;
  private long retryNanos;
  private long appendedBytes;
  private boolean closed;

  /**
   * Continues a log in which every entry is committed.
   *
   * @param onAppended runs at the end of each iteration that added entries
   */
  public MirrorWriter(StreamContext stream, ChangeProposer proposer, Runnable onAppended) {
    this.stream = stream;
    this.log = stream.log();
    this.proposer = proposer;
    this.monitor = stream.broker().standby();
    this.primary = monitor.getPrimary();
    this.flushTask =
        new DeferredTask(
            stream.broker().eventLoop(),
            () -> {
              if (!closed) {
                onAppended.run();
              }
            });
    this.lag = new MirrorLag(log, stream.broker().controllers().getClock());
    this.offload = new MirrorOffload(stream, proposer);
    this.snapshots = new MirrorSnapshots(stream, proposer, primary);
    this.renewal = new SnapshotRenewal(stream);
    this.retryNanos = stream.broker().eventLoop().getTimeNanos();
    monitor.addMember(stream.getStreamId(), this);
  }

  /** Returns the index of the last checkpoint, committed or not, that should end an object. */
  public long getObjectEndIndex() {
    return offload.getObjectEndIndex();
  }

  /** See {@link MirrorOffload#isCheckpointOverdue}. */
  public boolean isCheckpointOverdue() {
    return offload.isCheckpointOverdue();
  }

  /** Returns the size of the entries that were appended since the last call. */
  public long takeAppendedBytes() {
    long byteCount = appendedBytes;
    appendedBytes = 0;
    return byteCount;
  }

  /** Call it at each tick. {@code needsSpace} is whether a member of the ensemble is full. */
  public void update(Availability availability, boolean needsSpace) {
    canStore = availability == Availability.AVAILABLE;
    StreamMetadata metadata = stream.getMetadata();
    StreamComparison comparison =
        primary
            .findStream(stream.getStreamId())
            .map(source -> new StreamComparison(metadata, source))
            .orElse(null);
    // A handover waits for the snapshots and the expiries, and both need an offload first.
    offload.endObjectIfDue(
        needsSpace
            || (primary.findOffer().isPresent()
                && (snapshots.hasUploads()
                    || (comparison != null && comparison.isExpiryPending()))));
    stopProblem = null;
    if (stream.broker().metadata().getTerm().role() == ClusterRole.PROMOTED) {
      completePromotion();
    } else if (metadata.findPendingTruncation().isPresent()) {
      applyTruncation(metadata.findPendingTruncation().get());
    } else if (updateOrphanMark()) {
      stopMirror(
          "the primary has lost it from its metadata, so only this cluster has its records. No later stream of this name is copied, and a promotion is refused.",
          "Read what you need from this cluster. Then, once its upgrade is finalized, run here: orderbus stream delete STREAM");
    } else if (comparison == null) {
      stopFeed(
          primary.hasMetadata() && primary.isFollowed()
              ? "the primary has no such stream"
              : "its metadata is unknown");
    } else if (restart != null) {
      restart.update(comparison.source());
    } else {
      followSource(comparison);
    }
    renewal.updateMirror(
        comparison == null || stopProblem != null
            ? List.of()
            : comparison.source().getRetention().marks());
  }

  public void handleCommit() {
    if (feed != null) {
      feed.releaseEntries(log.getCommitIndex());
    }
    updateMonitor();
  }

  public void close() {
    closed = true;
    snapshots.cancel();
    renewal.close();
    stopFeed("");
    if (restart != null) {
      restart.cancel();
    }
    if (truncation != null) {
      truncation.cancel();
    }
    monitor.removeMember(stream.getStreamId());
  }

  @Override
  public void handleEntry(Entry entry) {
    if (!getNextPosition().isAt(entry)) {
      handleEnd(
          "the primary has sent index=%d, baseOffset=%d for %s"
              .formatted(entry.getIndex(), entry.getBaseOffset(), getNextPosition()));
    } else if (stream.broker().cache().getUncommittedBytes()
        >= stream.broker().tuning().uncommittedBytes()) {
      handleEnd("the broker has too many uncommitted entries");
    } else {
      log.append(entry);
      offload.recordEntry(entry);
      appendedBytes += entry.getLength();
      retryBackoff.reset();
      flushTask.request();
      stream.timer().requestTick();
      if (entry.getIndex() + 1 == feedEndIndex) {
        stopFeed("");
      }
    }
  }

  @Override
  public void handleStatus(LogPosition end) {
    lag.handleStatus(Objects.requireNonNull(feed), end);
    updateMonitor();
    stream.timer().requestTick();
  }

  @Override
  public void handleEnd(String cause) {
    stopFeed(cause);
    retryNanos = stream.broker().eventLoop().getTimeNanos() + retryBackoff.increaseDelay();
    stream.timer().requestTick();
  }

  @Override
  public void handlePrimaryChange() {
    stream.timer().requestTick();
  }

  @Override
  public Lag computeLag() {
    return lag.computeLag();
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (stopProblem != null) {
      sink.accept(stopProblem);
    } else if (lag.isExcessive()) {
      String cause = delayCause;
      if (feed != null) {
        cause =
            feed.findDisconnectReason()
                .orElse(retryBackoff.getDelayNanos() > 0 ? cause : "it is catching up");
      }
      sink.accept(StandbyMonitor.createLagProblem(stream.getStreamId(), cause));
    } else {
      missingStart.ifPresent(
          cause ->
              sink.accept(
                  ReportedProblem.ofStream(
                      Problem.Kind.STANDBY_LAGGING,
                      stream.getStreamId(),
                      "%s. A switchover is refused, and a promotion would lose them."
                          .formatted(cause),
                      "Wait until the primary has expired them, or replace this cluster with an empty standby.")));
      snapshots
          .findLastingFailure()
          .ifPresent(
              cause -> sink.accept(StandbyMonitor.createLagProblem(stream.getStreamId(), cause)));
    }
  }

  private void updateMonitor() {
    monitor.setCaughtUp(this, lag.isCaughtUp() && !snapshots.hasCopies() && missingStart.isEmpty());
  }

  private LogPosition getNextPosition() {
    return new LogPosition(log.getLastIndex() + 1, log.getEndOffset());
  }

  /**
   * Returns whether the primary has lost the stream. The metadata records that, since a promotion
   * must know it without the primary.
   */
  private boolean updateOrphanMark() {
    boolean isMarked = stream.getMetadata().findAttribute(Orphaned.class).isPresent();
    Identity identity = primary.compareIdentity(stream.getStreamId());
    if (isMarked && identity == Identity.IN_BOTH) {
      // Either this broker's copy is stale, or the primary has started on yet another backup.
      stream.timer().requestTick();
      if (primary.isAnswering()) {
        proposer.propose(new SetOrphaned(false));
      }
    } else if (!isMarked && identity == Identity.MISSING_IN_PEER) {
      if (stream.broker().metadata().getFeatureLevel() >= Mirror.COMPARISON_FEATURE_LEVEL) {
        proposer.propose(new SetOrphaned(true));
      } else {
        stream.timer().requestTick();
      }
    }
    return isMarked || identity == Identity.MISSING_IN_PEER;
  }

  private void followSource(StreamComparison comparison) {
    StreamMetadata source = comparison.source();
    LogPosition next = getNextPosition();
    if (comparison.hasDiverged(next)) {
      stopMirror(
          "its history differs from the primary's from offset %d on, after an accepted loss in either cluster. It may have acknowledged records that the primary has lost."
              .formatted(comparison.getDivergenceOffset()),
          "Read what you need from this cluster, and then replace it with an empty standby.");
      return;
    }
    offload.followRetention(
        source, comparison.isExpiryPending() && snapshots.confirmCommitMarkers());
    snapshots.update(source);
    if (missingStart.isPresent() || comparison.findMissingStart().isPresent()) {
      missingStart = comparison.findMissingStart();
      updateMonitor();
    }
    if (comparison.isAtOriginEnd(next)) {
      stopFeed("it repeats a restore or an accepted loss of the primary");
      Origin origin = comparison.findNextOrigin().orElseThrow();
      endGeneration(origin.skipCount(), origin.historyId());
    } else if (!canStore) {
      // Its entries would hold the credit that other streams need.
      stopFeed("this cluster cannot store its entries");
    } else if (feed != null && feed.getRequest().epoch() == source.epoch()) {
      if (lag.isWithinLimit() && getPhase() == Phase.COPYING) {
        proposer.propose(new AdvanceMirrorPhase(Phase.FOLLOWING));
      }
      primary.findOffer().ifPresent(offer -> confirmHandover(offer.number(), comparison));
    } else if (comparison.isExpiredInSource(next)) {
      handleExpiry(comparison);
    } else {
      startFeed(source, comparison);
    }
  }

  /** The feed is of an epoch that orders nothing, so the end in its status is final. */
  private void confirmHandover(long termNumber, StreamComparison comparison) {
    StreamMetadata source = comparison.source();
    boolean isReadable =
        !stream.broker().unreadableHistory().getStreamIds().contains(stream.getStreamId());
    if (!isReadable) {
      stream.timer().requestTick();
    }
    if (comparison.findHandoverObstacle(lag.isCaughtUp(), isReadable).isEmpty()
        && !comparison.mirror().hasConfirmedHandover(termNumber)) {
      proposer.propose(
          new ConfirmHandover(termNumber, source.version(), offload.selectRetention(source)));
    }
  }

  /** Once the common history has expired in both clusters, no entry before the cut is needed. */
  private void applyTruncation(Truncation order) {
    StreamMetadata metadata = stream.getMetadata();
    Origin promotion =
        order.origins().get(Origin.countCommon(metadata.getOrigins(), order.origins()));
    if (!StreamComparison.hasExpiredUpTo(metadata, promotion.end())) {
      truncateLog(order.getEnd());
      return;
    }
    if (restart == null) {
      restart = new MirrorRestart(stream, proposer, primary);
    }
    primary.findPeerStream(stream.getStreamId()).ifPresent(restart::update);
  }

  private void truncateLog(LogPosition end) {
    if (truncation == null && end.index() <= log.getCommitIndex() + 1) {
      truncation = new MirrorTruncation(stream, proposer, end);
    }
    if (truncation != null) {
      truncation.update();
    }
  }

  private void completePromotion() {
    snapshots.cancel();
    stopFeed("the cluster was promoted");
    if (restart != null) {
      restart.cancel();
    }
    endGeneration(/* skipCount= */ 1, /* historyId= */ 0);
  }

  private void endGeneration(int skipCount, long historyId) {
    if (log.getCommitIndex() == log.getLastIndex()) {
      proposer.propose(new EndGeneration(getNextPosition(), skipCount, historyId));
    }
  }

  private void startFeed(StreamMetadata source, StreamComparison comparison) {
    if (feed != null || !source.isTakeoverComplete()) {
      stopFeed("the stream has no serving owner in the primary");
    }
    if (source.isTakeoverComplete()
        && log.getCommitIndex() == log.getLastIndex()
        && stream.timer().hasReached(retryNanos)) {
      feedEndIndex =
          comparison.findNextOrigin().map(origin -> origin.end().index()).orElse(Long.MAX_VALUE);
      feed = primary.startFeed(source, getNextPosition(), this).orElse(null);
    }
  }

  /**
   * An idle stream can also fall behind the retention, but then it lacks no record. Its snapshot
   * can still hold earlier ones, and the successor can be copied only after the restart.
   */
  private void handleExpiry(StreamComparison comparison) {
    StreamMetadata source = comparison.source();
    boolean lacksRecords = source.getRetainedStart().offset() != log.getEndOffset();
    Optional<Snapshot> snapshot = comparison.findSnapshotAwaitingSuccessor();
    if (getPhase() == Phase.COPYING || (!lacksRecords && snapshot.isEmpty())) {
      stopFeed("it restarts at the primary's first retained record");
      restart = new MirrorRestart(stream, proposer, primary);
      restart.update(source);
      return;
    }
    stopMirror(
        lacksRecords
            ? "its next records have expired in the primary, so it cannot continue without a gap."
            : "its next entries have expired in the primary. To continue, it must give up the snapshot of %s before it has the next one."
                .formatted(snapshot.orElseThrow().getProducerName()),
        "To give up its records, which have all expired in the primary, and copy the retained ones, run: orderbus stream skip-expired STREAM");
    if (getPhase() == Phase.FOLLOWING) {
      proposer.propose(new AdvanceMirrorPhase(Phase.EXPIRED));
    }
  }

  private Phase getPhase() {
    return stream.getMetadata().findAttribute(Mirror.class).orElseThrow().phase();
  }

  private void stopMirror(String description, String action) {
    stopFeed("");
    stopProblem =
        ReportedProblem.ofStream(
            Problem.Kind.STANDBY_STOPPED, stream.getStreamId(), description, action);
  }

  private void stopFeed(String cause) {
    delayCause = cause;
    if (feed != null) {
      lag.handleFeedEnd();
      monitor.setCaughtUp(this, false);
      feed.close();
      feed = null;
    }
  }
}
