package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.BrokerNode;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A deletion keeps its guarantees after its tombstone has left the metadata. */
final class DroppedTombstoneTest {
  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;

  /** The cases share one history, because it needs over 5,000 deletions. */
  @Test
  void endsStreamForStaleOwnerStandbyAndBucket() {
    var regions = new Regions(cluster);
    ServerHost owner = cluster.getServer(venue.waitForOwnerId());
    ClientHost gateway = cluster.startClient(owner.getZone());
    Producer producer =
        venue.waitForResult(gateway.getClient().openProducerAsync(STREAM, "gateway"));
    venue.appendObjects(producer, 2);
    regions.waitForMirror(STREAM);
    Map<String, byte[]> earlierObjects = new TreeMap<>(venue.getObjects());
    earlierObjects.keySet().removeIf(key -> !key.contains("/0000000001"));
    Cancellable linkCut = regions.cutLink();
    Cancellable ownerCut =
        cluster.getNetworkFaults().isolateHosts(host -> host.equals(owner) || host.equals(gateway));
    OrderbusClient otherClient =
        cluster.startClient(owner.getZone().equals("c") ? "b" : "c").getClient();
    Admin admin = otherClient.getAdmin();
    cluster.runFor(ofSeconds(3));

    venue.waitForResult(admin.deleteStreamAsync(STREAM));
    cluster.runFor(ofSeconds(15));
    deleteLaterOffloadedStream(otherClient);
    churnStreams(admin);
    assertThat(cluster.getMetadata().getDroppedTombstones().containsId(1)).isTrue();
    cluster.getServers(Role.STORAGE).forEach(ServerHost::kill);
    cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
    ownerCut.cancel();
    Cancellable controllerCut =
        cluster
            .getNetworkFaults()
            .cutBothWays(owner::equals, host -> host.getRole() == Role.CONTROLLER);

    assertThat(venue.waitForResult(producer.appendRecordAsync(new byte[1])))
        .isNotInstanceOf(AppendResult.Committed.class);

    controllerCut.cancel();
    linkCut.cancel();
    regions.standby.getServers(Role.BROKER).forEach(ServerHost::kill);
    regions.standby.getServers(Role.BROKER).forEach(ServerHost::start);
    cluster.waitUntil(
        "the standby's deletion",
        TIMEOUT,
        () -> regions.standby.getMetadata().findDeletedStream(1).isPresent());
    cluster.runFor(ofSeconds(5));
    ((BrokerNode) owner.getNode())
        .scanIdleStreams((_, streamId) -> assertThat(streamId).isNotEqualTo(1));

    assertThat(earlierObjects).hasSizeGreaterThan(3);
    venue.getObjects().putAll(earlierObjects);
    cluster.waitUntil(
        "the sweep of the late uploads",
        TIMEOUT.multipliedBy(3),
        () -> earlierObjects.keySet().stream().noneMatch(venue.getObjects()::containsKey));

    int lastId =
        cluster.getMetadata().getDeletedStreams().stream()
            .mapToInt(StreamMetadata::streamId)
            .max()
            .orElseThrow();
    ArchiveCluster restored = venue.restoreAs("new", GapPolicy.FAIL);
    restored.createStream(STREAM);
    assertThat(restored.getMetadata().streamId()).isEqualTo(lastId + 1_000_001);
  }

  /** The tombstone with the last offload is never dropped. */
  private void deleteLaterOffloadedStream(OrderbusClient client) {
    venue.waitForResult(client.getAdmin().createStreamAsync("later"));
    venue.waitForResult(
        venue
            .waitForResult(client.openProducerAsync("later", "gateway"))
            .appendRecordAsync(new byte[1]));
    cluster.waitUntil(
        "an offload",
        TIMEOUT,
        () -> cluster.getMetadata().findStream("later").orElseThrow().offloadedOffset() == 1);
    venue.waitForResult(client.getAdmin().deleteStreamAsync("later"));
  }

  private void churnStreams(Admin admin) {
    for (int round = 0; round < 20; round++) {
      venue.waitForResult(
          CompletableFuture.allOf(
              IntStream.range(0, 256)
                  .mapToObj(index -> "temporary-" + index)
                  .map(
                      name ->
                          admin
                              .createStreamAsync(name)
                              .thenCompose(_ -> admin.deleteStreamAsync(name)))
                  .toArray(CompletableFuture<?>[]::new)));
      cluster.waitUntil(
          "the deletion of the objects",
          TIMEOUT,
          () -> cluster.getMetadata().getTombstones().getPendingCount() == 0);
    }
  }
}
