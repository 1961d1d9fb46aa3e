package io.orderbus.broker.owner.repair;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceCopy;
import io.orderbus.transport.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * Commits the synced part of a long copy to the chain, so that the next owner copies only the rest.
 * The source's members then trim that part. The copy pauses for each commit, because a proposed
 * copy cannot be discarded, and without controllers would fill its targets. For the same reason, it
 * takes at most half of their free space, and a later audit continues it.
 */
final class CopyProgress {
  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final TickClock clock;
  private final SegmentCopy copy;
  private final long replacedSegmentId;
  private final Backoff commitBackoff;
  private final long minFreeBytes;

  private @Nullable LogPosition proposedEnd;
  private long proposalNanos;

  /** The copy must start at the first entry that the replaced segment still needs. */
  CopyProgress(
      StreamContext stream,
      ChangeProposer proposer,
      SegmentCopy copy,
      long replacedSegmentId,
      Backoff commitBackoff) {
    this.stream = stream;
    this.proposer = proposer;
    this.clock = stream.broker().clock();
    this.copy = copy;
    this.replacedSegmentId = replacedSegmentId;
    this.commitBackoff = commitBackoff;
    this.proposalNanos = clock.getTimeNanos();
    this.minFreeBytes = copy.getMinFreeBytes() / 2;
    commitBackoff.increaseDelay();
  }

  /** Returns whether a part of the copy is in the chain, or may join it. */
  boolean isProposed() {
    return proposedEnd != null;
  }

  /** Returns whether a proposed copy lacks space, or has waited for an audit interval. */
  boolean mustStop() {
    return (!copy.isComplete() && !hasSpace())
        || (isPending()
            && clock.hasElapsed(stream.broker().tuning().auditInterval().toNanos(), proposalNanos));
  }

  void update() {
    if (!isPending()
        && !copy.isComplete()
        && hasSpace()
        && clock.hasElapsed(commitBackoff.getDelayNanos(), proposalNanos)
        && copy.findSyncedEnd().filter(end -> !end.equals(proposedEnd)).isPresent()) {
      commitBackoff.increaseDelay();
      proposalNanos = clock.getTimeNanos();
      proposeSyncedPart();
    } else if (proposedEnd != null && isPending()) {
      proposer.propose(new AdvanceCopy(replacedSegmentId, copy.getSegment(), proposedEnd));
    }
    copy.setPaused(isPending());
  }

  /** Proposes all that is synced. If the copy is complete, that ends the replaced segment. */
  void proposeSyncedPart() {
    proposedEnd = copy.findSyncedEnd().orElseThrow();
    proposer.propose(new AdvanceCopy(replacedSegmentId, copy.getSegment(), proposedEnd));
  }

  private boolean hasSpace() {
    return copy.getMinFreeBytes() >= minFreeBytes;
  }

  private boolean isPending() {
    LogPosition end = proposedEnd;
    return end != null
        && stream.getMetadata().chain().stream()
            .anyMatch(
                segment ->
                    segment.segmentId() == replacedSegmentId && segment.startIndex() < end.index());
  }
}
