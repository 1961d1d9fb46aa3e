package io.orderbus.protocol.health;

import io.orderbus.protocol.metadata.ClusterMetadata;
import java.util.Comparator;
import java.util.List;

/**
 * Whether a cluster is healthy, and if not, what it waits for and what to do.
 *
 * @param problems most urgent first. A healthy cluster can have some, such as a drain in progress.
 */
public record Diagnosis(Verdict verdict, List<Problem> problems) {

  /** Diagnoses {@code report}, whose metadata must be the whole state. */
  public static Diagnosis of(ClusterReport report) {
    Findings findings = new Findings();
    ClusterMetadata metadata = report.toMetadata();
    ReportedProblemChecks.checkConditions(report, metadata, findings);
    AccessChecks.checkDigests(report, findings);
    if (report.hasLeader()) {
      ControllerChecks.checkControllers(report, findings);
      ZoneChecks.checkZones(report, metadata, findings);
      new NodeChecks(report, metadata, findings).checkNodes();
      ConsistencyChecks.checkNodes(report, findings);
      new StreamChecks(report, metadata, findings).checkStreams();
    } else {
      new LeaderlessChecks(report, metadata, findings).checkCluster();
    }
    List<Problem> problems = findings.getProblems();
    return new Diagnosis(
        problems.stream()
            .map(problem -> problem.kind().getVerdict())
            .max(Comparator.naturalOrder())
            .orElse(Verdict.HEALTHY),
        problems);
  }
}
