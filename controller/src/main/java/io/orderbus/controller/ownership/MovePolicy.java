package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The moves that balancing may make. Under load, none adds load to a saturated broker. While a
 * broker is down or in its hold-down, its return would undo a move, so a move must then relieve a
 * saturated broker. See journal/placement.md.
 */
final class MovePolicy implements MoveSearch.Scope {
  private final AssignmentRound round;
  private final BrokerStability stability;
  private final Set<String> saturatedBrokerIds;
  private final boolean allBrokersStable;

  MovePolicy(ClusterMetadata metadata, AssignmentRound round, BrokerStability stability) {
    this.round = round;
    this.stability = stability;
    this.saturatedBrokerIds =
        round.getHealth().getUpBrokers().stream()
            .filter(broker -> broker.getPathStatus().loopSaturated())
            .map(NodeHealth::getNodeId)
            .collect(Collectors.toSet());
    this.allBrokersStable =
        metadata.getNodes().stream()
            .filter(node -> node.info().role() == Role.BROKER && node.mode() != NodeMode.DRAINED)
            .flatMap(node -> round.getHealth().findNode(node.info().nodeId()).stream())
            .allMatch(stability::isStable);
  }

  /** Returns whether no broker is down or in its hold-down. */
  boolean areAllBrokersStable() {
    return allBrokersStable;
  }

  @Override
  public boolean isDestination(NodeHealth broker) {
    return stability.isStable(broker) && !stability.sharesZoneWithFailedPath(broker);
  }

  @Override
  public boolean permitsTransfer(NodeHealth source, NodeHealth destination) {
    // Without load, a move costs nothing.
    if (round.getStreams().getTotalWeight() == round.getStreams().getStreamCount()) {
      return true;
    }
    return !loadsSaturatedBroker(source, destination)
        && (allBrokersStable
            || loadsSaturatedBroker(/* source= */ destination, /* destination= */ source));
  }

  /** Only the destination and its followers can gain load. */
  private boolean loadsSaturatedBroker(NodeHealth source, NodeHealth destination) {
    if (saturatedBrokerIds.contains(destination.getNodeId())) {
      return true;
    }
    for (String followerId : round.getLoads().getFollowerIds(destination)) {
      if (saturatedBrokerIds.contains(followerId)
          && round.getLoads().getLoadChange(followerId, source, destination) > 0) {
        return true;
      }
    }
    return false;
  }
}
