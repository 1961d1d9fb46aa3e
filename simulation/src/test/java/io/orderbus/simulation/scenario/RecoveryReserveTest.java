package io.orderbus.simulation.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.broker.archive.InMemoryObjectStore.Fault;
import io.orderbus.client.RejectReason;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Full file systems block neither a takeover nor the offload that frees them. */
final class RecoveryReserveTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, ClusterConfig.DEFAULT);
  private final StreamHistory stream = cluster.createStream("orders");
  private final ClientHost client = cluster.startClient("a");
  private final RecordingProducer producer = client.openProducer(stream, "gateway");

  @BeforeEach
  void stopOffloadAndFillFileSystemsOfTargets() {
    cluster.getObjectStore().setFault(Fault.FAIL, 1);
    cluster.runFor(ofSeconds(1));
    fillFileSystems(Role.STORAGE);
  }

  /** The barrier of each query takes WAL space. Larger records leave a larger uncommitted tail. */
  @ParameterizedTest
  @ValueSource(ints = {200, 8 << 10, 32 << 10})
  void completesRepeatedTakeoversOnFullTargets(int recordBytes) {
    producer.startLoad(ofMillis(1), 1, recordBytes);
    Cancellable queries =
        client
            .getEventLoop()
            .scheduleRepeating(ofMillis(50).toNanos(), () -> client.queryEndOffset(stream));
    cluster.runFor(ofSeconds(1));
    producer.startLoad(ofMillis(100), 1, 200);
    cluster.runFor(ofSeconds(30));
    assertThat(cluster.getMetadata(stream).epoch()).isEqualTo(1);

    for (int count = 0; count < 5; count++) {
      restartOwnerAndWaitForTakeover();
      cluster.runFor(ofSeconds(5));
    }

    verifyWritesResumeWithObjectStore();
    queries.cancel();
    cluster.verifyHistories();
  }

  @Test
  void resumesAfterRestartOfAllNodesOnFullFileSystems() {
    fillFileSystems(Role.CONTROLLER);
    producer.startLoad(ofMillis(20), 1, 200);
    cluster.runFor(ofSeconds(30));

    cluster.getServers().forEach(ServerHost::powerOff);
    cluster.getServers().forEach(ServerHost::start);
    cluster.runFor(ofSeconds(10));

    verifyWritesResumeWithObjectStore();
    cluster.verifyHistories();
  }

  /** The delay exceeds the write interval, so some writes are transmitted after the suspension. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void rejectsTransmittedWritesWithNoSpace(String zone) {
    ClientHost distantClient = cluster.startClient(zone);
    RecordingProducer distantProducer = distantClient.openProducer(stream, "distant");
    cluster.waitUntil("the producer opens", ofSeconds(1), distantProducer::isOpen);
    cluster.getNetworkFaults().addDelay(_ -> true, distantClient::equals, ofMillis(2)::toNanos);
    distantProducer.startLoad(ofMillis(1).dividedBy(4), 1, 200);

    cluster.runFor(ofSeconds(4));

    assertThat(distantProducer.getWrites())
        .filteredOn(Write::isRejected)
        .anyMatch(Write::wasReportedUnknown)
        .extracting(Write::getRejectReason)
        .containsOnly(RejectReason.NO_SPACE);
  }

  private void fillFileSystems(Role role) {
    cluster.getServers(role).stream()
        .map(ServerHost::getDisk)
        .forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes()));
  }

  private void restartOwnerAndWaitForTakeover() {
    int epoch = cluster.getMetadata(stream).epoch();
    LoadedCluster.restartHost(cluster.getOwner(stream));
    cluster.waitUntil(
        "a takeover",
        LoadedCluster.RESUME_LIMIT,
        () ->
            cluster.getMetadata(stream).epoch() > epoch
                && cluster.getMetadata(stream).isTakeoverComplete());
  }

  private void verifyWritesResumeWithObjectStore() {
    assertThat(producer.hasAckSince(cluster.getTimeNanos() - ofSeconds(5).toNanos())).isFalse();
    cluster.getObjectStore().setFault(Fault.NONE, 0);
    long healNanos = cluster.getTimeNanos();
    cluster.waitUntil("an acknowledgement", ofSeconds(10), () -> producer.hasAckSince(healNanos));
  }
}
