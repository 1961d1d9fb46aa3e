package io.orderbus.protocol.health;

import io.orderbus.protocol.health.Problem.Kind;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMetadata;
import java.util.List;
import java.util.Optional;

/** Compares the zones of the controllers and of the registered nodes with the cluster's. */
final class ZoneChecks {
  private ZoneChecks() {}

  static void checkZones(ClusterReport report, ClusterMetadata metadata, Findings findings) {
    List<ControllerReport> running =
        report.controllers().stream()
            .filter(controller -> controller.state() != ControllerReport.State.UNREACHABLE)
            .toList();
    if (metadata.getZones().isEmpty() && running.size() < report.controllers().size()) {
      // The zone of the missing controller, which is a problem of its own, is unknown.
      return;
    }
    if (metadata.getZones().isEmpty()) {
      findings.add(
          Kind.WRONG_ZONE,
          running.stream().map(ControllerReport::controllerId).toList(),
          "the controllers run in the zones %s, and the other nodes in %s. Each of three zones needs one controller."
              .formatted(
                  running.stream().map(ControllerReport::zone).toList(), metadata.getNodeZones()),
          "Correct the zones, and restart the nodes whose zone you change.");
      return;
    }
    for (ControllerReport controller : running) {
      if (isMisplaced(controller, running, metadata)) {
        findings.add(
            Kind.WRONG_ZONE,
            controller.controllerId(),
            "has zone=%s, but each of the zones %s needs one controller."
                .formatted(controller.zone(), metadata.getZones()),
            "Run it in the zone that has no controller. To replace that zone, remove its nodes.");
      }
    }
    for (NodeMetadata node : metadata.getNodes()) {
      if (!metadata.getZones().contains(node.info().zone())) {
        findings.add(
            Kind.WRONG_ZONE,
            node.info().nodeId(),
            "registered with zone=%s, and the cluster's zones are %s."
                .formatted(node.info().zone(), metadata.getZones()),
            "Drain, stop and remove it, and start it with the correct zone.");
      }
    }
  }

  private static boolean isMisplaced(
      ControllerReport controller, List<ControllerReport> running, ClusterMetadata metadata) {
    String zone = controller.zone();
    boolean sharesZone = running.stream().filter(other -> other.zone().equals(zone)).count() > 1;
    return sharesZone
        ? !metadata.findControllerZone(controller.controllerId()).equals(Optional.of(zone))
        : !metadata.getZones().contains(zone);
  }
}
