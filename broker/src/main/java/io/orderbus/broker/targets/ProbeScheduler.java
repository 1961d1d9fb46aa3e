package io.orderbus.broker.targets;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Chooses the targets of each round of probes, so that their number does not grow with the cluster.
 * The others are in standby, and are probed in turn. See journal/control-traffic.md.
 */
final class ProbeScheduler {
  private final Set<String> suspectZones = new HashSet<>();
  private long roundCount;

  /**
   * Returns whether the path to {@code zone} may have failed, so that no link should be in standby.
   */
  boolean isSuspect(String zone) {
    return suspectZones.contains(zone);
  }

  /**
   * Sends one round.
   *
   * @param rankedTargets for each zone, its targets in order of preference
   */
  void sendProbes(List<List<Target>> rankedTargets, Predicate<Target> isInUse) {
    suspectZones.clear();
    List<Target> standbyTargets = new ArrayList<>();
    for (List<Target> zoneTargets : rankedTargets) {
      Predicate<Target> isNeeded = isInUse.or(zoneTargets.getFirst()::equals);
      if (zoneTargets.stream().filter(isNeeded).anyMatch(target -> !target.isResponsive())) {
        suspectZones.add(zoneTargets.getFirst().getZone());
      }
      for (Target target : zoneTargets) {
        boolean standby =
            !isSuspect(target.getZone())
                && !isNeeded.test(target)
                && target.isResponsive()
                && target.getSuitability() == Target.Suitability.HEALTHY;
        target.setStandby(standby);
        if (standby) {
          standbyTargets.add(target);
        } else {
          target.sendProbe();
        }
      }
    }
    if (!standbyTargets.isEmpty()) {
      standbyTargets.get(Math.floorMod(roundCount++, standbyTargets.size())).sendProbe();
    }
  }
}
