package io.orderbus.protocol.health;

import io.orderbus.protocol.health.ControllerReport.State;
import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashSet;
import java.util.Set;

/**
 * Diagnoses a report without a leader. Its metadata says nothing about which nodes run now, so only
 * the conditions of the nodes that answer count.
 */
final class LeaderlessChecks {
  private final ClusterReport report;
  private final ClusterMetadata metadata;
  private final Findings findings;

  LeaderlessChecks(ClusterReport report, ClusterMetadata metadata, Findings findings) {
    this.report = report;
    this.metadata = metadata;
    this.findings = findings;
  }

  void checkCluster() {
    Set<String> zones = getReachedZones();
    if (zones.size() == 1 && metadata.getNodeZones().size() > 1) {
      String zone = zones.iterator().next();
      findings.add(
          Kind.MINORITY_VIEW,
          "zone " + zone,
          "reaches no node of another zone, so this status sees only a minority. If the other two zones run, they have a leader and commit.",
          "Ask for the status in another zone. Restore the network, or start the other zones.");
      checkStreams(
          "not served in zone %s; the state in the other zones is unknown.".formatted(zone),
          "Use the brokers of another zone.");
    } else {
      ControllerChecks.explainMissingQuorum(report, findings);
      checkStreams(
          "stopped: no broker that answers can commit to it, and a failover needs the controllers.",
          "Restore the controller quorum.");
    }
  }

  private void checkStreams(String description, String action) {
    Set<Integer> servedIds = new HashSet<>();
    report.conditions().forEach(condition -> servedIds.addAll(condition.servedStreamIds()));
    for (StreamMetadata stream : metadata.getStreams()) {
      if (!servedIds.contains(stream.streamId())) {
        findings.add(Kind.STREAM_UNAVAILABLE, stream.name(), description, action);
      }
    }
  }

  private Set<String> getReachedZones() {
    Set<String> zones = new HashSet<>();
    report.controllers().stream()
        .filter(controller -> controller.state() != State.UNREACHABLE)
        .forEach(controller -> zones.add(controller.zone()));
    metadata.getNodes().stream()
        .filter(
            node -> report.findCondition(node.info().nodeId()).isPresent() || answersProbes(node))
        .forEach(node -> zones.add(node.info().zone()));
    return zones;
  }

  private boolean answersProbes(NodeMetadata target) {
    return target.info().role() == Role.STORAGE
        && target.status() != NodeStatus.DOWN
        && metadata.getNodes().stream()
            .filter(node -> node.info().role() == Role.BROKER)
            .flatMap(broker -> report.findCondition(broker.info().nodeId()).stream())
            .anyMatch(broker -> !broker.unreachableTargetIds().contains(target.info().nodeId()));
  }
}
