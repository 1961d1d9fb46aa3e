package io.orderbus.controller.state;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Keeps each node in its group when another node joins or leaves. The n-th nodes of the zones form
 * a group, so any shift of a zone's order would roll the streams of all later groups.
 */
final class GroupTransitions {
  private static final int FEATURE_LEVEL = 4;

  private GroupTransitions() {}

  /**
   * Returns {@code changed} with its rank, and each other node whose rank changes. A node that
   * joins a zone is its last, and the last replaces one that leaves.
   */
  static List<NodeMetadata> assignRanks(ClusterMetadata metadata, NodeMetadata changed) {
    Optional<NodeMetadata> previous = metadata.findNode(changed.info().nodeId());
    boolean isMember = changed.mode() != NodeMode.REMOVED;
    if (isMember && previous.filter(node -> hasSameRoleAndZone(node, changed)).isPresent()) {
      return List.of(changed.withRank(previous.orElseThrow().rank(), changed.version()));
    }
    if (metadata.getFeatureLevel() < FEATURE_LEVEL || changed.info().role() == Role.CONTROLLER) {
      return List.of(changed);
    }
    List<NodeMetadata> nodes = new ArrayList<>();
    previous.ifPresent(node -> nodes.addAll(rankWithout(metadata, node, changed.version())));
    if (isMember) {
      nodes.addAll(rankWith(metadata, changed));
    } else {
      nodes.add(changed);
    }
    return List.copyOf(nodes);
  }

  private static List<NodeMetadata> rankWith(ClusterMetadata metadata, NodeMetadata added) {
    List<NodeMetadata> order = listZoneNodes(metadata, added);
    // The nodes of a new cluster register in any order, and their ids select the groups.
    if (order.stream().allMatch(node -> node.rank() == 0)
        && metadata.getStreams().stream().allMatch(stream -> stream.chain().isEmpty())) {
      return List.of(added);
    }
    order.add(added);
    return listRankChanges(order, added.version());
  }

  private static List<NodeMetadata> rankWithout(
      ClusterMetadata metadata, NodeMetadata removed, long version) {
    List<NodeMetadata> order = listZoneNodes(metadata, removed);
    Collections.swap(order, order.indexOf(removed), order.size() - 1);
    order.removeLast();
    return listRankChanges(order, version);
  }

  private static List<NodeMetadata> listRankChanges(List<NodeMetadata> order, long version) {
    return IntStream.range(0, order.size())
        .filter(index -> order.get(index).rank() != index + 1)
        .mapToObj(index -> order.get(index).withRank(index + 1, version))
        .toList();
  }

  private static List<NodeMetadata> listZoneNodes(ClusterMetadata metadata, NodeMetadata node) {
    return new ArrayList<>(metadata.getZoneNodes(node.info().role(), node.info().zone()));
  }

  private static boolean hasSameRoleAndZone(NodeMetadata first, NodeMetadata second) {
    return first.info().role() == second.info().role()
        && first.info().zone().equals(second.info().zone());
  }
}
