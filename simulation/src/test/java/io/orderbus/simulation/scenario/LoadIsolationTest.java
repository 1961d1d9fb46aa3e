package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static io.orderbus.protocol.metadata.Role.STORAGE;
import static io.orderbus.simulation.cluster.SimulatedCluster.ZONES;
import static io.orderbus.simulation.scenario.LoadedCluster.RECORD_BYTES;
import static io.orderbus.simulation.scenario.LoadedCluster.getWritesSince;
import static io.orderbus.simulation.scenario.LoadedCluster.hasRole;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.RejectReason;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

final class LoadIsolationTest {
  /** The WAL holds all records, so with trimmed reads no reader would reach the object store. */
  private final LoadedCluster venue =
      new LoadedCluster(
          LoadedCluster.FULL_SIZE_WAL.withTuning(BrokerTuning.DEFAULT.withoutTrimmedReads()));

  private final SimulatedCluster cluster = venue.cluster;

  @Test
  void staysOnTargetWhileOtherStreamsOpenMoveAndClose() {
    venue.setWriteInterval(ofMillis(5));
    long startNanos = venue.getTimeNanos();
    List<RecordingProducer> otherProducers = new ArrayList<>();
    for (int index = 0; index < 11; index++) {
      StreamHistory other = cluster.createStream("shard-" + index);
      otherProducers.add(
          venue
              .getClient("a")
              .openProducer(other, "gateway")
              .startLoad(ofMillis(20), 1, RECORD_BYTES));
    }
    cluster.addServer(BROKER, "c").start();

    venue.verifyLatencyIsOnTarget(ofSeconds(3));
    otherProducers.forEach(RecordingProducer::close);
    venue.verifyLatencyIsOnTarget(ofMillis(500));

    assertThat(cluster.getStreams()).anyMatch(stream -> cluster.getMetadata(stream).epoch() > 1);
    venue.verifyAckLatency(venue.getProducers(), startNanos, ofMillis(50));
    cluster.verifyHistories();
  }

  @Test
  void rejectsOverloadFairlyWithoutChangeOfOwner() {
    // With this round trip, a producer's window of 2 MiB carries about 8 MiB/s.
    venue.network.addDelay(hasRole(BROKER), hasRole(STORAGE), () -> ofMillis(120).toNanos());
    venue.network.addDelay(hasRole(STORAGE), hasRole(BROKER), () -> ofMillis(120).toNanos());
    List<RecordingProducer> producers =
        ZONES.stream()
            .map(zone -> venue.openProducer(venue.getClient(zone), "bulk-" + zone))
            .toList();
    long startNanos = venue.getTimeNanos();

    // Each offers 16 MiB/s.
    producers.forEach(producer -> producer.startLoad(ofMillis(2), 4, 8 << 10));
    long maxAllocatedBytes = 0;
    long maxTotalBytes = 0;
    long maxUncommittedBytes = 0;
    for (int count = 0; count < 40; count++) {
      venue.runFor(ofMillis(100));
      long totalBytes = venue.getOwner().getEventLoop().getAllocatedBytes();
      maxTotalBytes = Math.max(maxTotalBytes, totalBytes);
      // The running uploads hold the goodput of one request's latency, whatever the offered load.
      long allocatedBytes = totalBytes - cluster.getObjectStore().getUploadingBytes();
      maxAllocatedBytes = Math.max(maxAllocatedBytes, allocatedBytes);
      BrokerNode owner = (BrokerNode) venue.getOwner().getNode();
      maxUncommittedBytes =
          Math.max(maxUncommittedBytes, owner.collectStatistics().uncommittedBytes());
    }
    producers.forEach(RecordingProducer::stopLoad);
    venue.verifyWritesResume();
    venue.network.healAll();
    cluster.verifyHistories();

    LongSummaryStatistics commitCounts =
        producers.stream()
            .mapToLong(producer -> producer.getWrites().stream().filter(Write::isCommitted).count())
            .summaryStatistics();
    assertThat(commitCounts.getMin()).isGreaterThan(commitCounts.getMax() / 2);
    for (RecordingProducer producer : producers) {
      assertThat(producer.getWrites().stream().map(Write::getRejectReason).distinct())
          .contains(RejectReason.OVERLOADED);
    }
    assertThat(getWritesSince(venue.getProducers(), startNanos)).allMatch(Write::isCommitted);
    assertThat(maxAllocatedBytes).isLessThan(16 << 20);
    assertThat(maxTotalBytes).as("with the running uploads").isLessThan(18 << 20);
    assertThat(maxUncommittedBytes).as("three send windows").isLessThan(7 << 20);
    assertThat(commitCounts.getSum() * (32 << 10)).as("committed bytes").isGreaterThan(80 << 20);
    assertThat(venue.getMetadata().epoch()).isEqualTo(1);
  }

  @Test
  void coldAndStuckReadersDelayNobody() {
    venue.commitBulkData(5);
    venue.waitForOffload();
    long endOffset = venue.stream.getKnownEndOffset();
    List<RecordingReader> activeReaders = new ArrayList<>();
    List<RecordingReader> stuckReaders = new ArrayList<>();
    ClientHost pausedClient = cluster.startClient(venue.getOwner().getZone());
    for (int index = 0; index < 50; index++) {
      ClientHost client = index < 5 ? pausedClient : venue.getClient(ZONES.get(index % 3));
      RecordingReader reader = client.openReader(venue.stream, 0);
      (index < 15 ? stuckReaders : activeReaders).add(reader);
    }
    stuckReaders.forEach(reader -> reader.setPollRate(Duration.ofHours(1), 1));
    venue.runFor(ofMillis(20));
    pausedClient.setPaused(true);

    venue.verifyLatencyIsOnTarget(ofSeconds(5));

    assertThat(cluster.getObjectStore().getGetCount()).isPositive();
    assertThat(activeReaders).allMatch(reader -> reader.getNextOffset() > endOffset);
    assertThat(stuckReaders).allMatch(reader -> reader.getNextOffset() == 0);
    // The tail cache, and at most one fetch of 256 KiB for each reader.
    assertThat(cluster.getServers(BROKER))
        .allMatch(broker -> broker.getEventLoop().getAllocatedBytes() < 16 << 20);
    pausedClient.setPaused(false);
    cluster.verifyHistories();
  }

  @Test
  void latencyFollowsTheTwoHealthyTargets() {
    ServerHost target = venue.getTarget(venue.getOwner().getZone());
    venue.setWriteInterval(ofMillis(250));
    long latencyNanos = ofMillis(500).toNanos();

    target.getDisk().setLatency(latencyNanos, latencyNanos);
    venue.verifyLatencyIsOnTarget(Duration.ofMinutes(5));
    assertThat(venue.getEnsembleIds()).doesNotContain(target.getName());
    assertThat(venue.getOwner().getEventLoop().getAllocatedBytes())
        .isLessThan(2 * cluster.getConfig().cacheBytes());
    target.setPaused(true);
    venue.verifyLatencyIsOnTarget(ofSeconds(5));
    target.getDisk().setLatency(100_000, 700_000);
    target.setPaused(false);
    venue.verifyLatencyIsOnTarget(ofSeconds(20));

    assertThat(venue.getEnsembleIds()).contains(target.getName());
    assertThat(venue.getMetadata().epoch()).isEqualTo(1);
    cluster.verifyHistories();
  }
}
