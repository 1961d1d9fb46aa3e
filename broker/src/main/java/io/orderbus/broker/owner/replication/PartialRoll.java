package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.message.StreamChange.OpenSegment;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A step of a takeover whose tail fits on only one target. It opens a {@link Segment#isPartial
 * partial} segment: one member gets the whole tail, and the others a prefix, which then commits.
 * That closes the previous segment, so offload can free its space for the rest of the tail.
 *
 * <p>No entry has fewer copies than before, up to two. A takeover of a partial segment needs every
 * member's reply, so it keeps the entries that have one copy.
 */
final class PartialRoll {
  private static final Logger LOG = LoggerFactory.getLogger(PartialRoll.class);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final SegmentWriter writer;
  private final MemberWriter tailHolder;
  private final long prefixEndIndex;
  private final Segment segment;
  private boolean proposed;

  private PartialRoll(
      StreamContext stream,
      ChangeProposer proposer,
      List<Member> ensemble,
      Member holder,
      long prefixEndIndex) {
    this.stream = stream;
    this.proposer = proposer;
    this.prefixEndIndex = prefixEndIndex;
    writer = new SegmentWriter(stream, proposer.allocateSegmentId(), ensemble, () -> {});
    segment = writer.getSegment().toPartial();
    tailHolder = Objects.requireNonNull(writer.findMember(getTarget(stream, holder)));
    writer.paceEntries(stream.log().getLastIndex());
    writer.limitEntries(prefixEndIndex, tailHolder);
    writer.sendEntries(/* soleSegment= */ false);
  }

  /**
   * Returns null if offload has yet to free a closed segment, or the roll would change nothing.
   *
   * @param replicatedIndex no later entry of the tail has two copies
   * @param attemptCount selects the member for the whole tail; 0 is the one with the most space
   */
  static @Nullable PartialRoll startIfUseful(
      StreamContext stream,
      ChangeProposer proposer,
      List<Member> ensemble,
      long replicatedIndex,
      int attemptCount) {
    ToLongFunction<Member> freeBytes = member -> getTarget(stream, member).getFreeBytes();
    List<Member> bySpace =
        ensemble.stream().sorted(Comparator.comparingLong(freeBytes).reversed()).toList();
    // The other half is for padding, and for the next segment's header.
    long maxPrefixBytes = freeBytes.applyAsLong(bySpace.get(Segment.QUORUM - 1)) / 2;
    long prefixEndIndex =
        Math.max(replicatedIndex, findPrefixEndIndex(stream.log(), maxPrefixBytes));
    List<Segment> chain = stream.getMetadata().chain();
    if (chain.size() != 1
        || prefixEndIndex < chain.getFirst().startIndex()
        || prefixEndIndex >= stream.log().getLastIndex()) {
      return null;
    }
    return new PartialRoll(
        stream, proposer, ensemble, bySpace.get(attemptCount % bySpace.size()), prefixEndIndex);
  }

  SegmentWriter getWriter() {
    return writer;
  }

  /** Returns whether the roll is in the chain, or abandoned. The caller then closes the writer. */
  boolean update(List<Member> preferredEnsemble) {
    StreamMetadata metadata = stream.getMetadata();
    proposed |=
        writer.getQuorumIndex() >= prefixEndIndex
            && tailHolder.getSyncedIndex() == stream.log().getLastIndex();
    if (metadata.getOpenSegmentId() == segment.segmentId()) {
      LOG.info(
          "Stream {} lacks space for its tail, and commits a part in segment {}: commitIndex={}, lastIndex={}",
          metadata.name(),
          Segment.formatId(segment.segmentId()),
          prefixEndIndex,
          stream.log().getLastIndex());
      stream.log().commit(prefixEndIndex);
      return true;
    }
    if (proposed) {
      proposer.propose(new OpenSegment(metadata.getOpenSegmentId(), segment));
    } else if (tailHolder.hasFailed()
        || !preferredEnsemble.contains(tailHolder.getMember())
        || !writer.hasQuorumOn(preferredEnsemble)) {
      writer.discardEntries();
      return true;
    }
    return false;
  }

  /** Returns the last index up to which the uncommitted entries take at most {@code maxBytes}. */
  private static long findPrefixEndIndex(StreamLog log, long maxBytes) {
    long index = log.getCommitIndex();
    for (long byteCount = 0; index < log.getLastIndex(); index++) {
      byteCount += log.countCachedBytes(index + 1, index + 1);
      if (byteCount > maxBytes) {
        break;
      }
    }
    return index;
  }

  private static Target getTarget(StreamContext stream, Member member) {
    return stream.broker().targets().getTarget(member.targetId());
  }
}
