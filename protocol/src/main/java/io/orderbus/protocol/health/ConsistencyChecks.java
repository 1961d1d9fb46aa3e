package io.orderbus.protocol.health;

import io.orderbus.protocol.health.NodeCondition.Setting;
import io.orderbus.protocol.health.Problem.Kind;
import java.util.Map;
import java.util.stream.Collectors;

/** Finds an upgrade or a change of settings that is incomplete. */
final class ConsistencyChecks {
  private ConsistencyChecks() {}

  static void checkNodes(ClusterReport report, Findings findings) {
    checkReleases(report, findings);
    checkFeatureLevel(report, findings);
    checkSettings(report, findings);
  }

  private static void checkReleases(ClusterReport report, Findings findings) {
    if (report.conditions().stream().map(NodeCondition::release).distinct().count() > 1) {
      for (NodeCondition condition : report.conditions()) {
        findings.add(
            Kind.MIXED_RELEASES,
            condition.nodeId(),
            "release %s, wire versions %s."
                .formatted(condition.release(), condition.wireVersions()),
            "Finish the rolling upgrade.");
      }
    }
  }

  private static void checkFeatureLevel(ClusterReport report, Findings findings) {
    UpgradeReadiness readiness = UpgradeReadiness.of(report);
    int level = report.metadata().featureLevel();
    // Metadata at version 0 has no level yet.
    if (report.metadata().version() > 0
        && readiness.newestLevel() > level
        && readiness.obstacles().isEmpty()) {
      findings.add(
          Kind.UPGRADE_NOT_FINALIZED,
          "cluster",
          "all nodes support feature level %d, and the cluster has level %d, so they can still return to the previous release."
              .formatted(readiness.newestLevel(), level),
          "To keep this release and enable its new formats, run: orderbus cluster finalize-upgrade");
    }
  }

  /** Lists all nodes by value: the majority does not have to be right. */
  private static void checkSettings(ClusterReport report, Findings findings) {
    Map<String, Long> valueCountsByName =
        report.conditions().stream()
            .flatMap(condition -> condition.sharedSettings().stream())
            .distinct()
            .collect(Collectors.groupingBy(Setting::name, Collectors.counting()));
    for (NodeCondition condition : report.conditions()) {
      for (Setting setting : condition.sharedSettings()) {
        if (valueCountsByName.getOrDefault(setting.name(), 0L) > 1) {
          findings.add(
              Kind.SETTINGS_DIFFER,
              condition.nodeId(),
              "%s=%s differs from the value on other nodes."
                  .formatted(setting.name(), setting.value()),
              "Give every node the same %s, and restart those that had another."
                  .formatted(setting.name()));
        }
      }
    }
  }
}
