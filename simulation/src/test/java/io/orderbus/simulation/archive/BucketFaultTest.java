package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers reach the wrong bucket, or objects appear in the right one and vanish from it. */
final class BucketFaultTest {
  private final ArchiveCluster archive = new ArchiveCluster();
  private final SimulatedCluster cluster = archive.cluster;
  private final Producer producer = archive.openProducer("gateway");
  private final List<ServerHost> brokers = cluster.getServers(Role.BROKER);

  @Test
  void refusesEmptyBucket() {
    archive.appendObjects(producer, 1);

    verifyOtherBucketIsRefused(Map.of());
  }

  @Test
  void offloadsAfterTheOnlyStreamWasDeletedBeforeItRecordedTheBucket() {
    ArchiveCluster venue = ArchiveCluster.startWithoutStream();
    venue.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    venue.createStream("typo");
    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync("typo"));
    venue.cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.NONE, 0);
    venue.cluster.runFor(ofSeconds(15));
    assertThat(venue.cluster.getMetadata().getBucketGeneration().number()).isPositive();
    assertThat(venue.listWrongBucketNodeIds()).isEmpty();

    venue.createStream(ArchiveCluster.STREAM);
    venue.appendObjects(venue.openProducer("gateway"), 1);

    assertThat(venue.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  @Test
  void refusesCompleteCopy() {
    archive.appendObjects(producer, 1);

    verifyOtherBucketIsRefused(archive.getObjects());
  }

  @Test
  void refusesStaleCopyThatReplacesTheBucketOfRunningBrokers() {
    archive.appendObjects(producer, 1);
    var staleObjects = new TreeMap<>(archive.getObjects());
    archive.appendObjects(producer, 1);
    var currentObjects = new TreeMap<>(archive.getObjects());

    archive.getObjects().clear();
    archive.getObjects().putAll(staleObjects);
    verifyOffloadStops();
    assertThat(archive.getObjects()).containsOnlyKeys(staleObjects.keySet());

    archive.getObjects().putAll(currentObjects);
    archive.appendObjects(producer, 1);
    assertThat(archive.readRecords(0)).isEqualTo(listRecords("old", 0, 40));
  }

  @Test
  void repeatsAcknowledgedUploadThatTheBucketLacks() {
    archive.appendObjects(producer, 1);
    archive.appendRecords(producer, 10);
    cluster.waitUntil(
        "an upload", TIMEOUT, () -> archive.listKeys().getLast().end().offset() == 20);

    archive.getObjects().remove(archive.listKeys().getLast().toString());
    archive.appendObjects(producer, 1);

    archive.restartBrokers();
    assertThat(archive.readRecords(0)).isEqualTo(listRecords("old", 0, 30));
  }

  @Test
  void continuesOffloadAfterMarkersHaveExpired() {
    archive.appendObjects(producer, 2);

    archive.deleteMarkers();
    archive.restartBrokers();

    archive.appendObjects(producer, 1);
    assertThat(archive.getObjects().keySet()).anyMatch(key -> key.startsWith(".incarnations/old/"));
  }

  /** The rule deletes every object, including markers, that was last stored before the cutoff. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 300})
  void continuesOffloadAfterAllObjectsOfAnIdleClusterHaveExpired(int cutoffSeconds) {
    archive.appendObjects(producer, 2);
    cluster.runFor(ofSeconds(cutoffSeconds));
    var oldObjects = new TreeMap<>(archive.getObjects());
    cluster.runFor(ofSeconds(20 + 2L * cutoffSeconds));

    // Each put stores a new array.
    oldObjects.forEach(archive.getObjects()::remove);
    assertThat(archive.listKeys()).isEmpty();
    archive.restartBrokers();

    archive.appendObjects(producer, 1);
    assertThat(archive.readRecords(20)).isEqualTo(listRecords("old", 20, 30));
    assertThat(archive.listWrongBucketNodeIds()).isEmpty();
  }

  @Test
  void storesAnExpiredDescriptorAgainWithoutARestart() {
    archive.appendObjects(producer, 1);

    archive.getObjects().keySet().removeIf(key -> key.startsWith("old/streams/"));
    archive.appendObjects(producer, 1);
    cluster.runFor(ofMinutes(10));

    assertThat(archive.getObjects().keySet()).anyMatch(key -> key.startsWith("old/streams/"));
  }

  @Test
  void deletesUploadThatArrivesLongAfterItsStreamWasDeleted() {
    archive.appendObjects(producer, 1);
    String key = archive.listKeys().getLast().toString();
    archive.waitForResult(archive.client.getAdmin().deleteStreamAsync(STREAM));
    cluster.runFor(ofSeconds(25));

    archive.getObjects().put(key, new byte[1]);
    cluster.runFor(ofSeconds(30));

    assertThat(archive.listKeys()).isEmpty();
  }

  @Test
  void expiresObjectsInAnArchiveTier() {
    archive.appendObjects(producer, 3);
    List<ObjectKey> keys = archive.listKeys();
    keys.forEach(key -> cluster.getObjectStore().getArchivedKeys().add(key.toString()));

    archive.expireAllRecords();

    assertThat(archive.listKeys()).containsExactly(keys.getLast());
  }

  @Test
  void rarelyListsBehindTheDeleteMarkersOfEarlierSweeps() {
    String prefix = ObjectKey.formatPrefix("old", 1);
    List<Object> startKeys = new ArrayList<>();
    for (ServerHost broker : brokers) {
      broker.setObjectStoreRouter(
          store ->
              createStore(
                  (_, method, arguments) -> {
                    if (method.getName().equals("list")) {
                      startKeys.add(arguments[1]);
                    }
                    return method.invoke(store, arguments);
                  }));
    }
    archive.restartBrokers();
    archive.setRetention(ofSeconds(1));

    archive.appendObjects(producer, 20);

    assertThat(archive.listKeys()).hasSizeLessThan(4);
    assertThat(startKeys).filteredOn(prefix::equals).hasSizeBetween(1, 6);
  }

  private void verifyOtherBucketIsRefused(Map<String, byte[]> objects) {
    var other = new InMemoryObjectStore(archive.clientHost.getEventLoop(), cluster.getRandom());
    other.setLocation("other");
    other.getObjects().putAll(objects);
    for (ServerHost broker : brokers) {
      broker.setObjectStoreRouter(_ -> other.connect(broker.getEventLoop()));
    }
    archive.restartBrokers();

    verifyOffloadStops();
    assertThat(other.getObjects().tailMap("old/").keySet()).allMatch(objects::containsKey);

    brokers.forEach(broker -> broker.setObjectStoreRouter(store -> store));
    archive.restartBrokers();
    archive.appendObjects(producer, 1);
    assertThat(archive.readRecords(0)).isEqualTo(listRecords("old", 0, 30));
  }

  private void verifyOffloadStops() {
    long offloadedOffset = archive.getMetadata().offloadedOffset();
    archive.appendRecords(producer, 10);
    cluster.runFor(ofSeconds(15));

    assertThat(archive.getMetadata().offloadedOffset()).isEqualTo(offloadedOffset);
    assertThat(archive.waitForResult(archive.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(
            problem ->
                problem.kind().equals("wrong_bucket")
                    && problem.subjects().contains(archive.getMetadata().ownerId()));
  }

  private static ObjectStore createStore(InvocationHandler handler) {
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
  }
}
