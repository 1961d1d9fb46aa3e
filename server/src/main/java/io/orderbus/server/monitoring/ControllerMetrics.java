package io.orderbus.server.monitoring;

import io.orderbus.controller.ControllerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.Diagnosis;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.Verdict;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import io.prometheus.metrics.model.snapshots.Labels;

/**
 * Converts a controller's view to metrics; see docs/monitoring.md. Only the leader exports the
 * cluster's metrics, since another controller's metadata can be stale.
 */
final class ControllerMetrics {
  private final NodeConfig config;
  private final LoopQuery<ClusterReport> query;

  ControllerMetrics(NodeConfig config, EventLoop loop, ControllerNode controller) {
    this.config = config;
    this.query = LoopQuery.of(loop, controller::createReport);
  }

  void addMetrics(MetricSet metrics) throws UnavailableException {
    ClusterReport report = query.getResult();
    boolean isLeader =
        report.controllers().stream()
            .anyMatch(
                controller ->
                    controller.controllerId().equals(config.nodeId())
                        && controller.state() == ControllerReport.State.LEADER);
    metrics.addGauge(
        "orderbus_controller_leader", "Whether this controller is the leader.", isLeader ? 1 : 0);
    if (isLeader) {
      ClusterView view = new ClusterView(report);
      Labels labels = Labels.of("cluster_id", config.clusterId());
      addDiagnosis(metrics, labels, view.getDiagnosis());
      addNodes(metrics, labels, view);
      for (StreamMetadata stream : view.getMetadata().getStreams()) {
        addStream(metrics, labels.add("stream", stream.name()), view, stream);
      }
    }
  }

  private static void addDiagnosis(MetricSet metrics, Labels labels, Diagnosis diagnosis) {
    for (Verdict verdict : Verdict.values()) {
      metrics.addGauge(
          "orderbus_cluster_health",
          "1 for the verdict of cluster status, otherwise 0.",
          labels.add("verdict", MetricSet.formatName(verdict)),
          verdict == diagnosis.verdict() ? 1 : 0);
    }
    for (Problem.Kind kind : Problem.Kind.values()) {
      metrics.addGauge(
          "orderbus_cluster_problems",
          "Problems of this kind that cluster status lists.",
          labels.add("kind", MetricSet.formatName(kind)),
          (double) diagnosis.problems().stream().filter(problem -> problem.kind() == kind).count());
    }
  }

  /** Leaves out the nodes that an operator has drained or declared lost. */
  private static void addNodes(MetricSet metrics, Labels labels, ClusterView view) {
    for (ControllerReport controller : view.getReport().controllers()) {
      addNode(
          metrics,
          labels,
          controller.controllerId(),
          Role.CONTROLLER,
          controller.state().compareTo(ControllerReport.State.FOLLOWER) >= 0);
    }
    for (NodeMetadata node : view.getMetadata().getNodes()) {
      if (node.mode() == NodeMode.ACTIVE) {
        NodeInfo info = node.info();
        addNode(
            metrics, labels.add("zone", info.zone()), info.nodeId(), info.role(), view.isUp(node));
      }
    }
  }

  private static void addNode(
      MetricSet metrics, Labels labels, String nodeId, Role role, boolean isUp) {
    metrics.addGauge(
        "orderbus_cluster_node_up",
        "Whether the controllers consider the node running.",
        labels.add("node", nodeId).add("role", MetricSet.formatName(role)),
        isUp ? 1 : 0);
  }

  private static void addStream(
      MetricSet metrics, Labels labels, ClusterView view, StreamMetadata stream) {
    metrics.addGauge(
        "orderbus_stream_available",
        "Whether the stream has an owner that can commit.",
        labels,
        view.isAvailable(stream) ? 1 : 0);
    metrics.addGauge(
        "orderbus_stream_replicas",
        "Zones that store the stream's new records.",
        labels,
        view.getReplicaZones(stream).size());
    metrics.addGauge(
        "orderbus_stream_epoch",
        "Number of times that the stream was assigned an owner.",
        labels,
        stream.epoch());
  }
}
