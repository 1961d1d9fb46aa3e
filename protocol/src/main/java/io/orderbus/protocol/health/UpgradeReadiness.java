package io.orderbus.protocol.health;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Whether the feature level can rise.
 *
 * @param newestLevel the highest level that the cluster has, or that any reporting node supports
 * @param obstacles for each node that may lack {@code newestLevel}, the reason. It is empty if the
 *     cluster has that level.
 */
public record UpgradeReadiness(int newestLevel, List<String> obstacles) {
  /** Checks the controllers, and each node but the lost targets. Needs the whole metadata. */
  public static UpgradeReadiness of(ClusterReport report) {
    int currentLevel = report.metadata().featureLevel();
    int newestLevel =
        report.conditions().stream()
            .mapToInt(condition -> condition.wireVersions().max())
            .reduce(currentLevel, Math::max);
    if (newestLevel == currentLevel) {
      return new UpgradeReadiness(newestLevel, List.of());
    }
    Stream<String> nodeIds =
        Stream.concat(
            report.controllers().stream().map(ControllerReport::controllerId),
            report.toMetadata().getNodes().stream()
                .filter(node -> !node.mode().isLost())
                .map(node -> node.info().nodeId()));
    return new UpgradeReadiness(
        newestLevel,
        nodeIds.flatMap(nodeId -> findObstacle(report, nodeId, newestLevel).stream()).toList());
  }

  public String formatObstacles() {
    return "the feature level cannot rise to %d: %s. Start each of these nodes with the new release, or remove it"
        .formatted(newestLevel, String.join("; ", obstacles));
  }

  private static Optional<String> findObstacle(ClusterReport report, String nodeId, int level) {
    NodeCondition condition = report.findCondition(nodeId).orElse(null);
    if (condition == null) {
      return Optional.of(nodeId + " does not report its release");
    }
    int maxLevel = condition.wireVersions().max();
    return maxLevel >= level
        ? Optional.empty()
        : Optional.of(
            "%s has release %s, which supports levels up to %d"
                .formatted(nodeId, condition.release(), maxLevel));
  }
}
