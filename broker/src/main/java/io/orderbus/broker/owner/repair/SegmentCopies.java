package io.orderbus.broker.owner.repair;

import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What one audit has found on the members of a closed segment. */
final class SegmentCopies {
  private final Segment segment;
  private final long lastIndex;
  private final Map<Member, SegmentStatus> statusesByReadableMember = new HashMap<>();
  private int damagedCount;
  private int unavailableCount;

  SegmentCopies(Segment segment, long lastIndex) {
    this.segment = segment;
    this.lastIndex = lastIndex;
  }

  void addReadableMember(Member member, SegmentStatus status) {
    statusesByReadableMember.put(member, status);
  }

  /** Counts a member that has found corruption, or has lost its disk. */
  void addDamagedMember() {
    damagedCount++;
  }

  /** Counts a member that is silent or cannot read its files. Its copy may return. */
  void addUnavailableMember() {
    unavailableCount++;
  }

  /** Returns whether every member was added. */
  boolean isComplete() {
    return statusesByReadableMember.size() + damagedCount + unavailableCount
        == segment.ensemble().size();
  }

  Segment getSegment() {
    return segment;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns the members that can return every entry. */
  List<Member> getHolders() {
    return segment.ensemble().stream()
        .filter(member -> getReadableIndex(member) >= lastIndex)
        .toList();
  }

  boolean hasDamagedMember() {
    return damagedCount > 0;
  }

  boolean lacksQuorum() {
    return getHolders().size() < Segment.QUORUM;
  }

  /** Returns whether the return of the unavailable members would not restore a quorum. */
  boolean hasLostQuorum() {
    return getHolders().size() + unavailableCount < Segment.QUORUM;
  }

  /** Returns the last entry that two members can return, or -1. */
  long getQuorumIndex() {
    return segment.getQuorumIndex(index -> getReadableIndex(segment.ensemble().get(index)));
  }

  /** Returns the size of the largest readable copy, without its trimmed entries. */
  long getStoredBytes() {
    return statusesByReadableMember.values().stream()
        .mapToLong(SegmentStatus::storedBytes)
        .max()
        .orElse(0);
  }

  private long getReadableIndex(Member member) {
    SegmentStatus status = statusesByReadableMember.get(member);
    return status == null ? -1 : status.lastIndex();
  }
}
