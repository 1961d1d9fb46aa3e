package io.orderbus.broker.targets;

import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the targets for one broker's new segments. A change rolls every stream that the broker
 * owns, so the current members have an advantage. See journal/design-audit.md.
 */
final class EnsembleSelector {
  private record Candidate(Target target, Target.Suitability suitability) {}

  private static final Comparator<Candidate> BY_SUITABILITY =
      Comparator.comparing(Candidate::suitability);

  private List<Member> ensemble = List.of();
  private List<Target> members = List.of();

  List<Member> getEnsemble() {
    return ensemble;
  }

  /** Returns the targets of {@link #getEnsemble}. */
  List<Target> getMembers() {
    return members;
  }

  /**
   * Returns whether {@code target} is slow while the other members, which get the same entries, are
   * not congested. Otherwise the load is the cause, and a roll would add to it.
   */
  boolean isOutlier(Target target) {
    return target.isReachable()
        && target.isSlow()
        && !members.isEmpty()
        && members.stream()
            .noneMatch(member -> member != target && member.getHealth().wasCongestedRecently());
  }

  /**
   * Takes each zone's best target, if it is as healthy as the second best of those. So an unhealthy
   * target is used only when the quorum needs it, and a problem that all share removes none.
   *
   * @param rankedTargets for each zone, its targets in order of preference
   */
  void updateEnsemble(List<List<Target>> rankedTargets) {
    rankedTargets.stream()
        .flatMap(List::stream)
        .filter(this::shouldHoldDown)
        .forEach(target -> target.reportFailure("it is slow to sync"));
    List<Candidate> candidates =
        rankedTargets.stream()
            .map(this::selectCandidate)
            .filter(candidate -> candidate.target.isReachable())
            .sorted(BY_SUITABILITY)
            .toList();
    if (candidates.size() < Segment.QUORUM) {
      ensemble = List.of();
      members = List.of();
      return;
    }
    Candidate lastOfQuorum = candidates.get(Segment.QUORUM - 1);
    members =
        candidates.stream()
            .filter(
                candidate ->
                    BY_SUITABILITY.compare(candidate, lastOfQuorum) <= 0
                        || shouldKeepMember(candidate.target))
            .limit(Segment.MAX_ENSEMBLE_SIZE)
            .map(Candidate::target)
            .sorted(Comparator.comparing(Target::getZone))
            .toList();
    List<Member> newEnsemble = members.stream().map(Target::toMember).toList();
    // Each tick of an owner compares the ensemble, which is fast for the same instance.
    if (!newEnsemble.equals(ensemble)) {
      ensemble = newEnsemble;
    }
  }

  /** Returns the healthiest of one zone's targets, and among equals the first. */
  private Candidate selectCandidate(List<Target> zoneTargets) {
    return zoneTargets.stream()
        .map(
            target ->
                new Candidate(
                    target,
                    target == zoneTargets.getFirst() || isMember(target)
                        ? target.getSuitability()
                        : target.getSuitabilityAsSubstitute()))
        .min(BY_SUITABILITY)
        .orElseThrow();
  }

  /** The hold-down of a target that is no member causes no roll, and prevents one. */
  private boolean shouldHoldDown(Target target) {
    return target.isReachable() && target.isSlow() && (!isMember(target) || isOutlier(target));
  }

  /** The hold-downs of targets that failed together end at different times, which needs no roll. */
  private boolean shouldKeepMember(Target target) {
    return target.getSuitability() == Target.Suitability.RECOVERING
        && ensemble.contains(target.toMember())
        && !target.getHealth().hasFailedRecently();
  }

  private boolean isMember(Target target) {
    return ensemble.stream().anyMatch(member -> member.targetId().equals(target.getId()));
  }
}
