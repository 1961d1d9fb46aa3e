package io.orderbus.protocol.metadata;

import java.util.Collection;
import java.util.List;

/**
 * The storage targets that a broker may ask for the rights in place of a controller quorum. A
 * change waits until the witnesses that lack it are in one zone, and a broker needs answers from
 * two. So one of those has every confirmed change.
 */
public final class RightsWitnesses {
  private RightsWitnesses() {}

  /** Omits the targets that an operator has declared lost, or has drained and stopped. */
  public static List<NodeMetadata> listWitnesses(Collection<NodeMetadata> nodes) {
    return nodes.stream()
        .filter(node -> node.info().role() == Role.STORAGE && !node.mode().isLost())
        .filter(target -> target.status() != NodeStatus.DOWN || !target.mode().isDrained())
        .toList();
  }

  /** Returns whether the answers of {@code witnesses} suffice to renew a lease. */
  public static boolean isQuorum(Collection<NodeMetadata> witnesses) {
    return witnesses.stream().map(node -> node.info().zone()).distinct().count() >= Segment.QUORUM;
  }
}
