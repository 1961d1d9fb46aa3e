package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import java.util.List;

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

  private final LoadModel loads;
  private final List<NodeHealth> saturatedBrokers;

  private final boolean allBrokersStable;

  MovePolicy(
      ClusterMetadata metadata, ClusterHealth health, BrokerStability stability, LoadModel loads) {
    this.loads = loads;
    this.saturatedBrokers =
        health.getUpBrokers().stream()
            .filter(broker -> broker.getPathStatus().loopSaturated())
            .toList();
    this.allBrokersStable =
        metadata.getNodes().stream()
            .filter(node -> node.info().role() == Role.BROKER && node.mode() != NodeMode.DRAINED)
            .flatMap(node -> health.findNode(node.info().nodeId()).stream())
            .allMatch(stability::isStable);
  }

  Verdict evaluateMove(NodeHealth source, NodeHealth destination) {
    if (saturatedBrokers.stream()
        .anyMatch(broker -> loads.getLoadChange(broker, source, destination) > 0)) {
      return Verdict.HARMFUL;
    }
    if (saturatedBrokers.stream()
        .anyMatch(broker -> loads.getLoadChange(broker, source, destination) < 0)) {
      return Verdict.URGENT;
    }
    if (!allBrokersStable) {
      return Verdict.HARMFUL;
    }
    if (loads.getMeanLoad(source) >= URGENT_LOAD_RATIO * loads.getMeanLoad(destination)) {
      return Verdict.URGENT;
    }
    return loads.isFollower(destination, source) ? Verdict.CHEAP : Verdict.COSTLY;
  }
}
