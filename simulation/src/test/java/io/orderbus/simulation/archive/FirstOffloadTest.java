package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bucket's identity while the metadata names no offloaded object. */
final class FirstOffloadTest {
  private final ArchiveCluster archive = new ArchiveCluster();
  private final SimulatedCluster cluster = archive.cluster;

  @ParameterizedTest
  @ValueSource(strings = {"in-memory", "other"})
  void refusesEmptyBucketOfTheFirstOwner(String location) {
    InMemoryObjectStore other = cluster.createObjectStore();
    other.setLocation(location);
    ServerHost broker = cluster.getServer(archive.waitForOwnerId());
    broker.kill();
    broker.setObjectStoreRouter(_ -> other.connect(broker.getEventLoop()));
    broker.start();
    cluster.runFor(ofSeconds(1));
    archive.moveStream(broker);

    archive.appendRecords(archive.openProducer("gateway"), 10);
    cluster.runFor(ofSeconds(15));

    assertThat(other.getObjects().keySet()).allMatch(key -> key.contains(".vote-"));
    assertThat(archive.listWrongBucketNodeIds()).isEqualTo(List.of(broker.getName()));
    broker.kill();
    broker.setObjectStoreRouter(store -> store);
    broker.start();
    cluster.waitUntil("offload", TIMEOUT, () -> archive.getMetadata().offloadedOffset() == 10);
    archive.restartBrokers();
    assertThat(archive.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  /** The two brokers are a majority, and their only controller has missed the first offload. */
  @Test
  void storesNothingInEmptyBucketOnStaleMetadata() {
    ServerHost staleController = cluster.getServer("controller-a");
    cluster
        .getNetworkFaults()
        .cutBothWays(staleController::equals, host -> host.getRole() == Role.CONTROLLER);
    archive.appendObjects(archive.openProducer("gateway"), 1);
    List<ServerHost> brokers = cluster.getServers(Role.BROKER).subList(0, 2);
    Cancellable cut =
        cluster
            .getNetworkFaults()
            .cutBothWays(
                brokers::contains,
                host -> host.getRole() == Role.CONTROLLER && !host.equals(staleController));
    InMemoryObjectStore other = cluster.createObjectStore();
    for (ServerHost broker : brokers) {
      broker.kill();
      broker.setObjectStoreRouter(_ -> other.connect(broker.getEventLoop()));
      broker.start();
    }

    cluster.runFor(ofSeconds(10));
    cut.cancel();
    cluster.runFor(ofSeconds(15));

    assertThat(other.getObjects().keySet()).isEmpty();
    assertThat(archive.listWrongBucketNodeIds())
        .containsExactlyInAnyOrderElementsOf(brokers.stream().map(ServerHost::getName).toList());
  }

  @Test
  void offloadsAfterMarkersExpireAtTheFirstObject() {
    cluster.waitUntil("an object", TIMEOUT, () -> !archive.getObjects().tailMap("old/").isEmpty());

    archive.deleteMarkers();
    archive.restartBrokers();

    archive.appendObjects(archive.openProducer("gateway"), 1);
  }

  /** The keys are the first vote and the claim. */
  @ParameterizedTest
  @ValueSource(strings = {".*\\.vote-.*", "\\.incarnations/old/[0-9a-f]+"})
  void recordsTheBucketWithinFiveSecondsOfADeletionDuringTheElection(String keyPattern) {
    cluster.waitUntil(
        "the marker",
        TIMEOUT,
        () -> archive.getObjects().keySet().stream().anyMatch(key -> key.matches(keyPattern)));
    assertThat(archive.getMetadata().findAttribute(RecordedBucket.class)).isEmpty();

    archive.deleteMarkers();
    cluster.runFor(ofSeconds(5));

    assertThat(archive.getMetadata().findAttribute(RecordedBucket.class)).isPresent();
  }

  @Test
  void offloadsAfterMarkersExpireWhileAllStreamsAreDeleted() {
    archive.appendObjects(archive.openProducer("gateway"), 1);
    archive.waitForResult(archive.client.getAdmin().deleteStreamAsync(STREAM));
    cluster.runFor(ofSeconds(5));

    archive.deleteMarkers();
    archive.restartBrokers();

    archive.createStream(STREAM);
    archive.appendObjects(archive.openProducer("gateway"), 1);
  }
}
