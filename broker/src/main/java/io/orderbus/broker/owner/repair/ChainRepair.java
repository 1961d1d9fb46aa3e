package io.orderbus.broker.owner.repair;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.owner.replication.ReplacedDisks;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.StreamChange.ReplaceSegmentIfCovered;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the redundancy of a stream's segments. Offload normally removes a closed segment within
 * seconds. Until then, a periodic audit copies the entries that fewer than two members can return,
 * and replaces a segment that has a damaged member. A damaged open segment is closed first.
 *
 * <p>While a closed segment has no two confirmed copies, urgent audits run in between, with
 * backoff. They copy only entries whose second copy cannot return. See
 * journal/single-copy-repair.md.
 */
public final class ChainRepair {
  private static final Logger LOG = LoggerFactory.getLogger(ChainRepair.class);

  /** The ratio of the audit interval to the delay of the first urgent audit. */
  private static final int URGENT_DELAY_DIVISOR = 16;

  /** A copy takes at most this share of a target's free space, so that new records still fit. */
  private static final double MAX_FREE_SPACE_SHARE = 0.875;

  private final StreamContext stream;
  private final TargetPool targets;
  private final ChangeProposer proposer;
  private final TickClock clock;
  private final ChainAudit audit;
  private final GapMonitor gapMonitor;
  private final ChainCompactor compactor;
  private final ReplacedDisks replacedDisks = new ReplacedDisks();

  private final Backoff urgentAuditBackoff;

  /** The segments of the chain whose last audit has found a need for repair. */
  private final Set<Long> deficientSegmentIds = new HashSet<>();

  private long auditNanos;
  private long urgentAuditNanos;
  private long offloadedIndex;
  private @Nullable SegmentCopy copy;

  /** Null unless the copy starts at the first needed entry of a segment that {@link #isOverdue}. */
  private @Nullable CopyProgress progress;

  /**
   * Limits a copy of the last entries of such a segment, which is committed only as a whole. It
   * doubles with each one, so that even a short ownership completes some.
   */
  private long maxTailCopyBytes;

  private long replacedSegmentId;
  private boolean auditUrgent;

  /**
   * Whether a closed segment had outlasted a whole epoch at the takeover, and was not audited
   * since. Each owner starts the audit interval again, so frequent changes would prevent any audit.
   */
  private boolean auditOverdue;

  /**
   * Whether a roll has discarded the last copy. Each change of the chain then repeats the audit.
   */
  private boolean copyInterrupted;

  /** Whether a copy has an id above the open segment's, so that targets could never delete it. */
  private boolean rollNeeded;

  // The state for which urgent audits were last planned.
  private List<Segment> plannedChain = List.of();
  private long plannedHealthChangeCount;
  private boolean urgentAuditPlanned;

  /** Whether the last tick needed no periodic audit, so that no tick ends the audit intervals. */
  private boolean auditsSuspended;

  public ChainRepair(StreamContext stream, ChangeProposer proposer) {
    this.audit = new ChainAudit(stream, new AuditListener());
    this.gapMonitor = new GapMonitor(stream, proposer);
    this.compactor = new ChainCompactor(stream, proposer);

    this.stream = stream;
    this.targets = stream.broker().targets();
    this.proposer = proposer;
    this.clock = stream.broker().clock();
    this.auditNanos = clock.getTimeNanos();
    this.auditOverdue = stream.getMetadata().chain().stream().anyMatch(this::isOverdue);
    this.urgentAuditBackoff = createBackoff();
    this.maxTailCopyBytes = stream.broker().tuning().fetchBytes();
  }

  public void update() {
    gapMonitor.update();
    compactor.update();
    StreamMetadata metadata = stream.getMetadata();
    if (metadata.offloadedIndex() != offloadedIndex && metadata.chain().size() == 1) {
      auditNanos = clock.getTimeNanos();
    }
    offloadedIndex = metadata.offloadedIndex();
    planUrgentAudit(metadata.chain());
    if (copy == null) {
      updateAudits();
    } else {
      stream.timer().requestTick();
      updateCopy(copy);
    }
    if (!deficientSegmentIds.isEmpty()) {
      stream.timer().requestTick();
    }
  }

  public void handleSynced(Target target, long segmentId, long syncedIndex) {
    compactor.handleSynced(target, segmentId, syncedIndex);
    if (copy != null && copy.getSegment().segmentId() == segmentId) {
      copy.handleSynced(target, syncedIndex);
    }
  }

  public void cancel() {

    audit.cancel();
    gapMonitor.cancel();
    compactor.cancel();
    cancelCopy();
  }

  /** Returns whether {@code segment} has outlasted a whole epoch, which may have been too short. */
  private boolean isOverdue(Segment segment) {
    return Segment.getEpoch(segment.segmentId()) < stream.getMetadata().epoch() - 1;
  }

  private Backoff createBackoff() {
    Duration auditInterval = stream.broker().tuning().auditInterval();
    return new Backoff(auditInterval.dividedBy(URGENT_DELAY_DIVISOR), auditInterval);
  }

  private void updateCopy(SegmentCopy running) {
    long copyId = running.getSegment().segmentId();
    if (progress != null) {
      progress.update();
    }
    CopyProgress proposed = progress != null && progress.isProposed() ? progress : null;
    if (!isInChain(replacedSegmentId) || (isInChain(copyId) && proposed == null)) {
      rollNeeded = true;
      cancelCopy();
      auditChain(auditUrgent);
    } else if (stream.getMetadata().isObsolete(copyId)) {
      copyInterrupted = !auditUrgent;
      auditOverdue |= copyInterrupted;
      cancelCopy();
    } else if (running.isStalled()
        || running.exceedsSpace()
        || (proposed != null && proposed.mustStop())) {
      // Full targets accept no roll, so either the source or the copy must free the space.
      if (proposed != null) {
        proposed.proposeSyncedPart();
      } else if (!running.isComplete()) {
        running.discardEntries();
      }
      // A later open segment makes the copy obsolete, on every target and for the controllers.
      proposer.retireSegmentIds();
      cancelCopy();
    } else if (!running.isComplete()) {
      running.resumeIfReady();
    } else if (proposed != null) {
      proposed.proposeSyncedPart();
    } else {
      proposer.propose(
          new ReplaceSegmentIfCovered(
              replacedSegmentId, running.getSegment(), running.getEndIndex()));
    }
  }

  private void planUrgentAudit(List<Segment> chain) {
    boolean isSameChain = chain.equals(plannedChain);
    plannedChain = chain; // The next comparison is fast for the same instance.
    if (isSameChain && targets.getHealthChangeCount() == plannedHealthChangeCount) {
      return;
    }
    plannedHealthChangeCount = targets.getHealthChangeCount();
    deficientSegmentIds.removeIf(segmentId -> !isInChain(segmentId));
    copyInterrupted &= !deficientSegmentIds.isEmpty();
    auditOverdue |= copyInterrupted;
    urgentAuditBackoff.reset();
    urgentAuditBackoff.increaseDelay();
    if (!urgentAuditPlanned) {
      urgentAuditPlanned = true;
      urgentAuditNanos = clock.getTimeNanos();
    }
  }

  private void updateAudits() {
    if (audit.isRunning()) {
      return;
    }
    if (rollNeeded) {
      // A roll discards a running copy, so it follows the last one.
      rollNeeded = false;
      proposer.retireSegmentIds();
    }
    if (isPeriodicAuditDue()) {
      auditChain(/* isUrgent= */ false);
    } else if (urgentAuditPlanned
        && stream.timer().hasElapsed(urgentAuditBackoff.getDelayNanos(), urgentAuditNanos)) {
      urgentAuditPlanned = !audit.isChainConfirmed();
      urgentAuditNanos = clock.getTimeNanos();
      urgentAuditBackoff.increaseDelay();
      auditChain(/* isUrgent= */ true);
    }
  }

  private boolean isPeriodicAuditDue() {
    long intervalNanos = stream.broker().tuning().auditInterval().toNanos();
    if (auditsSuspended) {
      auditNanos = clock.getIntervalStartNanos(intervalNanos, auditNanos);
    }
    auditsSuspended = deficientSegmentIds.isEmpty() && audit.isKnownIntact();
    if (auditsSuspended) {
      auditOverdue = false;
      return false;
    }
    if (auditOverdue) {
      stream.timer().requestTick();
    }
    return stream.timer().hasElapsed(intervalNanos, auditNanos)
        || (auditOverdue
            && clock.hasElapsed(intervalNanos / URGENT_DELAY_DIVISOR, auditNanos)
            && !(hasSeveralLostDisks() && hasRecentDisk()));
  }

  /**
   * Returns whether a target with a new disk has run for less than the audit interval, in which an
   * operator may correct its directory. Only the target knows that across changes of owner.
   */
  private boolean hasRecentDisk() {
    Duration auditInterval = stream.broker().tuning().auditInterval();
    return streamLostDisks().anyMatch(member -> getTarget(member).hasStartedWithin(auditInterval));
  }

  /**
   * Several replaced disks may be wrong directories, and a repair ends the limit of {@link
   * ReplacedDisks}.
   */
  private boolean hasSeveralLostDisks() {
    return streamLostDisks().map(Member::targetId).distinct().count() > 1;
  }

  private Stream<Member> streamLostDisks() {
    return stream.getMetadata().chain().stream()
        .flatMap(segment -> segment.ensemble().stream())
        .filter(stream.broker().metadata()::hasLostDisk);
  }

  private void cancelCopy() {
    if (copy != null) {
      copy.cancel();
      copy = null;
      progress = null;
    }
  }

  private void auditChain(boolean isUrgent) {
    stream.timer().requestTick();
    auditUrgent = isUrgent;
    if (!isUrgent) {
      auditOverdue = false;
      auditNanos = clock.getTimeNanos();
    }
    audit.start(isUrgent);
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (!deficientSegmentIds.isEmpty()) {
      sink.accept(
          ReportedProblem.ofStream(
              Problem.Kind.REPLICA_DAMAGED,
              stream.getStreamId(),
              "records that are not offloaded have a corrupt copy, or fewer than two that can be read.",
              "Stop no target until the owner has copied or offloaded them."));
    }
  }

  private void startCopy(SegmentCopies copies) {
    StreamMetadata metadata = stream.getMetadata();
    Segment segment = copies.getSegment();
    long lastIndex = copies.getLastIndex();
    boolean hasGap =
        metadata
            .findAttribute(Gap.class)
            .filter(
                gap ->
                    segment.startIndex() < gap.end().index() && gap.end().index() <= lastIndex + 1)
            .isPresent();
    long firstIndex = Math.max(segment.startIndex(), metadata.offloadedIndex() + 1);
    long startIndex =
        copies.lacksQuorum() ? Math.max(firstIndex, copies.getQuorumIndex() + 1) : firstIndex;
    double copiedShare = (lastIndex + 1.0 - startIndex) / (lastIndex + 1 - firstIndex);
    long byteCount = (long) (copiedShare * copies.getStoredBytes());
    List<Member> ensemble = selectEnsemble(byteCount);
    int copyCount = copies.getHolders().size();
    // A damaged member can be unreadable because of the files that the copy replaces.
    int newCopyCount = (copies.hasDamagedMember() ? ensemble : selectReadable(ensemble)).size();
    if (hasGap || newCopyCount <= copyCount) {
      return;
    }
    if (isOverdue(segment) && startIndex > firstIndex && byteCount > maxTailCopyBytes) {
      startIndex =
          lastIndex - (long) ((lastIndex - startIndex) * ((double) maxTailCopyBytes / byteCount));
      maxTailCopyBytes *= 2;
    }
    LOG.warn(
        "Stream {} copies segment {}, which has at most {} good copies: startIndex={}, lastIndex={}",
        metadata.name(),
        Segment.formatId(segment.segmentId()),
        copyCount,
        startIndex,
        lastIndex);
    copyInterrupted = false;
    replacedSegmentId = segment.segmentId();
    copy = new SegmentCopy(stream, proposer.allocateSegmentId(), ensemble, startIndex, lastIndex);
    if (isOverdue(segment) && startIndex == firstIndex) {
      progress = new CopyProgress(stream, proposer, copy, replacedSegmentId, createBackoff());
    }
  }

  /** Returns the members for a copy of {@code byteCount}; none if it fits on no quorum. */
  private List<Member> selectEnsemble(long byteCount) {
    List<Member> ensemble =
        replacedDisks
            .restrictEnsemble(targets.getPreferredEnsemble(), stream.getMetadata().chain())
            .stream()
            .filter(
                member ->
                    byteCount < stream.broker().tuning().fetchBytes()
                        || byteCount <= MAX_FREE_SPACE_SHARE * getTarget(member).getFreeBytes())
            .toList();
    return Stream.of(selectReadable(ensemble), ensemble)
        .filter(members -> members.size() >= Segment.QUORUM)
        .findFirst()
        .orElse(List.of());
  }

  private List<Member> selectReadable(List<Member> members) {
    return members.stream().filter(member -> getTarget(member).isReadable()).toList();
  }

  private Target getTarget(Member member) {
    return targets.getTarget(member.targetId());
  }

  private boolean isInChain(long segmentId) {
    return stream.getMetadata().chain().stream()
        .anyMatch(segment -> segment.segmentId() == segmentId);
  }

  private final class AuditListener implements ChainAudit.Listener {
    @Override
    public void handleClosedSegment(SegmentCopies copies) {
      long segmentId = copies.getSegment().segmentId();
      if (!copies.lacksQuorum() && !copies.hasDamagedMember()) {
        deficientSegmentIds.remove(segmentId);
        return;
      }
      if (!isInChain(segmentId) || (auditUrgent && !copies.hasLostQuorum())) {
        return;
      }
      deficientSegmentIds.add(segmentId);
      // A third copy must not take the last space of the targets.
      boolean mayUseSpace = copies.lacksQuorum() || targets.getFullTargetCount() == 0;
      if (copy == null && mayUseSpace && !(auditUrgent && hasSeveralLostDisks())) {
        startCopy(copies);
      }
    }

    @Override
    public void handleDamagedOpenSegment(Segment segment) {
      if (isInChain(segment.segmentId())) {
        deficientSegmentIds.add(segment.segmentId());
        proposer.retireSegmentIds();
      }
    }
  }
}
