package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;

import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.AppendResult;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A cluster whose brokers pace their objects so slowly that a few streams need bundles. */
final class QuietCluster {
  static final Duration CHECKPOINT_INTERVAL = ofSeconds(5);
  static final String OWNER_ID = "broker-b1";

  final SimulatedCluster cluster;
  final ArchiveCluster venue;
  private final Map<String, Producer> producersByStreamName = new HashMap<>();

  QuietCluster(long seed, Duration quietObjectInterval) {
    var tuning =
        new BrokerTuning(
            256 << 10, 4 << 20, CHECKPOINT_INTERVAL, 64 << 20, 4096, 256 << 10, ofSeconds(10));
    cluster =
        new SimulatedCluster(
            seed,
            ClusterConfig.DEFAULT.withTuning(tuning.withQuietObjectInterval(quietObjectInterval)),
            created -> created.setClusterId("old"));
    venue = new ArchiveCluster(cluster);
  }

  /** Creates a stream, and moves it to {@link #OWNER_ID}. */
  void createStream(String streamName) {
    venue.createStream(streamName);
    moveStream(streamName, OWNER_ID);
    producersByStreamName.put(
        streamName, venue.waitForResult(venue.client.openProducerAsync(streamName, "gateway")));
  }

  void moveStream(String streamName, String brokerId) {
    venue.waitForResult(venue.client.getAdmin().moveStreamAsync(streamName, brokerId));
  }

  AppendResult appendRecord(String streamName) {
    return venue.waitForResult(
        producersByStreamName
            .get(streamName)
            .appendRecordAsync(streamName.getBytes(StandardCharsets.US_ASCII)));
  }

  /** Replaces the disks of all targets, and restarts the brokers. */
  void loseAllDisks() {
    cluster.getServers(Role.STORAGE).forEach(ServerHost::replaceMachine);
    cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
    venue.restartBrokers();
  }

  List<String> listBundleKeys() {
    return List.copyOf(venue.getObjects().subMap("old/-bundles/", "old/-bundles/~").keySet());
  }

  static Map<String, Long> verifyEndOffsets(ArchiveCluster source) {
    return source.verifyBucket().stream()
        .collect(Collectors.toMap(StreamReport::name, StreamReport::endOffset));
  }
}
