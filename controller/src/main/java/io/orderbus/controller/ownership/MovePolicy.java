package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Weighs the move of a loaded stream against its cost. Every move stalls the stream. One to a
 * broker that is no follower stalls it for longer, since its followers and clients move too. See
 * journal/placement.md.
 */
final class MovePolicy {
  /** In ascending order. */
  enum Verdict {
    /**
     * It loads a saturated broker, or a broker's return would undo it. Only idle streams move so.
     */
    HARMFUL,
    /** The destination is no follower. */
    COSTLY,
    CHEAP,
    /** It relieves a saturated broker, or nodes with a multiple of the destination's load. */
    URGENT
  }

  private static final double URGENT_LOAD_RATIO = 2;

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

  boolean isDestination(NodeHealth broker) {
    return stability.isStable(broker) && !stability.sharesZoneWithFailedPath(broker);
  }

  /** Returns the scope of the moves with at least {@code minVerdict}. */
  MoveSearch.Scope createScope(Verdict minVerdict) {
    return new MoveSearch.Scope() {
      @Override
      public boolean isDestination(NodeHealth broker) {
        return MovePolicy.this.isDestination(broker);
      }

      @Override
      public boolean permitsTransfer(NodeHealth source, NodeHealth destination) {
        return evaluateMove(source, destination).compareTo(minVerdict) >= 0;
      }
    };
  }

  private Verdict evaluateMove(NodeHealth source, NodeHealth destination) {
    LoadModel loads = round.getLoads();
    if (loadsSaturatedBroker(source, destination)) {
      return Verdict.HARMFUL;
    }
    if (loadsSaturatedBroker(/* source= */ destination, /* destination= */ source)) {
      return Verdict.URGENT;
    }
    if (!allBrokersStable) {
      return Verdict.HARMFUL;
    }
    if (loads.getMeanLoad(source) >= URGENT_LOAD_RATIO * loads.getMeanLoad(destination)) {
      return Verdict.URGENT;
    }
    return loads.getFollowerIds(source).contains(destination.getNodeId())
        ? Verdict.CHEAP
        : Verdict.COSTLY;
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
