package io.orderbus.broker.owner.takeover;

import io.orderbus.protocol.message.Readability;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.metadata.FenceEvidence;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** The replies of an ensemble to a fence, and whether they prove where its segment ends. */
final class FenceReplies {
  private final List<Member> ensemble;
  private final Predicate<String> isLost;
  private final Map<String, SegmentStatus> repliesByTargetId = new TreeMap<>();
  private final Set<String> damagedTargetIds = new HashSet<>();

  /** {@code isLost} tests whether an operator has declared that a target has lost its disk. */
  FenceReplies(List<Member> ensemble, Predicate<String> isLost) {
    this.isLost = isLost;
    this.ensemble = ensemble;
  }

  void add(String targetId, SegmentStatus reply) {
    repliesByTargetId.put(targetId, reply);
  }

  /** Forgets the replies, but not which targets are damaged. */
  void clear() {
    repliesByTargetId.clear();
  }

  /** Records that a target could not return an entry that it had reported. */
  void markDamaged(String targetId) {
    damagedTargetIds.add(targetId);
  }

  List<Member> getMissingMembers() {
    return ensemble.stream().filter(member -> findReply(member).isEmpty()).toList();
  }

  /** Returns the members whose reply includes the entry at {@code index}. */
  List<Member> getHolders(long index) {
    return ensemble.stream()
        .filter(member -> findReply(member).filter(reply -> reply.lastIndex() >= index).isPresent())
        .toList();
  }

  /** Returns the holders of {@code index}, if all members have replied and no holder can read. */
  List<String> getUnreadableHolderIds(long index) {
    List<String> holderIds =
        getHolders(index).stream()
            .filter(member -> !damagedTargetIds.contains(member.targetId()))
            .map(Member::targetId)
            .toList();
    boolean isUnreadable =
        holderIds.stream()
            .map(repliesByTargetId::get)
            .allMatch(
                reply -> reply != null && reply.readability() == Readability.ENTRY_UNREADABLE);
    return isUnreadable && getMissingMembers().isEmpty() ? holderIds : List.of();
  }

  /** Returns whether every committed entry is in some reply, and no further entry can commit. */
  boolean isSufficient() {
    return FenceEvidence.isSufficient(ensemble.stream().map(this::getEvidence).toList());
  }

  /** Returns the members that have replied, and have a new disk or found corruption. */
  List<String> getDamagedTargetIds() {
    return ensemble.stream()
        .filter(member -> findReply(member).isPresent() && !isIntact(member))
        .map(Member::targetId)
        .toList();
  }

  /**
   * Returns the lowest index that sufficient replies prove to cover every committed entry. An entry
   * that all members but one lack authoritatively can never commit, so the remaining member does
   * not count. Neither does a member that is marked as damaged. See spec/takeover.pml.
   */
  long getLastIndex() {
    return Arrays.stream(sortAuthoritativeIndexes())
        .skip(ensemble.size() - Segment.QUORUM)
        .findFirst()
        .orElseGet(this::getHighestIndex);
  }

  /**
   * Returns the last entry that is known to be committed: by an earlier owner, or because two
   * members report it authoritatively. A restarted member may report a failed write, which another
   * takeover has dropped.
   */
  long getCommitIndex() {
    long[] indexes = sortAuthoritativeIndexes();
    long quorumIndex =
        indexes.length < Segment.QUORUM ? -1 : indexes[indexes.length - Segment.QUORUM];
    return Math.max(quorumIndex, getMaximum(SegmentStatus::commitIndex));
  }

  /** Returns an index after which no entry has two copies. Only intact replies of all prove one. */
  long getReplicatedIndex() {
    if (!ensemble.stream().allMatch(this::isIntact)) {
      return Long.MAX_VALUE;
    }
    long[] indexes =
        repliesByTargetId.values().stream().mapToLong(SegmentStatus::lastIndex).sorted().toArray();
    return indexes[indexes.length - Segment.QUORUM];
  }

  long getCheckpointIndex() {
    return getMaximum(SegmentStatus::checkpointIndex);
  }

  private long[] sortAuthoritativeIndexes() {
    return ensemble.stream()
        .filter(member -> getEvidence(member) == FenceEvidence.AUTHORITATIVE)
        .flatMap(member -> findReply(member).stream())
        .mapToLong(SegmentStatus::lastIndex)
        .sorted()
        .toArray();
  }

  private long getHighestIndex() {
    return repliesByTargetId.entrySet().stream()
        .filter(reply -> !damagedTargetIds.contains(reply.getKey()))
        .mapToLong(reply -> reply.getValue().lastIndex())
        .max()
        .orElse(-1);
  }

  private long getMaximum(ToLongFunction<SegmentStatus> field) {
    return repliesByTargetId.values().stream().mapToLong(field).max().orElse(-1);
  }

  private FenceEvidence getEvidence(Member member) {
    SegmentStatus reply = repliesByTargetId.get(member.targetId());
    if (reply == null) {
      return isLost.test(member.targetId()) ? FenceEvidence.DAMAGED : FenceEvidence.SILENT;
    }
    if (!isIntact(member)) {
      return FenceEvidence.DAMAGED;
    }
    boolean isSameRun = reply.bootId() == member.bootId();
    return isSameRun ? FenceEvidence.AUTHORITATIVE : FenceEvidence.RESTARTED;
  }

  private boolean isIntact(Member member) {
    return !damagedTargetIds.contains(member.targetId())
        && findReply(member)
            .filter(reply -> reply.intact() && reply.diskId() == member.diskId())
            .isPresent();
  }

  private Optional<SegmentStatus> findReply(Member member) {
    return Optional.ofNullable(repliesByTargetId.get(member.targetId()));
  }
}
