package io.orderbus.simulation.scenario;

import static io.orderbus.protocol.metadata.Role.BROKER;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Streams leave a broker that cannot upload, if and only if another broker can. */
final class UploadOutageTest {
  /** One stream fills a target in about a minute. */
  private final SimulatedCluster cluster =
      new SimulatedCluster(1, ClusterConfig.DEFAULT.withStorage(256 << 10, 4 << 20));

  private final List<RecordingProducer> producers = new ArrayList<>();

  @Test
  void movesStreamsOffPartitionedBrokerBeforeTargetsFill() {
    List.of("first", "second", "third").forEach(this::startStream);
    cluster.runFor(ofSeconds(12));
    ServerHost broker = cluster.getOwner(cluster.getStreams().getFirst());

    broker.getObjectStoreClient().setPartitioned(true);
    cluster.waitUntil(
        "the handover", ofSeconds(20), () -> !getOwnerIds().contains(broker.getName()));
    verifyOwnsNoStream(broker, ofSeconds(80));

    broker.getObjectStoreClient().setPartitioned(false);
    verifyOwnsNoStream(broker, ofSeconds(25));
    cluster.waitUntil("balancing", ofSeconds(60), () -> getOwnerIds().contains(broker.getName()));
    cluster.verifyHistories();
    assertThat(LoadedCluster.getWritesSince(producers, 0)).allMatch(Write::isCommitted);
  }

  @Test
  void movesStreamThatHasNoObjectYet() {
    setAllPartitioned(true);
    StreamHistory stream = startStream("orders");
    setAllPartitioned(false);
    cluster.getOwner(stream).getObjectStoreClient().setPartitioned(true);

    cluster.waitUntil(
        "the offload", ofSeconds(25), () -> cluster.getMetadata(stream).offloadedOffset() > 0);

    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(2);
  }

  @Test
  void failsOverToBrokerThatCannotUploadOnlyIfNoOtherIsLeft() {
    StreamHistory stream = startStream("orders");
    ServerHost partitioned = cluster.getOwner(stream);
    partitioned.getObjectStoreClient().setPartitioned(true);
    waitForNewOwner(stream, ofSeconds(20));

    cluster.getOwner(stream).kill();
    waitForNewOwner(stream, LoadedCluster.RESUME_LIMIT);
    assertThat(cluster.getOwner(stream)).isNotEqualTo(partitioned);

    cluster.getOwner(stream).kill();
    waitForNewOwner(stream, LoadedCluster.RESUME_LIMIT);
    assertThat(cluster.getOwner(stream)).isEqualTo(partitioned);
  }

  /** Two brokers own nothing, so they notice each outage and recovery at other times. */
  @ParameterizedTest
  @EnumSource(names = {"FAIL", "HANG"})
  void movesNothingWhileObjectStoreFailsForAllBrokers(Fault fault) {
    StreamHistory stream = startStream("orders");

    for (int outageSeconds : new int[] {30, 3, 7, 11, 16}) {
      cluster.runFor(ofSeconds(9));
      cluster.getObjectStore().setFault(fault, 1);
      cluster.runFor(ofSeconds(outageSeconds));
      cluster.getObjectStore().setFault(Fault.NONE, 0);
    }
    cluster.runFor(ofSeconds(20));

    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(1);
    cluster.verifyHistories();
  }

  private StreamHistory startStream(String name) {
    StreamHistory stream = cluster.createStream(name);
    producers.add(
        cluster.startClient("a").openProducer(stream, "gateway").startLoad(ofMillis(100), 1, 8192));
    return stream;
  }

  private void setAllPartitioned(boolean partitioned) {
    cluster
        .getServers(BROKER)
        .forEach(broker -> broker.getObjectStoreClient().setPartitioned(partitioned));
  }

  private void waitForNewOwner(StreamHistory stream, Duration timeout) {
    ServerHost owner = cluster.getOwner(stream);
    cluster.waitUntil(
        "a new owner",
        timeout,
        () ->
            !cluster.getOwner(stream).equals(owner)
                && cluster.getMetadata(stream).isTakeoverComplete());
  }

  private void verifyOwnsNoStream(ServerHost broker, Duration duration) {
    assertThat(cluster.runUntil(() -> getOwnerIds().contains(broker.getName()), duration))
        .as("%s gets a stream", broker)
        .isFalse();
  }

  private List<String> getOwnerIds() {
    return cluster.getMetadata().getStreams().stream().map(StreamMetadata::ownerId).toList();
  }
}
