package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes one segment, from its header on, to all members of its ensemble, at the pace of a quorum.
 * No member gets an entry until two have credit for it. So a slow member delays nothing, and a tail
 * that only one member holds fits in the space that another has granted.
 */
final class SegmentWriter {
  /** A stream's share of one round among the streams that wait for a target's credit. */
  private static final int QUANTUM_BYTES = 256 << 10;

  private final StreamLog log;
  private final Segment segment;
  private final Entry header;
  private final MemberWriter[] members;

  /** The last entry that a quorum has had credit for. */
  private long releasedIndex;

  /** Starts a segment after the log's commit index. */
  SegmentWriter(StreamContext stream, long segmentId, List<Member> ensemble) {
    log = stream.log();
    segment = new Segment(segmentId, log.getCommitIndex() + 1, log.getCommitOffset(), ensemble);
    header = log.createCheckpoint();
    releasedIndex = header.getIndex();
    members =
        ensemble.stream()
            .map(member -> new MemberWriter(stream, segment, member, header))
            .toArray(MemberWriter[]::new);
  }

  Segment getSegment() {
    return segment;
  }

  long getSegmentId() {
    return segment.segmentId();
  }

  @Nullable MemberWriter findMember(Target target) {
    for (MemberWriter member : members) {
      if (member.getTarget() == target) {
        return member;
      }
    }
    return null;
  }

  long getQuorumIndex() {
    return segment.getQuorumIndex(memberIndex -> members[memberIndex].getSyncedIndex());
  }

  boolean hasQuorum() {
    return countMembers(MemberWriter::isWorking) >= Segment.QUORUM;
  }

  /** Returns whether a quorum of working members has at least the space of {@code level}. */
  boolean hasSpace(SpaceLevel level) {
    return countMembers(
            member ->
                member.isWorking() && member.getTarget().getSpaceLevel().compareTo(level) <= 0)
        >= Segment.QUORUM;
  }

  long countFullMembers() {
    return countMembers(member -> member.getTarget().isFull());
  }

  /** Returns whether this segment is on {@code ensemble}, and every member can still store it. */
  boolean isHealthyOn(List<Member> ensemble) {
    return segment.ensemble().equals(ensemble) && countMembers(MemberWriter::hasFailed) == 0;
  }

  /** Returns whether a quorum of the members is in {@code ensemble}, and has not failed. */
  boolean hasQuorumOn(List<Member> ensemble) {
    return countMembers(writer -> !writer.hasFailed() && ensemble.contains(writer.getMember()))
        >= Segment.QUORUM;
  }

  /**
   * Sends each member about {@link #QUANTUM_BYTES} at most.
   *
   * @param onCredit runs when the entries that are left can be sent
   */
  void sendEntries(boolean soleSegment, Runnable onCredit) {
    sendReleasedEntries(soleSegment, QUANTUM_BYTES);
    long sentBytes = 0;
    while (releasedIndex < log.getLastIndex()
        && sentBytes < QUANTUM_BYTES
        && isAcceptedByQuorum(releasedIndex + 1)) {
      releasedIndex++;
      sentBytes += sendReleasedEntries(soleSegment, QUANTUM_BYTES - sentBytes);
    }
    // At QUANTUM_BYTES, members that have credit must queue too, or nothing would resume the
    // stream.
    long dueIndex = sentBytes < QUANTUM_BYTES ? releasedIndex : log.getLastIndex();
    for (MemberWriter member : members) {
      member.awaitCreditIfBehind(dueIndex, onCredit);
    }
  }

  void checkProgress() {
    Arrays.stream(members).forEach(MemberWriter::checkProgress);
  }

  void close() {
    header.bytes().release();
  }

  /** Returns the most bytes that were sent to one member. */
  private long sendReleasedEntries(boolean soleSegment, long maxBytes) {
    long sentBytes = 0;
    for (MemberWriter member : members) {
      sentBytes = Math.max(sentBytes, member.sendEntries(releasedIndex, maxBytes, soleSegment));
    }
    return sentBytes;
  }

  private boolean isAcceptedByQuorum(long index) {
    int memberCount = 0;
    for (MemberWriter member : members) {
      memberCount += member.acceptsEntry(index) ? 1 : 0;
    }
    return memberCount >= Segment.QUORUM;
  }

  private long countMembers(Predicate<MemberWriter> predicate) {
    return Arrays.stream(members).filter(predicate).count();
  }
}
