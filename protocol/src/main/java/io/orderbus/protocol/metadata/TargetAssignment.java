package io.orderbus.protocol.metadata;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The target of each group in one zone. A group gets a target on the host of its broker in that
 * zone, unless that would give the target more than an even share of the groups, rounded up. If all
 * or none of the zone's nodes share a host, the result is round-robin. It ignores the nodes'
 * status, so that a failure affects no other group. See journal/host-placement.md.
 */
final class TargetAssignment {
  private static final int UNASSIGNED = -1;

  private final List<NodeMetadata> targets;
  private final int[] targetIndexesByGroup;
  private final int[] groupCountsByTarget;
  private final List<NodeMetadata> orderedTargets;

  /**
   * Assigns {@code groupCount} groups, of which the n-th uses the n-th of {@code brokers}, modulo
   * their number.
   *
   * @param brokers the zone's brokers by rank, possibly none
   * @param targets the zone's targets by rank, at least one
   */
  TargetAssignment(List<NodeMetadata> brokers, List<NodeMetadata> targets, int groupCount) {
    this.targets = targets;
    targetIndexesByGroup = new int[groupCount];
    groupCountsByTarget = new int[targets.size()];
    Arrays.fill(targetIndexesByGroup, UNASSIGNED);
    if (!brokers.isEmpty()) {
      assignLocalTargets(brokers);
    }
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      if (targetIndexesByGroup[groupIndex] == UNASSIGNED) {
        assignLeastUsedTarget(groupIndex, targetIndex -> true);
      }
    }
    orderedTargets =
        IntStream.concat(Arrays.stream(targetIndexesByGroup), IntStream.range(0, targets.size()))
            .distinct()
            .mapToObj(targets::get)
            .toList();
  }

  NodeMetadata getTarget(int groupIndex) {
    return targets.get(targetIndexesByGroup[groupIndex]);
  }

  /**
   * Returns the targets in the order of their first group, followed by the unused ones. With one
   * broker and one target per host, this is the brokers' order, so the substitutes for the two
   * nodes of a failed host share a host too.
   */
  List<NodeMetadata> getOrderedTargets() {
    return orderedTargets;
  }

  private void assignLocalTargets(List<NodeMetadata> brokers) {
    int groupCount = targetIndexesByGroup.length;
    int maxGroupsPerTarget = (groupCount + targets.size() - 1) / targets.size();
    for (int groupIndex = 0; groupIndex < groupCount; groupIndex++) {
      String brokerHost = getHost(brokers.get(groupIndex % brokers.size()));
      assignLeastUsedTarget(
          groupIndex,
          targetIndex ->
              groupCountsByTarget[targetIndex] < maxGroupsPerTarget
                  && getHost(targets.get(targetIndex)).equalsIgnoreCase(brokerHost));
    }
  }

  /** Leaves the group unassigned if {@code isEligible} accepts no target's index. */
  private void assignLeastUsedTarget(int groupIndex, IntPredicate isEligible) {
    IntStream.range(0, targets.size())
        .filter(isEligible)
        .boxed()
        .min(Comparator.comparingInt(targetIndex -> groupCountsByTarget[targetIndex]))
        .ifPresent(
            targetIndex -> {
              targetIndexesByGroup[groupIndex] = targetIndex;
              groupCountsByTarget[targetIndex]++;
            });
  }

  private static String getHost(NodeMetadata node) {
    return node.info().address().host();
  }
}
