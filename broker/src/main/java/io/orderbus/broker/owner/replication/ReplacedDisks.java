package io.orderbus.broker.owner.replication;

import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.Comparator;
import java.util.List;

/**
 * Limits a new ensemble to one target that the chain also names with another disk.
 *
 * <p>A new disk looks like a data directory that is unmounted or set wrongly, and what it stores
 * disappears when an operator corrects that. With this limit, every entry and every repaired copy
 * is also on a disk that the correction leaves in place.
 */
public final class ReplacedDisks {
  private List<Member> lastPreferred = List.of();
  private List<Segment> lastChain = List.of();
  private List<Member> ensemble = List.of();

  /** Returns the permitted members of {@code preferred}, or none if they are no quorum. */
  public List<Member> restrictEnsemble(List<Member> preferred, List<Segment> chain) {
    if (!preferred.equals(lastPreferred) || !chain.equals(lastChain)) {
      ensemble = computeEnsemble(preferred, chain);
    }
    lastPreferred = preferred;
    lastChain = chain;
    return ensemble;
  }

  private static List<Member> computeEnsemble(List<Member> preferred, List<Segment> chain) {
    List<Member> members = chain.stream().flatMap(segment -> segment.ensemble().stream()).toList();
    List<Member> excluded =
        preferred.stream()
            .filter(
                candidate -> members.stream().anyMatch(member -> replacesDisk(candidate, member)))
            // A target that already stores a segment on its current disk keeps the permission.
            .sorted(
                Comparator.comparing(
                    candidate ->
                        members.stream()
                            .noneMatch(member -> member.diskId() == candidate.diskId())))
            .skip(1)
            .toList();
    List<Member> permitted =
        excluded.isEmpty()
            ? preferred
            : preferred.stream().filter(member -> !excluded.contains(member)).toList();
    return permitted.size() < Segment.QUORUM ? List.of() : permitted;
  }

  private static boolean replacesDisk(Member candidate, Member member) {
    return member.targetId().equals(candidate.targetId()) && member.diskId() != candidate.diskId();
  }
}
