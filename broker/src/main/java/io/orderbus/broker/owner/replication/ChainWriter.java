package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.TickClock;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.message.StreamChange.PrepareRoll;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the log to the chain's open segment, decides which entries are committed, and rolls to a
 * new segment when the preferred ensemble changes. The second half of a takeover is a roll without
 * a current segment.
 *
 * <p>Once a new segment is proposed, the next owner may fence either it or the current one. So from
 * then on, every committed entry must be on two members of each.
 */
public final class ChainWriter {
  /** The phases of a roll, in order. It can be abandoned in all but the last. */
  private enum Phase {
    /** The current segment alone commits, so a bad choice of ensemble causes no stall. */
    COPYING,
    /**
     * The same, until the controllers commit a change of the stream. Without them, a proposal would
     * make every commit depend on the new segment for the whole outage.
     */
    PREPARING,
    /** An entry commits when both segments have it, so that the new one can catch up. */
    JOINT,
    /** The same, until the metadata shows the new segment. */
    PROPOSED
  }

  private static final Logger LOG = LoggerFactory.getLogger(ChainWriter.class);

  private final StreamContext stream;
  private final StreamLog log;
  private final ChangeProposer proposer;
  private final TickClock clock;

  private final ReplacedDisks replacedDisks = new ReplacedDisks();
  private final BackgroundScheduler.Task rollTask = this::startRollIfDue;

  /** Grows while members lack space, since each rejected roll uses the space of the others. */
  private final Backoff rollBackoff = new Backoff(Duration.ofMillis(50), Duration.ofMillis(800));

  private @Nullable SegmentWriter current;
  private @Nullable SegmentWriter next;
  private Phase phase = Phase.COPYING;

  /**
   * The log's last index when the roll started. Safety requires the new segment to reach it before
   * it is proposed: an earlier owner or a follower may have acknowledged entries above this one's
   * commit index.
   */
  private long copyEndIndex;

  /** The stream's metadata version when the roll finished copying. */
  private long copiedStreamVersion;

  private long rollStartNanos;
  private boolean rollLackedSpace;
  private int consecutiveRollCount;

  /** Exists only in a takeover, and never together with {@code next}. */
  private @Nullable PartialRoll partialRoll;

  private int partialRollCount;
  private boolean hadSessions;
  private long replicatedIndex = Long.MAX_VALUE;

  /** Whether the last roll was paced, so that only a lack of capacity explains its failure. */
  private boolean rollWasPaced;

  /**
   * Whether a target knows a newer epoch. A roll would then only resend the tail to be rejected.
   */
  private boolean deposed;

  public ChainWriter(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.log = stream.log();
    this.proposer = proposer;
    this.clock = stream.broker().clock();

    this.rollStartNanos = clock.getTimeNanos() - rollBackoff.computeDelayNanos(0);
  }

  /** Returns whether the chain has a segment of this owner. */
  public boolean isTakeoverComplete() {
    return current != null;
  }

  /** Returns whether the owner writes to {@code segmentId}, and to no other segment. */
  public boolean isSoleSegment(long segmentId) {
    return next == null && current != null && current.getSegmentId() == segmentId;
  }

  /** Records that no entry of the recovered tail after {@code index} has two copies. */
  public void setReplicatedIndex(long index) {
    replicatedIndex = index;
  }

  public Availability getAvailability() {
    if (current == null) {
      return Availability.UNAVAILABLE;
    }
    SegmentWriter newest = getNewestCommittingSegment(current);
    return Availability.of(
        current.hasQuorum() && newest.hasQuorum(),
        newest.hasSpace(SpaceLevel.SPILLING),
        /* waitsForSpill= */ !newest.hasSpace(SpaceLevel.AVAILABLE));
  }

  /** Returns whether two working members have sent something within {@code maxSilenceNanos}. */
  public boolean hasResponsiveQuorum(long maxSilenceNanos) {
    return current != null && current.hasResponsiveQuorum(maxSilenceNanos);
  }

  /** Returns whether a control entry can commit without the targets' recovery reserve. */
  public boolean hasSpaceForControlEntries() {
    return current != null && getNewestCommittingSegment(current).hasSpace(SpaceLevel.LOW);
  }

  /** Returns whether a member has lacked the space for the last or the running roll. */
  public boolean hasLackedSpace() {
    return rollLackedSpace
        || rollWasPaced
        || partialRollCount > 0
        || stream.broker().targets().getFullTargetCount() > 0;
  }

  /** Returns how many members of the current segment have no space for new records. */
  public long countFullMembers() {
    return current == null ? 0 : current.countFullMembers();
  }

  /** Returns the least free space among the working members that are not full yet. */
  public long getMinFreeBytes() {
    return current == null ? Long.MAX_VALUE : current.getMinFreeBytes();
  }

  /** Makes the members keep space for the ends of {@code sessionCount} sessions. */
  public void reserveSessions(int sessionCount) {
    if (current != null) {
      hadSessions |= sessionCount > 0;
      // A count of 0 is needed only to replace an earlier one, which may be an earlier owner's.
      if (hadSessions || stream.getMetadata().epoch() > 1) {
        current.reserveSessions(sessionCount);
      }
    }
  }

  /** Sends the log's new entries to the targets. */
  public void sendEntries() {
    if (current != null) {
      current.sendEntries(/* soleSegment= */ next == null);
    }
    if (next != null) {
      next.sendEntries(/* soleSegment= */ false);
    } else if (partialRoll != null) {
      partialRoll.getWriter().sendEntries(/* soleSegment= */ false);
    }
  }

  public void handleSynced(Target target, long segmentId, long syncedIndex) {
    SegmentWriter writer = findWriter(segmentId);
    MemberWriter member = writer == null ? null : writer.findMember(target);
    if (writer != null && member != null) {
      writer.handleSynced(member, syncedIndex);
      advanceCommitIndex();
      if (next != null && phase == Phase.COPYING) {
        next.sendEntries(/* soleSegment= */ false);
      } else if (partialRoll != null) {
        sendEntries();
      }
    }
  }

  public void handleForwardingStatus(Target target, ForwardingStatus status) {
    SegmentWriter writer = findWriter(status.segmentId());
    if (writer != null) {
      writer.handleForwardingStatus(target, status);
    }
  }

  public void handleRejected(Target target, StoreRejected rejected) {
    SegmentWriter writer = findWriter(rejected.segmentId());
    MemberWriter member = writer == null ? null : writer.findMember(target);
    if (member != null) {
      member.handleRejected(rejected.reason());
      // During a roll, this owner's next segment can also be what fences the current one.
      boolean isNewestSegment = next == null || next.getSegmentId() == rejected.segmentId();
      rollLackedSpace |=
          next != null && isNewestSegment && rejected.reason() == RejectReason.NO_SPACE;
      deposed |= isNewestSegment && rejected.reason() == RejectReason.FENCED;
    }
  }

  /** Completes, repeats, abandons or starts a roll, as the metadata and target health require. */
  public void update() {
    if (current != null) {
      current.checkProgress();
    }
    if (next != null) {
      next.checkProgress();
      stream.timer().requestTick();
    }
    if (next != null && phase == Phase.PROPOSED) {
      if (stream.getMetadata().getOpenSegmentId() == next.getSegmentId()) {
        completeRoll(next);
      } else {
        propose(next);
        return;
      }
    }
    List<Member> ensemble = getPreferredEnsemble();
    if (partialRoll != null && partialRoll.update(ensemble)) {
      if (stream.getMetadata().getOpenSegmentId() == partialRoll.getWriter().getSegmentId()) {
        consecutiveRollCount = 0;
        partialRollCount = 0;
      }
      closePartialRoll();
    }
    if (next != null && shouldAbandonRoll(next, ensemble)) {
      // A member that the tail fills can leave the preferred ensemble before it rejects an entry.
      rollLackedSpace |= current == null && next.countFullMembers() > 0;
      if (rollLackedSpace) {
        next.discardEntries();
      }
      if (isPartialRollDue()) {
        // Its size depends on the space that the members report after the discard.
        rollStartNanos = clock.getTimeNanos();
      }
      next.close();
      next = null;
      advanceCommitIndex();
    } else if (next != null && phase == Phase.PREPARING) {
      advanceCommitIndex();
    }
    if (isRollDue(ensemble)) {
      if (isRollUrgent()) {
        startRoll(ensemble);
      } else {
        stream.broker().scheduler().submitTask(WorkClass.ROLL, rollTask);
      }
    }
  }

  public void close() {

    stream.broker().scheduler().cancelTask(WorkClass.ROLL, rollTask);
    Stream.of(current, next).filter(Objects::nonNull).forEach(SegmentWriter::close);
    closePartialRoll();
  }

  /** Each failed attempt is discarded at once, so the targets rarely report themselves as full. */
  public void reportLackOfSpace(Consumer<ReportedProblem> sink) {
    if (current == null && consecutiveRollCount > 1) {
      sink.accept(
          ReportedProblem.ofStream(
              Problem.Kind.TARGET_FULL,
              stream.getStreamId(),
              "the takeover lacks the space on two targets for the uncommitted entries.",
              "Check the object store, the free space of spill_directory, and spill_limit."));
    }
  }

  private void closePartialRoll() {
    if (partialRoll != null) {
      partialRoll.getWriter().close();
      partialRoll = null;
    }
  }

  /**
   * A stream that cannot commit keeps a roll that two preferred members can complete. A full third
   * member would reject every new attempt before they sync it, and each one uses up their space.
   */
  private boolean shouldAbandonRoll(SegmentWriter writer, List<Member> ensemble) {
    boolean canCommit = current != null && current.hasQuorum();
    return canCommit ? !writer.isHealthyOn(ensemble) : !writer.hasQuorumOn(ensemble);
  }

  private List<Member> getPreferredEnsemble() {
    return replacedDisks.restrictEnsemble(
        stream.broker().targets().getPreferredEnsemble(), stream.getMetadata().chain());
  }

  private boolean isRollDue(List<Member> ensemble) {
    return next == null
        && partialRoll == null
        && !deposed
        && !ensemble.isEmpty()
        && (current == null
            || proposer.isRetired(current.getSegmentId())
            || !current.isHealthyOn(ensemble))
        && stream
            .timer()
            .hasElapsed(
                rollBackoff.computeDelayNanos(rollLackedSpace ? consecutiveRollCount : 0),
                rollStartNanos);
  }

  private long startRollIfDue() {
    List<Member> ensemble = getPreferredEnsemble();
    if (!isRollDue(ensemble)) {
      return 0;
    }
    startRoll(ensemble);
    return BackgroundScheduler.OPERATION_BYTES;
  }

  private boolean isPartialRollDue() {
    return current == null && rollLackedSpace && rollWasPaced;
  }

  private boolean isRollUrgent() {
    return current == null || !current.hasQuorum();
  }

  private SegmentWriter getNewestCommittingSegment(SegmentWriter currentWriter) {
    return next != null && needsBothSegments() ? next : currentWriter;
  }

  private boolean needsBothSegments() {
    return phase == Phase.JOINT || phase == Phase.PROPOSED;
  }

  private void startRoll(List<Member> ensemble) {
    stream.timer().requestTick();
    if (isPartialRollDue()) {
      partialRoll =
          PartialRoll.startIfUseful(stream, proposer, ensemble, replicatedIndex, partialRollCount);
      if (partialRoll != null) {
        partialRollCount++;
        rollWasPaced = false;
        return;
      }
    }
    rollWasPaced = rollLackedSpace;
    consecutiveRollCount = rollLackedSpace ? consecutiveRollCount + 1 : 1;
    next = new SegmentWriter(stream, proposer.allocateSegmentId(), ensemble, this::sendEntries);
    if (rollLackedSpace) {
      // A target's queue must fit in its free WAL files, although spill may have more space.
      next.paceEntries(log.getLastIndex());
    }
    phase = Phase.COPYING;
    rollLackedSpace = false;
    copyEndIndex = log.getLastIndex();
    rollStartNanos = clock.getTimeNanos();
    next.sendEntries(/* soleSegment= */ false);
  }

  private void advanceCommitIndex() {
    long quorumIndex = current == null ? log.getCommitIndex() : current.getQuorumIndex();
    if (next != null) {
      long nextQuorumIndex = next.getQuorumIndex();
      if (phase == Phase.COPYING && nextQuorumIndex >= copyEndIndex) {
        phase = current == null ? Phase.JOINT : Phase.PREPARING;
        copiedStreamVersion = stream.getMetadata().version();
      }
      if (phase == Phase.PREPARING) {
        if (stream.getMetadata().version() > copiedStreamVersion) {
          phase = Phase.JOINT;
        } else {
          proposer.propose(new PrepareRoll(copiedStreamVersion));
        }
      }
      if (phase == Phase.JOINT && nextQuorumIndex >= log.getCommitIndex()) {
        phase = Phase.PROPOSED;
        propose(next);
      }
      if (needsBothSegments()) {
        quorumIndex = Math.min(quorumIndex, nextQuorumIndex);
      }
    }
    log.commit(quorumIndex);
  }

  private void propose(SegmentWriter writer) {
    checkHoldsAcknowledgedEntries(writer);
    proposer.propose(new OpenSegment(stream.getMetadata().getOpenSegmentId(), writer.getSegment()));
  }

  /** A takeover fences only the open segment, so it would lose what a quorum of that lacks. */
  private void checkHoldsAcknowledgedEntries(SegmentWriter writer) {
    if (writer.getQuorumIndex() < Math.max(copyEndIndex, log.getCommitIndex())) {
      throw new InvariantViolationError(
          "quorumIndex=%d is below copyEndIndex=%d or commitIndex=%d: streamId=%d, %s"
              .formatted(
                  writer.getQuorumIndex(),
                  copyEndIndex,
                  log.getCommitIndex(),
                  log.getStreamId(),
                  writer.getSegment()));
    }
  }

  private void completeRoll(SegmentWriter writer) {
    checkHoldsAcknowledgedEntries(writer);
    if (!stream.getMetadata().chain().getLast().equals(writer.getSegment())) {
      throw new InvariantViolationError(
          "the open segment is not the proposed %s: %s"
              .formatted(writer.getSegment(), stream.getMetadata()));
    }
    if (current != null) {
      current.close();
    }
    current = writer;
    next = null;
    Segment segment = writer.getSegment();
    LOG.info(
        "Stream {} continues in segment {}: startIndex={}, ensemble={}",
        stream.getMetadata().name(),
        Segment.formatId(segment.segmentId()),
        segment.startIndex(),
        segment.ensemble().stream().map(Member::targetId).toList());
    advanceCommitIndex();
  }

  private @Nullable SegmentWriter findWriter(long segmentId) {
    if (partialRoll != null && partialRoll.getWriter().getSegmentId() == segmentId) {
      return partialRoll.getWriter();
    }
    if (current != null && current.getSegmentId() == segmentId) {
      return current;
    }
    return next != null && next.getSegmentId() == segmentId ? next : null;
  }
}
