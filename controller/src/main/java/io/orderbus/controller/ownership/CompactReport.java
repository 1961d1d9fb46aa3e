package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.protocol.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link HealthReport} as controllers exchange it. Brokers normally all reach the same targets,
 * so each distinct list is sent once, and the size does not grow with brokers times targets.
 *
 * @param report its heartbeats have no {@code reachableTargetIds}
 * @param listIndexes for each observation, the index of those ids in {@code targetIdLists}
 */
public record CompactReport(
    HealthReport report, List<List<String>> targetIdLists, List<Integer> listIndexes) {

  public static CompactReport of(HealthReport report) {
    List<Observation> observations = new ArrayList<>();
    List<List<String>> targetIdLists = new ArrayList<>();
    List<Integer> listIndexes = new ArrayList<>();
    for (Observation observation : report.observations()) {
      List<String> targetIds = observation.heartbeat().reachableTargetIds();
      int listIndex = targetIdLists.indexOf(targetIds);
      if (listIndex < 0) {
        listIndex = targetIdLists.size();
        targetIdLists.add(targetIds);
      }
      listIndexes.add(listIndex);
      observations.add(replaceTargetIds(observation, List.of()));
    }
    return new CompactReport(
        new HealthReport(report.complete(), observations), targetIdLists, listIndexes);
  }

  /**
   * Returns the original report.
   *
   * @throws MalformedDataException if {@code listIndexes} does not match the other components
   */
  public HealthReport expandReport() {
    if (listIndexes.size() != report.observations().size()
        || listIndexes.stream().anyMatch(index -> index < 0 || index >= targetIdLists.size())) {
      throw new MalformedDataException("a health report has invalid listIndexes=" + listIndexes);
    }
    List<Observation> observations = new ArrayList<>();
    for (int index = 0; index < listIndexes.size(); index++) {
      List<String> targetIds = targetIdLists.get(listIndexes.get(index));
      observations.add(replaceTargetIds(report.observations().get(index), targetIds));
    }
    return new HealthReport(report.complete(), observations);
  }

  private static Observation replaceTargetIds(Observation observation, List<String> targetIds) {
    return new Observation(
        observation.heartbeat().withReachableTargetIds(targetIds), observation.ageTicks());
  }
}
