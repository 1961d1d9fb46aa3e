package io.orderbus.protocol.health;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;

/** Adds the problems that the nodes report. They need no controller quorum. */
final class ReportedProblemChecks {
  private ReportedProblemChecks() {}

  static void checkConditions(ClusterReport report, ClusterMetadata metadata, Findings findings) {
    for (NodeCondition condition : report.conditions()) {
      for (ReportedProblem problem : condition.problems()) {
        List<String> subjects =
            problem.streamIds().isEmpty()
                ? List.of(condition.nodeId())
                : problem.streamIds().stream()
                    .flatMap(streamId -> metadata.findStream(streamId).stream())
                    .map(StreamMetadata::name)
                    .toList();
        if (!subjects.isEmpty()) {
          findings.add(problem.kind(), subjects, problem.description(), problem.action());
        }
      }
    }
  }
}
