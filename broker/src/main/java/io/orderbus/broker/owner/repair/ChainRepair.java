package io.orderbus.broker.owner.repair;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.owner.replication.ReplacedDisks;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.StreamChange.ReplaceSegment;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores the redundancy of a stream's segments. Offload normally removes a closed segment within
 * seconds. If the watermark is stuck, this audits the chain, and replaces a closed segment with a
 * copy if a member is damaged or fewer than two hold it. A damaged open segment is closed first.
 *
 * <p>If the metadata shows that one lost disk has left a closed segment with one copy, the audit
 * starts at once, and repeats with backoff. See journal/single-copy-repair.md.
 */
public final class ChainRepair implements ChainAudit.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ChainRepair.class);

  /** The ratio of the audit interval to the first retry delay of an urgent audit. */
  private static final int URGENT_DELAY_DIVISOR = 16;

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final TickClock clock;
  private final ChainAudit audit;
  private final GapMonitor gapMonitor;
  private final ReplacedDisks replacedDisks = new ReplacedDisks();
  private final Cancellable problemSource;
  private final Backoff urgentAuditBackoff;
  private long auditNanos;
  private long urgentAuditNanos;
  private long offloadedIndex;
  private @Nullable SegmentCopy copy;
  private long replacedSegmentId;
  private boolean copyRestoresQuorum;

  /** Whether the latest audit has found a segment to repair. */
  private boolean repairNeeded;

  /** Whether the latest audit is urgent, and so copies only the segments that lack a quorum. */
  private boolean auditUrgent;

  public ChainRepair(StreamContext stream, ChangeProposer proposer) {
    this.audit = new ChainAudit(stream, this);
    this.gapMonitor = new GapMonitor(stream, proposer);
    this.problemSource = stream.broker().problems().addSource(this::reportProblems);
    this.stream = stream;
    this.proposer = proposer;
    this.clock = stream.broker().clock();
    this.auditNanos = clock.getTimeNanos();
    this.urgentAuditNanos = auditNanos;
    Duration auditInterval = stream.broker().tuning().auditInterval();
    this.urgentAuditBackoff =
        new Backoff(auditInterval.dividedBy(URGENT_DELAY_DIVISOR), auditInterval);
  }

  public void update() {
    gapMonitor.update();
    StreamMetadata metadata = stream.getMetadata();
    if (metadata.offloadedIndex() != offloadedIndex) {
      offloadedIndex = metadata.offloadedIndex();
      repairNeeded = false;
      auditNanos = clock.getTimeNanos();
    }
    if (copy == null) {
      updateUrgentAudit();
      if (clock.hasElapsed(stream.broker().tuning().auditInterval().toNanos(), auditNanos)) {
        auditChain(/* isUrgent= */ false);
      }
    } else if (!isInChain(replacedSegmentId)) {
      cancelCopy();
      auditChain(auditUrgent);
    } else if (metadata.isObsolete(copy.getSegment().segmentId())) {
      cancelCopy();
    } else if (copy.isStalled() || (!copy.isComplete() && !mayUseSpace(copyRestoresQuorum))) {
      // Targets delete an abandoned copy only once a later segment is open.
      proposer.retireSegmentIds();
      cancelCopy();
    } else if (copy.isComplete()) {
      proposer.propose(new ReplaceSegment(replacedSegmentId, copy.getSegment()));
    }
  }

  public void handleSynced(Target target, Synced synced) {
    if (copy != null && copy.getSegment().segmentId() == synced.segmentId()) {
      copy.handleSynced(target, synced.syncedIndex());
    }
  }

  @Override
  public void handleBadCopy(Segment segment, long lastIndex, int copyCount, boolean isDamaged) {
    boolean lacksQuorum = copyCount < Segment.QUORUM;
    repairNeeded |= lacksQuorum || isDamaged;
    boolean shouldCopy =
        auditUrgent ? lacksQuorum && needsUrgentRepair() : lacksQuorum || isDamaged;
    if (shouldCopy && mayUseSpace(lacksQuorum)) {
      startCopy(segment, lastIndex, copyCount);
    }
  }

  @Override
  public void handleDamagedOpenSegment() {
    repairNeeded = true;
    proposer.retireSegmentIds();
  }

  public void cancel() {
    problemSource.cancel();
    audit.cancel();
    gapMonitor.cancel();
    cancelCopy();
  }

  private void updateUrgentAudit() {
    if (!needsUrgentRepair()) {
      urgentAuditBackoff.reset();
      return;
    }
    // A full target causes rolls, which discard a copy, so frequent attempts would use its reserve.
    if (stream.broker().targets().getFullTargetCount() == 0
        && clock.hasElapsed(urgentAuditBackoff.getDelayNanos(), urgentAuditNanos)) {
      urgentAuditNanos = clock.getTimeNanos();
      urgentAuditBackoff.increaseDelay();
      auditChain(/* isUrgent= */ true);
    }
  }

  /**
   * Returns whether the loss of one target's disk has left a closed segment with one copy. Several
   * replaced disks may be wrong directories, and a repair ends the limit of {@link ReplacedDisks}.
   */
  private boolean needsUrgentRepair() {
    List<Segment> chain = stream.getMetadata().chain();
    return chain.subList(0, chain.size() - 1).stream().anyMatch(this::hasLostQuorum)
        && chain.stream().flatMap(this::findLostTargetIds).distinct().count() == 1;
  }

  private boolean hasLostQuorum(Segment segment) {
    return segment.ensemble().size() - findLostTargetIds(segment).count() < Segment.QUORUM;
  }

  private Stream<String> findLostTargetIds(Segment segment) {
    return segment.ensemble().stream()
        .filter(stream.broker().metadata()::hasLostDisk)
        .map(Member::targetId);
  }

  /** A third copy must not take the last space of the targets. */
  private boolean mayUseSpace(boolean restoresQuorum) {
    return restoresQuorum || stream.broker().targets().getFullTargetCount() == 0;
  }

  private void cancelCopy() {
    if (copy != null) {
      copy.cancel();
      copy = null;
    }
  }

  private void auditChain(boolean isUrgent) {
    auditUrgent = isUrgent;
    if (!isUrgent) {
      auditNanos = clock.getTimeNanos();
    }
    repairNeeded = false;
    audit.start();
  }

  private void reportProblems(Consumer<ReportedProblem> sink) {
    if (repairNeeded) {
      sink.accept(
          ReportedProblem.ofStream(
              Problem.Kind.REPLICA_DAMAGED,
              stream.getStreamId(),
              "a copy of records that are not offloaded is corrupt or missing.",
              "Stop no target until the owner has copied or offloaded them."));
    }
  }

  private void startCopy(Segment segment, long lastIndex, int copyCount) {
    StreamMetadata metadata = stream.getMetadata();
    List<Member> ensemble =
        replacedDisks.restrictEnsemble(
            stream.broker().targets().getPreferredEnsemble(), metadata.chain());
    boolean hasGap =
        metadata
            .findAttribute(Gap.class)
            .filter(
                gap ->
                    segment.startIndex() < gap.end().index() && gap.end().index() <= lastIndex + 1)
            .isPresent();
    if (copy != null || hasGap || ensemble.size() <= copyCount || !isInChain(segment.segmentId())) {
      return;
    }
    LOG.warn(
        "Stream {} copies segment {}, which has at most {} good copies",
        metadata.name(),
        Segment.formatId(segment.segmentId()),
        copyCount);
    replacedSegmentId = segment.segmentId();
    copyRestoresQuorum = copyCount < Segment.QUORUM;
    long startIndex = Math.max(segment.startIndex(), metadata.offloadedIndex() + 1);
    long startOffset = Math.max(segment.startOffset(), metadata.offloadedOffset());
    copy =
        new SegmentCopy(
            stream,
            new Segment(proposer.allocateSegmentId(), startIndex, startOffset, ensemble),
            lastIndex);
  }

  private boolean isInChain(long segmentId) {
    return stream.getMetadata().chain().stream()
        .anyMatch(segment -> segment.segmentId() == segmentId);
  }
}
