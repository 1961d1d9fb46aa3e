package io.orderbus.simulation.archive;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class AdoptionTest {
  private static final Pattern TOKEN = Pattern.compile("--token (\\S+)\\.");

  private final ArchiveCluster archive = new ArchiveCluster();
  private final SimulatedCluster cluster = archive.cluster;
  private final Producer producer = archive.openProducer("gateway");
  private final InMemoryObjectStore first = cluster.getObjectStore();
  private final InMemoryObjectStore second = cluster.createObjectStore();

  @Test
  void refusesNewCopyAtALocationThatWasAdoptedEarlier() {
    second.setLocation("second");
    archive.appendObjects(producer, 1);
    moveBucket(first, second, "second");
    moveBucket(second, first, "in-memory");
    cluster.runFor(ofSeconds(10));

    second.getObjects().putAll(first.getObjects());
    restartBrokers(second);
    archive.appendRecords(producer, 10);
    cluster.runFor(ofSeconds(15));

    assertThat(archive.getMetadata().offloadedOffset()).isEqualTo(30);
    assertThat(archive.listWrongBucketNodeIds()).hasSize(3);
  }

  private void moveBucket(
      InMemoryObjectStore source, InMemoryObjectStore destination, String location) {
    destination.getObjects().putAll(source.getObjects());
    restartBrokers(destination);
    adoptBucket(destination, location);
    archive.appendObjects(producer, 1);
  }

  private void adoptBucket(InMemoryObjectStore store, String location) {
    String status =
        archive.waitForResult(archive.client.getAdmin().getClusterStatusAsync()).toString();
    String token = TOKEN.matcher(status).results().findFirst().orElseThrow().group(1);
    for (String key : BucketMarkers.createAdoption("old", location, token, 1).keys()) {
      store.getObjects().putIfAbsent(key, ByteBufUtil.getBytes(BucketMarkers.encodeContent(key)));
    }
  }

  private void restartBrokers(InMemoryObjectStore store) {
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      broker.setObjectStoreRouter(_ -> store.connect(broker.getEventLoop()));
    }
    archive.restartBrokers();
  }
}
