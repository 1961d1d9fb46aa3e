package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.listRecords;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.ClusterStatus;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.StreamReader;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A second cluster has the first one's {@code cluster_id}, and its bucket, disks or peers. */
final class ReusedClusterIdTest {
  private final ArchiveCluster old = new ArchiveCluster();
  private final SimulatedCluster cluster = old.cluster;
  private final Producer oldProducer = old.openProducer("gateway");

  @Test
  void keepsObjectsFromStreamDeletion() {
    old.appendObjects(oldProducer, 2);
    ArchiveCluster second = old.restartWithEmptyDisks();
    second.createStream(STREAM);

    second.waitForResult(second.client.getAdmin().deleteStreamAsync(STREAM));
    second.cluster.runFor(ofSeconds(15));

    assertThat(second.getObjects()).containsExactlyEntriesOf(old.getObjects());
  }

  @Test
  void keepsObjectsFromNewOwnerOfLongerLog() {
    old.appendObjects(oldProducer, 1);

    verifyLongerLogChangesNoObject(old.restartWithEmptyDisks());
  }

  /** Earlier releases stored no claim. */
  @Test
  void keepsObjectsThatNoIncarnationHasClaimed() {
    old.appendObjects(oldProducer, 1);
    old.getObjects().keySet().removeIf(key -> !key.startsWith("old/"));

    verifyLongerLogChangesNoObject(old.restartWithEmptyDisks());
  }

  @Test
  void keepsObjectsOfRestoredCluster() {
    old.appendObjects(oldProducer, 1);
    ArchiveCluster restored = old.restoreAs("new", GapPolicy.FAIL);
    ArchiveCluster second = restored.restartWithEmptyDisks();
    second.createStream(STREAM);

    second.waitForResult(second.client.getAdmin().deleteStreamAsync(STREAM));
    second.cluster.runFor(ofSeconds(15));

    assertThat(second.getObjects()).containsExactlyEntriesOf(restored.getObjects());
  }

  @Test
  void keepsEntriesOnTargetsOfFirstCluster() {
    cluster.getObjectStore().setFault(InMemoryObjectStore.Fault.FAIL, 1);
    old.appendRecords(oldProducer, 10);
    cluster.getServers().forEach(Host::kill);
    var oldDisks = eraseDisks(cluster.getServers(Role.CONTROLLER));
    cluster.getServers().forEach(Host::start);
    Admin admin = startClient().getAdmin();

    old.waitForResult(admin.createStreamAsync(STREAM));
    old.waitForResult(admin.deleteStreamAsync(STREAM));
    cluster.runFor(ofSeconds(2));

    cluster.getServers().forEach(Host::kill);
    restoreDisks(oldDisks);
    cluster.getServers().forEach(Host::start);
    assertThat(old.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  /** The first cluster's log is longer, so it would win the election and replace the other. */
  @Test
  void keepsLogOfSecondClusterFromControllerOfFirst() {
    for (int index = 0; index < 10; index++) {
      old.createStream("old-" + index);
      cluster.findLeader().orElseThrow().kill();
      cluster.getServers().stream().filter(host -> !host.isRunning()).forEach(Host::start);
    }
    ServerHost returning = cluster.getServer("controller-a");
    cluster.runFor(ofSeconds(1));
    cluster.getServers().forEach(Host::kill);
    var oldDisks = eraseDisks(cluster.getServers());
    cluster.getServers().forEach(Host::start);
    Admin admin = startClient().getAdmin();
    old.waitForResult(admin.createStreamAsync("second"));

    returning.kill();
    restoreDisks(Map.of(returning, oldDisks.get(returning)));
    returning.start();
    cluster.runFor(ofSeconds(5));

    assertThat(old.waitForResult(admin.listStreamsAsync()))
        .extracting(StreamDescription::name)
        .containsExactly("second");
    assertThat(old.waitForResult(admin.getClusterStatusAsync()).findNode(returning.getName()))
        .get()
        .extracting(ClusterStatus.Node::state)
        .isNotEqualTo(ClusterStatus.State.UP);
  }

  @Test
  void servesNoClientOfFirstCluster() {
    old.appendRecords(oldProducer, 1);
    StreamReader reader = old.openReader(1);
    cluster.getServers().forEach(Host::kill);
    eraseDisks(cluster.getServers());
    old.getObjects().clear();
    old.clientHost.setPaused(true);
    cluster.getServers().forEach(Host::start);
    OrderbusClient client = startClient();
    old.waitForResult(client.getAdmin().createStreamAsync(STREAM));
    Producer producer = old.waitForResult(client.openProducerAsync(STREAM, "gateway"));
    for (long offset = 0; offset < 3; offset++) {
      assertThat(old.waitForResult(producer.appendRecordAsync(ByteBuffer.allocate(1))))
          .isEqualTo(new AppendResult.Committed(offset));
    }

    old.clientHost.setPaused(false);
    cluster.runFor(ofSeconds(5));

    assertThat(reader.pollRecords((_, _, _) -> {}, 10)).isZero();
    assertThat(reader.getState()).isEqualTo(StreamReader.State.DISCONNECTED);
  }

  @Test
  void takesNoMetadataFromControllersOfSecondCluster() {
    old.appendRecords(oldProducer, 5);
    String ownerId = old.getMetadata().ownerId();
    List<ServerHost> controllers = cluster.getServers(Role.CONTROLLER);
    controllers.forEach(Host::kill);
    var oldDisks = eraseDisks(controllers);
    controllers.forEach(Host::start);
    // Each restart of a broker increments the metadata version, beyond the first cluster's.
    ServerHost addedBroker = cluster.addServer(Role.BROKER, "a");
    for (int count = 0; count < 30; count++) {
      addedBroker.start();
      cluster.runFor(ofSeconds(1));
      addedBroker.kill();
    }
    old.appendRecords(oldProducer, 5);

    controllers.forEach(Host::kill);
    restoreDisks(oldDisks);
    controllers.forEach(Host::start);
    cluster.getServer(ownerId).kill();

    assertThat(old.readRecords(0)).isEqualTo(listRecords("old", 0, 10));
  }

  private void verifyLongerLogChangesNoObject(ArchiveCluster second) {
    second.createStream(STREAM);
    second.appendRecords(second.openProducer("gateway"), 100);

    second.cluster.getServer(second.getMetadata().ownerId()).kill();
    second.cluster.runFor(ofSeconds(15));

    assertThat(second.getObjects()).containsExactlyEntriesOf(old.getObjects());
    assertThat(second.waitForResult(second.client.getAdmin().getClusterStatusAsync()).problems())
        .anyMatch(problem -> problem.toString().contains("another cluster with this cluster_id"));
  }

  private OrderbusClient startClient() {
    return cluster.startClient("a").getClient();
  }

  /** Returns what the disks of {@code hosts}, which are stopped, had. */
  private static Map<ServerHost, SimulatedDisk.Snapshot> eraseDisks(List<ServerHost> hosts) {
    Map<ServerHost, SimulatedDisk.Snapshot> snapshots = new LinkedHashMap<>();
    for (ServerHost host : hosts) {
      snapshots.put(host, host.getDisk().takeSnapshot());
      host.getDisk().erase();
    }
    return snapshots;
  }

  private static void restoreDisks(Map<ServerHost, SimulatedDisk.Snapshot> snapshots) {
    snapshots.forEach((host, snapshot) -> host.getDisk().restore(snapshot));
  }
}
