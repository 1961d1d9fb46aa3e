package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.statistics.LatencyHistogram;
import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.history.Write;
import io.orderbus.storage.StorageNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares what the servers measure with what the clients and the injected faults show. */
final class StatisticsTest {
  @Test
  void countsEachAcknowledgedRecordOnceWithNearlyTheLatencyOfItsProducer() {
    LoadedCluster venue = new LoadedCluster();
    venue.runFor(ofSeconds(2));
    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.runFor(ofSeconds(1));

    List<Write> writes = LoadedCluster.getWritesSince(venue.getProducers(), 0);
    List<LatencyHistogram> histograms =
        venue.cluster.getServers(Role.BROKER).stream()
            .map(broker -> ((BrokerNode) broker.getNode()).collectStatistics().ackLatency())
            .toList();
    assertThat(
            histograms.stream()
                .flatMap(histogram -> histogram.bucketCounts().stream())
                .reduce(0L, Long::sum))
        .isEqualTo(writes.size());
    long[] clientMicros =
        writes.stream()
            .mapToLong(write -> (write.getAckNanos() - write.getAppendNanos()) / 1000)
            .sorted()
            .toArray();
    assertThat(histograms.stream().mapToLong(LatencyHistogram::sumMicros).sum())
        .isBetween(clientMicros[0] * writes.size() / 2, Arrays.stream(clientMicros).sum());
  }

  @Test
  void countsTheRecordsOfAStallAsSlow() {
    LoadedCluster venue = new LoadedCluster();
    ServerHost owner = venue.getOwner();
    assertThat(getStatistics(venue, owner).acknowledgements().slowCount()).isZero();

    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.cluster.getServers(Role.STORAGE).forEach(target -> target.setPaused(true));
    venue.appendWrites();
    venue.runFor(ofMillis(50));
    venue.cluster.getServers(Role.STORAGE).forEach(target -> target.setPaused(false));
    venue.runFor(ofMillis(50));

    StreamStatistics stream = getStatistics(venue, owner);
    assertThat(stream.acknowledgements().slowCount()).isEqualTo(4);
  }

  @Test
  void datesTheOffloadLagAfterItsRecordsHaveLeftTheCache() {
    LoadedCluster venue = new LoadedCluster();
    ServerHost owner = venue.getOwner();
    venue.waitForOffload();
    venue.runFor(ofMillis(500));
    venue.setObjectStoreDown(true);
    venue.runFor(ofSeconds(10));
    venue.commitBulkData((int) (venue.cluster.getConfig().cacheBytes() >> 20) + 1);
    venue.runFor(ofSeconds(10));

    StreamStatistics stream = getStatistics(venue, owner);
    assertThat(stream.offloadLag().recordCount())
        .isEqualTo(stream.endOffset() - venue.getMetadata().offloadedOffset());
    assertThat(stream.offloadLag().ageMicros()).isBetween(20_000_000L, 26_000_000L);
    assertThat(((BrokerNode) owner.getNode()).collectStatistics().objectStoreFailureCount())
        .isPositive();

    venue.getProducers().forEach(RecordingProducer::stopLoad);
    venue.setObjectStoreDown(false);
    venue.runFor(ofSeconds(20));
    assertThat(getStatistics(venue, owner).offloadLag()).isEqualTo(Lag.NONE);
  }

  @Test
  void keepsTheOffloadLagAcrossARestartOfAllBrokers() {
    LoadedCluster venue = new LoadedCluster();
    venue.waitForOffload();
    venue.runFor(ofMillis(500));
    venue.setObjectStoreDown(true);
    venue.runFor(ofSeconds(20));

    venue.cluster.getServers(Role.BROKER).forEach(LoadedCluster::restartHost);
    // Each step is a scrape.
    for (int second = 0; second < 4; second++) {
      venue.runFor(ofSeconds(1));
      getStatistics(venue, venue.getOwner());
    }

    assertThat(getStatistics(venue, venue.getOwner()).offloadLag().ageMicros())
        .isBetween(24_000_000L, 30_000_000L);
  }

  @Test
  void reportsTheLagOfAReaderThatStopsPolling() {
    LoadedCluster venue = new LoadedCluster();
    ServerHost broker = venue.cluster.getServer("broker-a1");
    assertThat(getStatistics(venue, broker).readerLag()).isEqualTo(Lag.NONE);

    RecordingReader reader =
        venue.getClient("a").openReader(venue.stream, 0).setPollRate(ofSeconds(1), 1);
    venue.commitBulkData(12);
    venue.runFor(ofSeconds(5));

    StreamStatistics stream = getStatistics(venue, broker);
    assertThat(stream.readerCount()).isEqualTo(2);
    assertThat(stream.readerLag().recordCount())
        .isBetween(1L, stream.endOffset() - reader.getNextOffset());
    assertThat(stream.readerLag().ageMicros()).isBetween(5_000_000L, 10_000_000L);

    reader.pollWithoutLimit();
    venue.runFor(ofSeconds(5));
    assertThat(getStatistics(venue, broker).readerLag()).isEqualTo(Lag.NONE);
  }

  @Test
  void reportsTheLagOfAReaderThatWaitsForItsFirstRecord() {
    LoadedCluster venue =
        new LoadedCluster(
            ClusterConfig.DEFAULT
                .withCacheBytes(1)
                .withTuning(ClusterConfig.DEFAULT.tuning().withoutTrimmedReads()));
    venue.waitForOffload();
    venue.setObjectStoreDown(true);

    venue.getClient("a").openReader(venue.stream, 0);
    venue.runFor(ofSeconds(10));

    assertThat(getStatistics(venue, venue.cluster.getServer("broker-a1")).readerLag().ageMicros())
        .isBetween(9_000_000L, 30_000_000L);
  }

  @Test
  void fullTargetHasNoFreeSpillAndIsNotReady() {
    LoadedCluster venue = new LoadedCluster(ClusterConfig.DEFAULT.withStorage(256 << 10, 4 << 20));
    StorageNode target = (StorageNode) venue.getTarget("a").getNode();
    long initialFreeBytes = target.collectStatistics().spillFreeBytes();
    assertThat(target.findReadinessProblem()).isEmpty();

    venue.setObjectStoreDown(true);
    venue.getProducers().forEach(producer -> producer.startLoad(ofMillis(20), 1, 8 << 10));
    venue.cluster.waitUntil(
        "the target is full", ofSeconds(30), () -> !target.collectStatistics().hasSpace());

    TargetStatistics statistics = target.collectStatistics();
    assertThat(statistics.spillFreeBytes()).isLessThan(256 << 10);
    assertThat(statistics.spillUsedBytes() + statistics.spillFreeBytes())
        .isGreaterThanOrEqualTo(initialFreeBytes);
    assertThat(target.findReadinessProblem()).contains("the WAL and spill are full");
  }

  @Test
  void brokerAndControllerOfAnIsolatedZoneAreNotReady() {
    LoadedCluster venue = new LoadedCluster();
    assertThat(getUnreadyNames(venue)).isEmpty();

    venue.network.isolateZone("b");
    venue.runFor(ofSeconds(2));
    assertThat(getUnreadyNames(venue)).containsExactlyInAnyOrder("broker-b1", "controller-b");

    venue.network.healAll();
    venue.cluster.waitUntil(
        "all nodes are ready", ofSeconds(20), () -> getUnreadyNames(venue).isEmpty());
  }

  private static List<String> getUnreadyNames(LoadedCluster venue) {
    return Stream.of(Role.CONTROLLER, Role.STORAGE, Role.BROKER)
        .flatMap(role -> venue.cluster.getServers(role).stream())
        .filter(server -> server.getNode().findReadinessProblem().isPresent())
        .map(Host::getName)
        .toList();
  }

  private static StreamStatistics getStatistics(LoadedCluster venue, ServerHost broker) {
    List<StreamStatistics> streams = new ArrayList<>();
    CompletableFuture<StreamStatistics> result = new CompletableFuture<>();
    ((BrokerNode) broker.getNode())
        .collectStreamStatistics(streams::addAll, () -> result.complete(streams.getFirst()));
    return venue.cluster.waitForResult("the statistics", ofSeconds(1), result);
  }
}
