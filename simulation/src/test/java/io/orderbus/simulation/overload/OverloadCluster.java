package io.orderbus.simulation.overload;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.storage.StorageConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A cluster whose streams each have producers in all zones, at rates in bytes per second. */
final class OverloadCluster {
  static final int RECORD_BYTES = 2000;
  static final ClusterConfig CONFIG =
      ClusterConfig.DEFAULT
          .withCacheBytes(32 << 20)
          .withStorage(4 << 20, StorageConfig.NO_SPILL_LIMIT);

  final SimulatedCluster cluster;
  final List<RecordingProducer> producers = new ArrayList<>();

  OverloadCluster(ClusterConfig config, int streamCount, int producersPerStream) {
    this(1, config, streamCount, producersPerStream);
  }

  OverloadCluster(long seed, ClusterConfig config, int streamCount, int producersPerStream) {
    cluster = new SimulatedCluster(seed, config);
    List<ClientHost> clients = SimulatedCluster.ZONES.stream().map(cluster::startClient).toList();
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      StreamHistory stream = cluster.createStream("orders-" + streamIndex);
      for (int index = 0; index < producersPerStream; index++) {
        producers.add(clients.get(index % clients.size()).openProducer(stream, "gateway-" + index));
      }
    }
    cluster.waitUntil(
        "all producers open",
        Duration.ofSeconds(5),
        () -> producers.stream().allMatch(RecordingProducer::isOpen));
  }

  static void setRate(RecordingProducer producer, long bytesPerSecond) {
    producer.startLoad(Duration.ofSeconds(RECORD_BYTES).dividedBy(bytesPerSecond), 1, RECORD_BYTES);
  }

  /** Sets the rate of all producers together. */
  void setTotalRate(long bytesPerSecond) {
    producers.forEach(producer -> setRate(producer, bytesPerSecond / producers.size()));
  }

  void setDiskThroughput(long bytesPerSecond) {
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      target.getDisk().setThroughput(bytesPerSecond);
    }
  }

  void setDiskLatency(List<ServerHost> hosts, long minMillis, long maxMillis) {
    hosts.forEach(host -> host.getDisk().setLatency(minMillis * 1_000_000, maxMillis * 1_000_000));
  }

  /** Returns the time at the end. */
  long runForSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
    return cluster.getTimeNanos();
  }

  List<Integer> getOwnerEpochs() {
    return cluster.getStreams().stream()
        .map(stream -> cluster.getMetadata(stream).epoch())
        .toList();
  }
}
