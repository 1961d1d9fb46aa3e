package io.orderbus.broker;

import io.orderbus.protocol.message.Result.StreamRoute;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order of the brokers in a {@link StreamRoute}.
 *
 * <p>The brokers of the stream's group precede all others, even those in the client's zone. They
 * already have the stream in memory. Any other broker would copy it in addition to the streams of
 * its own group, and would read the targets for the entries that its new clients lack.
 *
 * <p>In other zones, the owner precedes the follower, which would receive and forward each append
 * in addition.
 */
final class BrokerRanking {
  /** Each of them copies the stream from a target, so their number is bounded. */
  private static final int MAX_READER_BROKER_COUNT = 4;

  /** Clients choose the zone in a key. */
  private static final int MAX_CACHED_COUNT = 1024;

  /** The fields of a {@link StreamRoute} with the same names. */
  record Ranking(List<NodeInfo> brokers, List<String> readerBrokerIds) {}

  private record Key(String ownerId, long ownerBootId, String clientZone) {}

  private final ClusterMetadata metadata;
  private final Map<Key, Ranking> rankings = new HashMap<>();
  private long rankedVersion;

  BrokerRanking(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /**
   * Returns the ranking for a client of {@code stream}. The streams of an owner share it.
   *
   * @param clientZone empty if unknown
   */
  Ranking getRanking(StreamMetadata stream, String clientZone) {
    if (rankedVersion != metadata.getVersion() || rankings.size() >= MAX_CACHED_COUNT) {
      rankedVersion = metadata.getVersion();
      rankings.clear();
    }
    return rankings.computeIfAbsent(
        new Key(stream.ownerId(), stream.ownerBootId(), clientZone),
        _ -> {
          List<NodeInfo> brokers = rankBrokers(metadata, stream, clientZone);
          return new Ranking(brokers, selectReaderBrokerIds(metadata, stream, brokers, clientZone));
        });
  }

  /**
   * Returns all brokers, best first for a client of {@code stream}.
   *
   * @param clientZone empty if unknown
   */
  static List<NodeInfo> rankBrokers(
      ClusterMetadata metadata, StreamMetadata stream, String clientZone) {
    List<String> zones = Placement.getZones(metadata, Role.BROKER);
    List<NodeInfo> group =
        zones.stream()
            .flatMap(zone -> Placement.findServingBroker(metadata, stream, zone).stream())
            .toList();
    // The sort is stable, so each zone keeps the order of Placement.rankNodes.
    List<NodeInfo> brokers =
        zones.stream()
            .flatMap(
                zone -> Placement.rankNodes(metadata, Role.BROKER, zone, stream.ownerId()).stream())
            .sorted(
                Comparator.comparing((NodeMetadata node) -> node.status() != NodeStatus.UP)
                    .thenComparing(node -> !group.contains(node.info()))
                    .thenComparing(node -> !node.info().zone().equals(clientZone))
                    .thenComparing(node -> !stream.isOwnedBy(node.info())))
            .map(NodeMetadata::info)
            .toList();
    return preferEachZone(brokers);
  }

  /**
   * Returns the brokers for many readers of {@code stream}: running ones other than the owner, and
   * in other zones only if {@code clientZone} has none.
   *
   * @param ranked the result of {@link #rankBrokers}
   */
  private static List<String> selectReaderBrokerIds(
      ClusterMetadata metadata, StreamMetadata stream, List<NodeInfo> ranked, String clientZone) {
    List<NodeInfo> candidates =
        ranked.stream()
            .filter(node -> !stream.isOwnedBy(node))
            .filter(
                node -> metadata.findNode(node.nodeId()).orElseThrow().status() == NodeStatus.UP)
            .toList();
    boolean hasLocalBroker = candidates.stream().anyMatch(node -> node.zone().equals(clientZone));
    return candidates.stream()
        .filter(node -> !hasLocalBroker || node.zone().equals(clientZone))
        .limit(MAX_READER_BROKER_COUNT)
        .map(NodeInfo::nodeId)
        .toList();
  }

  /** Moves the first brokers of each zone ahead of the rest. */
  private static List<NodeInfo> preferEachZone(List<NodeInfo> brokers) {
    Map<String, Integer> countsByZone = new HashMap<>();
    List<NodeInfo> preferred = new ArrayList<>();
    List<NodeInfo> others = new ArrayList<>();
    for (NodeInfo node : brokers) {
      int count = countsByZone.merge(node.zone(), 1, Integer::sum);
      (count <= StreamRoute.PREFERRED_BROKERS_PER_ZONE ? preferred : others).add(node);
    }
    preferred.addAll(others);
    return preferred;
  }
}
