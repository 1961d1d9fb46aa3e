package io.orderbus.broker.owner.repair;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.owner.replication.ReplacedDisks;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.broker.targets.TargetPool;
import io.orderbus.protocol.message.StreamChange.MergeSegments;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges adjacent closed segments of a long chain into one copy. Without offload, each roll and
 * takeover adds a segment to the metadata, which every node must receive.
 */
final class ChainCompactor {
  private static final int MAX_SEGMENT_COUNT = 32;
  private static final int MERGED_SEGMENT_COUNT = 8;

  /**
   * A running merge.
   *
   * @param endIndex exclusive
   * @param minFreeBytes half of the members' free space at its start, which is left to new records
   */
  private record Merge(SegmentCopy copy, long firstSegmentId, long endIndex, long minFreeBytes) {}

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final TargetPool targets;
  private final ReplacedDisks replacedDisks = new ReplacedDisks();

  private @Nullable Merge merge;

  /**
   * The open segment during which a merge has failed. The next attempt waits for a longer chain.
   */
  private long failedSegmentId;

  ChainCompactor(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    this.targets = stream.broker().targets();
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    if (merge != null || metadata.chain().size() > MAX_SEGMENT_COUNT) {
      stream.timer().requestTick();
    }
    if (merge != null) {
      updateMerge(merge, metadata);
    } else if (metadata.chain().size() > MAX_SEGMENT_COUNT
        && metadata.getOpenSegmentId() != failedSegmentId
        && metadata.findAttribute(Gap.class).isEmpty()
        && targets.getFullTargetCount() == 0) {
      startShortestMerge(
          metadata.chain(),
          replacedDisks.restrictEnsemble(targets.getPreferredEnsemble(), metadata.chain()));
    }
  }

  void handleSynced(Target target, long segmentId, long syncedIndex) {
    if (merge != null && merge.copy.getSegment().segmentId() == segmentId) {
      merge.copy.handleSynced(target, syncedIndex);
    }
  }

  void cancel() {
    if (merge != null) {
      merge.copy.cancel();
      merge = null;
    }
  }

  private void updateMerge(Merge running, StreamMetadata metadata) {
    Segment segment = running.copy.getSegment();
    if (metadata.isObsolete(segment.segmentId()) || metadata.isObsolete(running.firstSegmentId)) {
      cancel();
    } else if (running.copy.isComplete()) {
      proposer.propose(new MergeSegments(segment, running.endIndex));
    } else if (running.copy.isStalled()
        || running.copy.exceedsSpace()
        || getFreeBytes(segment.ensemble()) < running.minFreeBytes) {
      running.copy.discardEntries();
      failedSegmentId = metadata.getOpenSegmentId();
      cancel();
    }
  }

  private void startShortestMerge(List<Segment> chain, List<Member> ensemble) {
    if (!getTargets(ensemble).allMatch(Target::isReadable)) {
      return;
    }
    IntStream.range(MERGED_SEGMENT_COUNT, chain.size())
        .mapToObj(next -> chain.subList(next - MERGED_SEGMENT_COUNT, next + 1))
        .filter(
            range ->
                range.stream()
                    .limit(MERGED_SEGMENT_COUNT)
                    .allMatch(segment -> mayMerge(segment, ensemble)))
        .min(
            Comparator.comparingLong(
                range -> range.getLast().startIndex() - range.getFirst().startIndex()))
        .ifPresent(range -> startMerge(range.getFirst(), range.getLast().startIndex(), ensemble));
  }

  /** Targets delete only ids below the open segment's, and lost disks are left to the repair. */
  private boolean mayMerge(Segment segment, List<Member> ensemble) {
    StreamMetadata metadata = stream.getMetadata();
    return segment.ensemble().size() <= ensemble.size()
        && segment.startIndex() > metadata.offloadedIndex()
        && segment.segmentId() < metadata.getOpenSegmentId()
        && segment.ensemble().stream().noneMatch(stream.broker().metadata()::hasLostDisk);
  }

  private void startMerge(Segment first, long endIndex, List<Member> ensemble) {
    var copy =
        new SegmentCopy(
            stream, proposer.allocateSegmentId(), ensemble, first.startIndex(), endIndex - 1);
    merge = new Merge(copy, first.segmentId(), endIndex, getFreeBytes(ensemble) / 2);
  }

  private long getFreeBytes(List<Member> ensemble) {
    return getTargets(ensemble).mapToLong(Target::getFreeBytes).min().orElseThrow();
  }

  private Stream<Target> getTargets(List<Member> ensemble) {
    return ensemble.stream().map(member -> targets.getTarget(member.targetId()));
  }
}
