package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import java.util.Collection;
import java.util.List;

/**
 * Decides from the other brokers' reports whether appends can reach a broker. Its own heartbeats
 * describe only the connections that it opens.
 *
 * <p>One report can have its cause at either end of the path. So a broker is unreachable only if
 * every other zone that has a running broker reports it, and at least two brokers do. If only one
 * other broker runs, its report is enough: a needless handover costs less than a lasting outage.
 */
final class BrokerReachability {
  private static final int MIN_REPORTER_COUNT = 2;

  private BrokerReachability() {}

  static List<NodeHealth> findUnreachableBrokers(Collection<NodeHealth> nodes) {
    List<NodeHealth> brokers =
        nodes.stream()
            .filter(node -> node.info().role() == Role.BROKER)
            .filter(node -> node.status() != NodeStatus.DOWN && node.heartbeat().isPresent())
            .toList();
    if (brokers.stream().allMatch(broker -> getReportedIds(broker).isEmpty())) {
      return List.of();
    }
    return brokers.stream().filter(broker -> isUnreachable(broker, brokers)).toList();
  }

  private static boolean isUnreachable(NodeHealth broker, List<NodeHealth> brokers) {
    List<NodeHealth> reporters =
        brokers.stream().filter(peer -> getReportedIds(peer).contains(broker.getNodeId())).toList();
    return reporters.size() >= Math.clamp(brokers.size() - 1, 1, MIN_REPORTER_COUNT)
        && countOtherZones(reporters, broker) == countOtherZones(brokers, broker);
  }

  private static long countOtherZones(List<NodeHealth> peers, NodeHealth broker) {
    return peers.stream()
        .map(peer -> peer.info().zone())
        .filter(zone -> !zone.equals(broker.info().zone()))
        .distinct()
        .count();
  }

  private static List<String> getReportedIds(NodeHealth broker) {
    return broker.heartbeat().orElseThrow().unreachableBrokerIds();
  }
}
