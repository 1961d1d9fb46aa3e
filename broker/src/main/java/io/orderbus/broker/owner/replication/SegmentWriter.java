package io.orderbus.broker.owner.replication;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.targets.Target;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes one segment, from its header on, to all members of its ensemble. */
final class SegmentWriter {
  private final Segment segment;
  private final Entry header;
  private final MemberWriter[] members;

  /** Null if no member is in the owner's zone. */
  private final @Nullable SegmentForwarding forwarding;

  /**
   * Starts a segment after the log's commit index.
   *
   * @param onForwardingStop must call {@link #sendEntries}. It runs only for a segment that has
   *     been the sole one.
   */
  SegmentWriter(
      StreamContext stream, long segmentId, List<Member> ensemble, Runnable onForwardingStop) {
    StreamLog log = stream.log();
    segment = new Segment(segmentId, log.getCommitIndex() + 1, log.getCommitOffset(), ensemble);
    header = log.createCheckpoint();
    members =
        ensemble.stream()
            .map(member -> new MemberWriter(stream, segment, member, header))
            .toArray(MemberWriter[]::new);
    forwarding =
        Arrays.stream(members)
            .filter(MemberWriter::isLocal)
            .findFirst()
            .map(
                local ->
                    new SegmentForwarding(
                        stream, segmentId, local, List.of(members), onForwardingStop))
            .orElse(null);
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

  boolean hasResponsiveQuorum(long maxSilenceNanos) {
    return countMembers(
            member ->
                member.isWorking() && !member.getTarget().getLink().isSilentFor(maxSilenceNanos))
        >= Segment.QUORUM;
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

  long getMinFreeBytes() {
    long minBytes = Long.MAX_VALUE;
    for (MemberWriter member : members) {
      if (member.isWorking() && !member.getTarget().isFull()) {
        minBytes = Math.min(minBytes, member.getTarget().getFreeBytes());
      }
    }
    return minBytes;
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

  void handleSynced(MemberWriter member, long syncedIndex) {
    member.handleSynced(syncedIndex);
    if (forwarding != null) {
      forwarding.handleSynced(member);
    }
  }

  void handleForwardingStatus(Target target, ForwardingStatus status) {
    MemberWriter member = findMember(target);
    if (forwarding != null && member != null) {
      forwarding.handleStatus(member, status);
    }
  }

  void sendEntries(boolean soleSegment) {
    if (forwarding != null) {
      // A segment that is not in the chain yet can be paced, limited or discarded.
      forwarding.prepareRoutes(/* mayStart= */ soleSegment);
    }
    for (MemberWriter member : members) {
      member.sendEntries(soleSegment);
    }
  }

  /** Sends the entries up to {@code lastIndex} only as fast as each member syncs them. */
  void paceEntries(long lastIndex) {
    Arrays.stream(members).forEach(member -> member.paceEntries(lastIndex));
  }

  /** Sends the entries after {@code lastIndex} only to {@code unlimitedMember}. */
  void limitEntries(long lastIndex, MemberWriter unlimitedMember) {
    Arrays.stream(members)
        .filter(member -> member != unlimitedMember)
        .forEach(member -> member.limitEntries(lastIndex));
  }

  /** Deletes what the members have stored. The segment must never have been proposed. */
  void discardEntries() {
    Arrays.stream(members).forEach(MemberWriter::discardEntries);
  }

  void reserveSessions(int sessionCount) {
    for (MemberWriter member : members) {
      member.reserveSessions(sessionCount);
    }
  }

  void checkProgress() {
    for (MemberWriter member : members) {
      member.checkProgress();
    }
  }

  void close() {
    header.bytes().release();
    if (forwarding != null) {
      forwarding.close();
    }
  }

  private long countMembers(Predicate<MemberWriter> predicate) {
    int count = 0;
    for (MemberWriter member : members) {
      count += predicate.test(member) ? 1 : 0;
    }
    return count;
  }
}
