package io.orderbus.protocol.health;

import io.orderbus.protocol.health.ControllerReport.State;
import io.orderbus.protocol.health.Problem.Kind;
import java.util.List;

/** Diagnoses the controllers' quorum. */
final class ControllerChecks {
  private static final String NO_QUORUM_EFFECT =
      "Streams whose owner and ensemble have kept running still commit, but there is no failover, trim or stream creation.";

  private ControllerChecks() {}

  static void checkControllers(ClusterReport report, Findings findings) {
    for (ControllerReport controller : report.controllers()) {
      String id = controller.controllerId();
      switch (controller.state()) {
        case UNREACHABLE ->
            findings.add(
                Kind.CONTROLLER_DOWN,
                id,
                "does not answer at %s. Metadata commits stop if another controller stops or restarts."
                    .formatted(controller.address()),
                "Start it. If its machine is lost, start it on another with an empty data_directory.");
        case JOINING ->
            findings.add(
                Kind.CONTROLLER_DOWN,
                id,
                "waits for the log status of %s."
                    .formatted(String.join(" and ", controller.awaitedIds())),
                "If this lasts, check that they have its address and can connect to it.");
        case ELECTING ->
            findings.add(
                Kind.CONTROLLER_DOWN,
                id,
                "does not hear the leader.",
                "If this lasts, check the network between the controllers.");
        case FOLLOWER, LEADER -> {}
      }
    }
  }

  static void explainMissingQuorum(ClusterReport report, Findings findings) {
    List<String> unreachableIds = getIds(report, State.UNREACHABLE);
    List<String> joiningIds = getIds(report, State.JOINING);
    if (unreachableIds.isEmpty()) {
      findings.add(
          Kind.NO_CONTROLLER_QUORUM,
          report.controllers().stream().map(ControllerReport::controllerId).toList(),
          "the controllers run, and have no leader. " + NO_QUORUM_EFFECT,
          "If this lasts, check their disks, and that each can connect to both others.");
    } else if (unreachableIds.size() == 1 && !joiningIds.isEmpty()) {
      findings.add(
          Kind.NO_CONTROLLER_QUORUM,
          unreachableIds,
          "unreachable, and after a restart %s cannot vote without its log status. %s"
              .formatted(String.join(" and ", joiningIds), NO_QUORUM_EFFECT),
          "Start it. If its disk is lost, start it with an empty data_directory, or run: orderbus node declare-lost "
              + unreachableIds.get(0));
    } else {
      findings.add(
          Kind.NO_CONTROLLER_QUORUM,
          unreachableIds,
          "unreachable, and no controller that answers has a leader. " + NO_QUORUM_EFFECT,
          "Start the controllers that are stopped, or restore the network to them.");
    }
  }

  private static List<String> getIds(ClusterReport report, State state) {
    return report.controllers().stream()
        .filter(controller -> controller.state() == state)
        .map(ControllerReport::controllerId)
        .toList();
  }
}
