package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.client.Producer;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The brokers' endpoint leads to another server from the moment of one put. */
final class EndpointSwitchTest {
  private static final Predicate<String> DATA_KEY = key -> ObjectKey.parse(key).isPresent();

  private final ArchiveCluster archive = new ArchiveCluster();
  private final SimulatedCluster cluster = archive.cluster;
  private final InMemoryObjectStore other = cluster.createObjectStore();
  private final List<ServerHost> brokers = cluster.getServers(Role.BROKER);
  private final List<ServerHost> switchedBrokers = new ArrayList<>();
  private List<ServerHost> brokersToSwitch = List.of();
  private Predicate<String> trigger = _ -> false;
  private Producer producer;

  @BeforeEach
  void offloadFirstObject() {
    brokers.forEach(broker -> broker.setObjectStoreRouter(store -> createEndpoint(broker, store)));
    archive.restartBrokers();
    producer = archive.openProducer("gateway");
    archive.appendObjects(producer, 1);
  }

  @Test
  void refusesBucketWithAnUploadThatTheNextOwnerRepeats() {
    ServerHost owner = cluster.getServer(archive.waitForOwnerId());
    archive.appendRecords(producer, 10);
    switchAtPut(List.of(owner), DATA_KEY);

    waitForOffload(20);
    cluster.runFor(ofSeconds(15));

    assertThat(archive.listWrongBucketNodeIds()).containsExactly(owner.getName());
    Set<String> misroutedKeys = other.getObjects().keySet();
    List<LogPosition> uploadEnds =
        misroutedKeys.stream()
            .flatMap(key -> ObjectKey.parse(key).stream())
            .map(ObjectKey::end)
            .toList();
    assertThat(misroutedKeys)
        .filteredOn(DATA_KEY.or(key -> key.contains(".vote-")).negate())
        .as("the watermark marker that follows a misrouted upload")
        .hasSizeLessThanOrEqualTo(1)
        .allMatch(key -> key.startsWith(".watermarks/"))
        .allMatch(key -> uploadEnds.contains(WatermarkMarkers.parseKey(key).orElseThrow()));
    assertThat(archive.getObjects().keySet())
        .filteredOn(key -> key.startsWith(".watermarks/"))
        .flatMap(key -> WatermarkMarkers.parseKey(key).stream().map(LogPosition::offset).toList())
        .contains(20L);
  }

  @Test
  void refusesBucketWithARepeatedUploadAtTheSecondSwitch() {
    archive.appendRecords(producer, 10);
    switchAtPut(brokers, DATA_KEY);
    cluster.runFor(ofSeconds(3));
    switchedBrokers.clear();
    waitForOffload(20);
    cluster.runFor(ofSeconds(15));

    switchedBrokers.addAll(brokers);

    verifyNoRecordIsLost(20);
  }

  @Test
  void refusesBucketWithAMisroutedOffloadMarker() {
    switchAtPut(brokers, key -> key.startsWith(".offloads/"));

    verifyNoRecordIsLost(10);
  }

  private void verifyNoRecordIsLost(int offloadedOffset) {
    archive.appendRecords(producer, 10);
    cluster.runFor(ofSeconds(15));
    assertThat(archive.getMetadata().offloadedOffset()).isEqualTo(offloadedOffset);

    switchedBrokers.clear();
    waitForOffload(offloadedOffset + 10);
    archive.restartBrokers();
    assertThat(archive.readRecords(0)).isEqualTo(listRecords("old", 0, offloadedOffset + 10));
  }

  private void waitForOffload(long offset) {
    cluster.waitUntil("offload", TIMEOUT, () -> archive.getMetadata().offloadedOffset() == offset);
  }

  private void switchAtPut(List<ServerHost> affectedBrokers, Predicate<String> keyFilter) {
    brokersToSwitch = affectedBrokers;
    trigger = keyFilter;
    cluster.waitUntil("the switch", TIMEOUT, () -> !switchedBrokers.isEmpty());
  }

  private ObjectStore createEndpoint(ServerHost broker, ObjectStore store) {
    ObjectStore otherStore = other.connect(broker.getEventLoop());
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (_, method, arguments) -> {
              if (method.getName().equals("put") && trigger.test((String) arguments[0])) {
                trigger = _ -> false;
                switchedBrokers.addAll(brokersToSwitch);
              }
              return method.invoke(
                  switchedBrokers.contains(broker) ? otherStore : store, arguments);
            });
  }
}
