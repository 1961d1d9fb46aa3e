package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

  /** The brokers that report one broker. */
  private static final class Reports {
    final Set<String> zones = new HashSet<>();
    int count;
  }

  private BrokerReachability() {}

  static List<NodeHealth> findUnreachableBrokers(Collection<NodeHealth> nodes) {
    List<NodeHealth> brokers =
        nodes.stream()
            .filter(node -> node.info().role() == Role.BROKER)
            .filter(node -> node.status() != NodeStatus.DOWN && node.heartbeat().isPresent())
            .toList();
    Map<String, Reports> reportsByBrokerId = new HashMap<>();
    Set<String> zones = new HashSet<>();
    for (NodeHealth reporter : brokers) {
      zones.add(reporter.info().zone());
      for (String brokerId : getReportedIds(reporter)) {
        Reports reports = reportsByBrokerId.computeIfAbsent(brokerId, _ -> new Reports());
        reports.count++;
        reports.zones.add(reporter.info().zone());
      }
    }
    int minCount = Math.clamp(brokers.size() - 1, 1, MIN_REPORTER_COUNT);
    List<NodeHealth> unreachable = new ArrayList<>();
    for (NodeHealth broker : brokers) {
      Reports reports = reportsByBrokerId.get(broker.getNodeId());
      if (reports != null && reports.count >= minCount) {
        reports.zones.add(broker.info().zone());
        if (reports.zones.equals(zones)) {
          unreachable.add(broker);
        }
      }
    }
    return unreachable;
  }

  private static List<String> getReportedIds(NodeHealth broker) {
    return broker.heartbeat().orElseThrow().unreachableBrokerIds();
  }
}
