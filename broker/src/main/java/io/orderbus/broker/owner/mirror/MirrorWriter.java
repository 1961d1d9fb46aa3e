package io.orderbus.broker.owner.mirror;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.primary.Feed;
import io.orderbus.broker.primary.PrimaryCluster;
import io.orderbus.broker.primary.SettingsSync;
import io.orderbus.broker.primary.StandbyMonitor;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceMirrorPhase;
import io.orderbus.protocol.message.StreamChange.ConfirmHandover;
import io.orderbus.protocol.message.StreamChange.EndGeneration;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror.Phase;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.DeferredTask;
import java.time.Duration;
import java.util.Objects;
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
  private final Backoff retryBackoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));

  private @Nullable Feed feed;

  /** Once it exists, this owner appends nothing more. */
  private @Nullable MirrorRestart restart;

  private @Nullable MirrorTruncation truncation;

  /** The feed's history continues this log only up to here. */
  private long feedEndIndex;

  /** Why the log cannot continue without an operator. */
  private @Nullable ReportedProblem stopProblem;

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
    // A handover waits for the snapshots, which are copied only after their records' offload.
    offload.endObjectIfDue(
        needsSpace || (primary.findOffer().isPresent() && snapshots.hasUploads()));
    stopProblem = null;
    StreamMetadata source = primary.findStream(stream.getStreamId()).orElse(null);
    if (stream.broker().metadata().getTerm().role() == ClusterRole.PROMOTED) {
      completePromotion();
    } else if (stream.getMetadata().findPendingTruncation().isPresent()) {
      truncateLog(stream.getMetadata().findPendingTruncation().get().getEnd());
    } else if (source == null) {
      stopFeed(
          primary.hasMetadata() && primary.isFollowed()
              ? "the primary has no such stream"
              : "its metadata is unknown");
    } else if (restart != null) {
      restart.update(source);
    } else {
      followSource(source, new HistoryComparison(stream.getMetadata(), source, getNextPosition()));
    }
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
      snapshots
          .findLastingFailure()
          .ifPresent(
              cause -> sink.accept(StandbyMonitor.createLagProblem(stream.getStreamId(), cause)));
    }
  }

  private void updateMonitor() {
    monitor.setCaughtUp(this, lag.isCaughtUp() && !snapshots.hasCopies());
  }

  private LogPosition getNextPosition() {
    return new LogPosition(log.getLastIndex() + 1, log.getEndOffset());
  }

  private void followSource(StreamMetadata source, HistoryComparison history) {
    if (history.hasDiverged()) {
      stopMirror(
          "its history differs from the primary's, after an accepted loss in either cluster. It may have acknowledged records that the primary has lost.",
          "Read what you need from this cluster, and then replace it with an empty standby.");
      return;
    }
    offload.followRetention(source);
    snapshots.update(source);
    if (history.isAtOriginEnd()) {
      stopFeed("it repeats a restore or an accepted loss of the primary");
      Origin origin = history.findNextOrigin().orElseThrow();
      endGeneration(origin.skipCount(), origin.historyId());
    } else if (!canStore) {
      // Its entries would hold the credit that other streams need.
      stopFeed("this cluster cannot store its entries");
    } else if (feed != null && feed.getRequest().epoch() == source.epoch()) {
      if (lag.isWithinLimit() && getPhase() == Phase.COPYING) {
        proposer.propose(new AdvanceMirrorPhase(Phase.FOLLOWING));
      }
      if (history.findNextOrigin().isEmpty()) {
        primary.findOffer().ifPresent(offer -> confirmHandover(offer.number(), source));
      }
    } else if (history.isNextEntryExpired()) {
      handleExpiry(source);
    } else {
      startFeed(source, history);
    }
  }

  /** The feed is of an epoch that orders nothing, so the end in its status is final. */
  private void confirmHandover(long termNumber, StreamMetadata source) {
    StreamMetadata metadata = stream.getMetadata();
    if (lag.isCaughtUp()
        && snapshots.hasAllOf(source)
        && !SettingsSync.hasNewerSettings(source, metadata)
        && !metadata.hasConfirmedHandover(termNumber)) {
      proposer.propose(
          new ConfirmHandover(termNumber, source.version(), offload.selectRetention(source)));
    }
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

  private void startFeed(StreamMetadata source, HistoryComparison history) {
    if (feed != null || !source.isTakeoverComplete()) {
      stopFeed("the stream has no serving owner in the primary");
    }
    if (source.isTakeoverComplete()
        && log.getCommitIndex() == log.getLastIndex()
        && stream.timer().hasReached(retryNanos)) {
      feedEndIndex =
          history.findNextOrigin().map(origin -> origin.end().index()).orElse(Long.MAX_VALUE);
      feed = primary.startFeed(source, getNextPosition(), this).orElse(null);
    }
  }

  /** An idle stream can also fall behind the retention, but then it lacks no record. */
  private void handleExpiry(StreamMetadata source) {
    if (getPhase() == Phase.COPYING || source.getRetainedStart().offset() == log.getEndOffset()) {
      stopFeed("it restarts at the primary's first retained record");
      restart = new MirrorRestart(stream, proposer, primary);
      restart.update(source);
      return;
    }
    stopMirror(
        "its next records have expired in the primary, so it cannot continue without a gap.",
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
