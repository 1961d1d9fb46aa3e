package io.orderbus.simulation.overload;

import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;

import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.cluster.TrafficCounter;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.storage.StorageConfig;
import io.orderbus.transport.Connection;
import io.orderbus.transport.simulated.CpuCost;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The venue's peak on two brokers and two targets in each zone, whose loops have a {@link CpuCost}.
 * One simulated byte stands for {@link #BYTE_SCALE} bytes. Each stream has a producer in each zone,
 * and tail readers in two. Clients cost no CPU time, so the load is an open loop.
 */
final class PeakCluster {
  static final int BYTE_SCALE = 25;

  /** The default sizes, scaled. */
  static final ClusterConfig CONFIG =
      ClusterConfig.DEFAULT
          .withNodesPerZone(2, 2)
          .withCacheBytes((256 << 20) / BYTE_SCALE)
          .withStorage(4 << 20, StorageConfig.NO_SPILL_LIMIT)
          .withTuning(scaleTuning(BrokerTuning.DEFAULT));

  /** Orders and matcher outputs together, in real bytes. */
  private static final long HOT_STREAM_BYTES_PER_SECOND = 80_000_000;

  private static final long OTHER_STREAMS_BYTES_PER_SECOND = 220_000_000;
  private static final int OTHER_STREAM_COUNT = 11;

  /** Omits the first ranks of the Zipf distribution, so that the largest rate is the venue's. */
  private static final int FIRST_ZIPF_RANK = 2;

  final SimulatedCluster cluster;
  final TrafficCounter traffic;

  /** In descending order of their rates. */
  final List<StreamHistory> streams = new ArrayList<>();

  final List<RecordingProducer> producers = new ArrayList<>();
  final List<RecordingReader> readers = new ArrayList<>();

  PeakCluster(long seed) {
    this(seed, CONFIG);
  }

  /** Opens the producers and readers. The load starts with {@link #setRateFactor}. */
  PeakCluster(long seed, ClusterConfig config) {
    cluster = new SimulatedCluster(seed, config);
    traffic = new TrafficCounter(cluster);
    cluster.getNetwork().setHighWatermarkBytes(Connection.HIGH_WATERMARK_BYTES / BYTE_SCALE);
    List<ClientHost> clients = ZONES.stream().map(cluster::startClient).toList();
    for (int index = 0; index <= OTHER_STREAM_COUNT; index++) {
      StreamHistory stream = cluster.createStream("orders-" + index);
      streams.add(stream);
      clients.forEach(client -> producers.add(client.openProducer(stream, client.getName())));
      readers.add(clients.get(index % clients.size()).openReader(stream, 0));
      readers.add(clients.get((index + 1) % clients.size()).openReader(stream, 0));
    }
    cluster.waitUntil(
        "all producers open",
        Duration.ofSeconds(5),
        () -> producers.stream().allMatch(RecordingProducer::isOpen));
    cluster.getServers().forEach(host -> host.setCpuCost(CpuCost.MEASURED.scaleBytes(BYTE_SCALE)));
  }

  /** Sets the load, as a multiple of the peak. */
  void setRateFactor(double factor) {
    setRateFactor(producers, factor);
  }

  void setRateFactor(List<RecordingProducer> selected, double factor) {
    for (RecordingProducer producer : selected) {
      double bytesPerSecond = factor * getPeakBytesPerSecond(streams.indexOf(producer.getStream()));
      OverloadCluster.setRate(producer, (long) (bytesPerSecond / BYTE_SCALE / ZONES.size()));
    }
  }

  /** Returns whether one of the two followers of {@code stream} has no reader. */
  boolean hasReaderInOwnersZone(StreamHistory stream) {
    String unreadZone = ZONES.get((streams.indexOf(stream) + 2) % ZONES.size());
    return !cluster.getOwner(stream).getZone().equals(unreadZone);
  }

  /** Returns the time at the end. */
  long runFor(Duration duration) {
    cluster.runFor(duration);
    return cluster.getTimeNanos();
  }

  /** Runs for {@code duration}, and returns the busy share of the loop of each host of a role. */
  Map<ServerHost, Double> measureUtilization(Role role, Duration duration) {
    Map<ServerHost, Double> shares = new LinkedHashMap<>();
    cluster
        .getServers(role)
        .forEach(host -> shares.put(host, (double) host.getEventLoop().getCpuNanos()));
    cluster.runFor(duration);
    shares.replaceAll(
        (host, startNanos) ->
            (host.getEventLoop().getCpuNanos() - startNanos) / duration.toNanos());
    return shares;
  }

  static CpuCost createCpuCost(int slowdownFactor) {
    CpuCost normal = CpuCost.MEASURED.scaleBytes(BYTE_SCALE);
    return new CpuCost(
        slowdownFactor * normal.nanosPerByte(),
        slowdownFactor * normal.nanosPerMessage(),
        slowdownFactor * normal.nanosPerSocketCall(),
        normal.maxReadBytes());
  }

  private static double getPeakBytesPerSecond(int streamIndex) {
    double weightSum =
        IntStream.range(0, OTHER_STREAM_COUNT).mapToDouble(i -> 1.0 / (FIRST_ZIPF_RANK + i)).sum();
    return streamIndex == 0
        ? HOT_STREAM_BYTES_PER_SECOND
        : OTHER_STREAMS_BYTES_PER_SECOND / weightSum / (FIRST_ZIPF_RANK + streamIndex - 1);
  }

  private static BrokerTuning scaleTuning(BrokerTuning tuning) {
    return new BrokerTuning(
            tuning.entryBytes() / BYTE_SCALE,
            tuning.checkpointBytes() / BYTE_SCALE,
            tuning.checkpointInterval(),
            tuning.uncommittedBytes() / BYTE_SCALE,
            tuning.maxLagEntries(),
            tuning.fetchBytes() / BYTE_SCALE,
            tuning.auditInterval())
        .withForwardingFrom(tuning.forwardingBytesPerSecond() / BYTE_SCALE);
  }
}
