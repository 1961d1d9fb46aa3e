package io.orderbus.server.monitoring;

import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.Diagnosis;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** A controller's report, and what follows from it for each node and stream. */
final class ClusterView {
  private static final Set<Problem.Kind> STREAM_OUTAGES =
      Set.of(
          Problem.Kind.STREAM_DATA_MISSING,
          Problem.Kind.STREAM_WAITS_FOR_TARGETS,
          Problem.Kind.STREAM_UNAVAILABLE);

  private final ClusterReport report;
  private final ClusterMetadata metadata;
  private final Diagnosis diagnosis;
  private final Set<String> unavailableStreamNames;
  private final boolean lacksSpace;
  private final boolean areCommitsStalled;

  ClusterView(ClusterReport report) {
    this.report = report;
    this.metadata = report.toMetadata();
    this.areCommitsStalled = report.areCommitsStalled();
    this.diagnosis = Diagnosis.of(report);
    this.lacksSpace =
        diagnosis.problems().stream().anyMatch(problem -> problem.kind() == Problem.Kind.NO_SPACE);
    this.unavailableStreamNames =
        diagnosis.problems().stream()
            .filter(problem -> STREAM_OUTAGES.contains(problem.kind()))
            .flatMap(problem -> problem.subjects().stream())
            .collect(Collectors.toSet());
  }

  ClusterReport getReport() {
    return report;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  Diagnosis getDiagnosis() {
    return diagnosis;
  }

  boolean isAvailable(StreamMetadata stream) {
    return !lacksSpace && !unavailableStreamNames.contains(stream.name());
  }

  boolean isUp(NodeMetadata node) {
    return areCommitsStalled
        ? report.findCondition(node.info().nodeId()).isPresent()
        : node.status() != NodeStatus.DOWN;
  }

  /** Returns the zones whose member of the open segment's ensemble can still store its entries. */
  List<String> getReplicaZones(StreamMetadata stream) {
    return stream.findOpenSegment().map(Segment::ensemble).orElse(List.of()).stream()
        .filter(this::isRunning)
        .map(Member::zone)
        .toList();
  }

  private boolean isRunning(Member member) {
    return metadata
        .findNode(member.targetId())
        .filter(node -> isUp(node) && node.info().bootId() == member.bootId())
        .isPresent();
  }
}
