package io.orderbus.client.internal;

import io.orderbus.client.ClusterStatus;
import io.orderbus.client.ClusterStatus.State;
import io.orderbus.client.NodeDescription;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.Diagnosis;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.Verdict;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Converts a {@link ClusterReport} to the public types. */
final class ClusterStatuses {
  private ClusterStatuses() {}

  static ClusterStatus toStatus(ClusterReport report) {
    Diagnosis diagnosis = Diagnosis.of(report);
    ClusterMetadata metadata = report.toMetadata();
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    for (ControllerReport controller : report.controllers()) {
      State state =
          controller.state() == ControllerReport.State.UNREACHABLE
              ? State.DOWN
              : State.valueOf(controller.state().name());
      nodes.add(
          createNode(
              report,
              controller.controllerId(),
              Role.CONTROLLER,
              controller.zone(),
              controller.address(),
              state,
              0));
    }
    for (NodeMetadata node : metadata.getNodes()) {
      NodeInfo info = node.info();
      int streamCount = metadata.getStreamsOn(info.nodeId()).size();
      State state = isStatusCurrent(report, node) ? getState(node, streamCount) : State.UNKNOWN;
      nodes.add(
          createNode(
              report, info.nodeId(), info.role(), info.zone(), info.address(), state, streamCount));
    }
    nodes.sort(
        Comparator.comparing(ClusterStatus.Node::role)
            .reversed()
            .thenComparing(ClusterStatus.Node::zone));
    return new ClusterStatus(
        toVerdict(diagnosis.verdict()),
        diagnosis.problems().stream().map(ClusterStatuses::toProblem).toList(),
        List.copyOf(nodes),
        metadata.getStreams().size(),
        metadata.getVersion() == 0 ? 0 : metadata.getFeatureLevel());
  }

  /** While commits are stalled, a status counts only if it agrees with the node's reporting. */
  private static boolean isStatusCurrent(ClusterReport report, NodeMetadata node) {
    boolean isReporting = report.findCondition(node.info().nodeId()).isPresent();
    return report.hasLeader()
        && (!report.areCommitsStalled() || isReporting == (node.status() != NodeStatus.DOWN));
  }

  private static State getState(NodeMetadata node, int streamCount) {
    if (node.mode().isLost()) {
      return State.LOST;
    }
    boolean drained =
        node.mode() == NodeMode.DRAINED && node.status() != NodeStatus.DOWN && streamCount == 0;
    return drained ? State.DRAINED : State.valueOf(node.status().name());
  }

  private static ClusterStatus.Node createNode(
      ClusterReport report,
      String nodeId,
      Role role,
      String zone,
      Address address,
      State state,
      int streamCount) {
    Optional<NodeCondition> condition = report.findCondition(nodeId);
    return new ClusterStatus.Node(
        nodeId,
        NodeDescription.Role.valueOf(role.name()),
        zone,
        address.toString(),
        state,
        streamCount,
        condition.map(NodeCondition::release).orElse(""),
        condition.map(known -> known.wireVersions().toString()).orElse(""));
  }

  private static ClusterStatus.Problem toProblem(Problem problem) {
    return new ClusterStatus.Problem(
        problem.kind().name().toLowerCase(Locale.ROOT),
        toVerdict(problem.kind().getVerdict()),
        problem.subjects(),
        problem.description(),
        problem.action());
  }

  private static ClusterStatus.Verdict toVerdict(Verdict verdict) {
    return ClusterStatus.Verdict.valueOf(verdict.name());
  }
}
