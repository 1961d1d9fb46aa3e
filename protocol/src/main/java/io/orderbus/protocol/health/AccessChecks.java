package io.orderbus.protocol.health;

import java.util.List;
import java.util.function.Function;

/** Finds a change of the rights or the authorities that has reached only some nodes. */
final class AccessChecks {
  private AccessChecks() {}

  static void checkDigests(ClusterReport report, Findings findings) {
    List<NodeCondition> conditions =
        report.conditions().stream()
            .filter(condition -> !condition.accessDigests().equals(AccessDigests.NONE))
            .toList();
    compareDigests(
        conditions.stream().filter(node -> !node.accessDigests().rights().isEmpty()).toList(),
        "rights file",
        node -> node.accessDigests().rights(),
        findings);
    compareDigests(conditions, "ca.crt", node -> node.accessDigests().authorities(), findings);
  }

  /** Lists all nodes by digest: the majority does not have to be right. */
  private static void compareDigests(
      List<NodeCondition> conditions,
      String fileName,
      Function<NodeCondition, String> digest,
      Findings findings) {
    if (conditions.stream().map(digest).distinct().count() > 1) {
      for (NodeCondition condition : conditions) {
        findings.add(
            Problem.Kind.RIGHTS_DIFFER,
            condition.nodeId(),
            "the %s in force (digest %s) differs from that of other nodes."
                .formatted(fileName, digest.apply(condition)),
            "Copy the current %s to every node.".formatted(fileName));
      }
    }
  }
}
