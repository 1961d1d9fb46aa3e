package io.orderbus.simulation.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.Admin;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.StreamDescription;
import io.orderbus.client.WriteId;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Moving and deleting streams under load. */
final class StreamOperationsTest {
  private final LoadedCluster loaded = new LoadedCluster();
  private final SimulatedCluster cluster = loaded.cluster;
  private final Operator operator = new Operator(cluster, "a");

  @Test
  void movesStreamToEachBrokerWithoutStall() {
    loaded.setWriteInterval(Duration.ofMillis(20));
    long startNanos = loaded.getTimeNanos();

    cluster
        .getServers(Role.BROKER)
        .reversed()
        .forEach(broker -> moveStream("orders", broker.getName()));

    loaded.verifyAckLatency(loaded.getProducers(), startNanos, LoadedCluster.STALL_LIMIT);
    cluster.verifyHistories();
  }

  @Test
  void returnsPinnedStreamsAfterFailoverAndBalancesThemOnceUnpinned() {
    loaded.setWriteInterval(ofSeconds(1));
    cluster.createStream("trades");
    moveStream("orders", "broker-c1");
    moveStream("trades", "broker-c1");

    LoadedCluster.restartHost(cluster.getHost("broker-c1"));
    loaded.verifyWritesResume();
    loaded.runFor(ofSeconds(20));
    assertThat(cluster.getMetadata().getStreamsOn("broker-c1")).isEmpty();
    waitForStreamCount("broker-c1", 2);
    loaded.runFor(ofSeconds(5));
    assertThat(cluster.getMetadata().getStreamsOn("broker-c1")).hasSize(2);

    operator.execute(admin -> admin.unpinStreamAsync("orders"));
    operator.execute(admin -> admin.unpinStreamAsync("trades"));
    waitForStreamCount("broker-c1", 1);
    cluster.verifyHistories();
  }

  @Test
  void keepsStreamsInPreferredZoneWhileItIsHealthy() {
    loaded.setWriteInterval(ofSeconds(1));
    cluster.createStream("trades");
    operator.verifyRefused(
        admin -> admin.setPreferredZoneAsync("orders", "d"),
        Code.NODE_NOT_FOUND,
        "no broker in zone");
    operator.execute(admin -> admin.setPreferredZoneAsync("orders", "c"));
    operator.execute(admin -> admin.setPreferredZoneAsync("trades", "c"));
    waitForStreamCount("broker-c1", 2);

    LoadedCluster.restartHost(cluster.getHost("broker-c1"));
    loaded.verifyWritesResume();
    assertThat(cluster.getMetadata().getStreamsOn("broker-c1")).isEmpty();
    loaded.runFor(ofSeconds(20));
    waitForStreamCount("broker-c1", 2);
    loaded.runFor(ofSeconds(5));
    assertThat(cluster.getMetadata().getStreamsOn("broker-c1")).hasSize(2);

    operator.execute(admin -> admin.setPreferredZoneAsync("trades", ""));
    waitForStreamCount("broker-c1", 1);
    assertThat(loaded.getOwner().getZone()).isEqualTo("c");
    cluster.verifyHistories();
  }

  @Test
  void refusesMoveToBrokerThatCannotOwnStream() {
    operator.execute(admin -> admin.drainNodeAsync("broker-b1"));

    operator.verifyRefused(
        admin -> admin.moveStreamAsync("orders", "broker-b1"),
        Code.PRECONDITION_FAILED,
        "DRAINING");
    operator.verifyRefused(
        admin -> admin.moveStreamAsync("orders", "target-a1"), Code.NODE_NOT_FOUND, "no broker");
    operator.verifyRefused(
        admin -> admin.moveStreamAsync("absent", "broker-a1"), Code.STREAM_NOT_FOUND, "absent");
  }

  @Test
  void endsOnlyClientsOfDeletedStream() {
    StreamHistory trades = cluster.createStream("trades");
    ClientHost client = loaded.getClient("b");
    RecordingProducer producer =
        client.openProducer(trades, "gateway").startLoad(Duration.ofMillis(5), 1, 100);
    RecordingReader reader = client.openReader(trades, 0);
    loaded.runFor(ofSeconds(1));
    cluster.expectEnd(trades);
    long startNanos = loaded.getTimeNanos();

    operator.execute(admin -> admin.deleteStreamAsync("trades"));

    cluster.waitUntil(
        "the clients end",
        ofSeconds(2),
        () -> reader.isClosed() && producer.getProducer().getState() == Producer.State.CLOSED);
    assertThat(reader.findFailure().orElseThrow().getCode()).isEqualTo(Code.STREAM_NOT_FOUND);
    assertThat(operator.execute(Admin::listStreamsAsync))
        .extracting(StreamDescription::name)
        .containsExactly("orders");
    operator.verifyRefused(
        admin -> admin.deleteStreamAsync("trades"), Code.STREAM_NOT_FOUND, "trades");
    loaded.verifyAckLatency(loaded.getProducers(), startNanos, LoadedCluster.STALL_LIMIT);
    cluster.verifyHistories();
  }

  @Test
  void startsRecreatedStreamAtOffsetZeroForClientsThatUsedDeletedOne() {
    StreamHistory deleted = cluster.createStream("trades");
    RecordingProducer producer =
        loaded
            .getClient("a")
            .openProducer(deleted, "gateway")
            .startLoad(Duration.ofMillis(5), 1, 100);
    loaded.runFor(ofSeconds(1));
    producer.close();
    cluster.waitForResult(
        "the end offset", ofSeconds(1), loaded.getClient("b").queryEndOffset(deleted));
    loaded.runFor(ofSeconds(1));
    cluster.expectEnd(deleted);
    operator.execute(admin -> admin.deleteStreamAsync("trades"));

    StreamHistory recreated = cluster.createStream("trades");
    RecordingReader reader = loaded.getClient("b").openReader(recreated, 0);
    RecordingProducer successor =
        loaded
            .getClient("a")
            .openProducer(recreated, "gateway")
            .startLoad(Duration.ofMillis(50), 1, 10);

    cluster.waitUntil("a read", ofSeconds(2), () -> reader.getNextOffset() > 0);
    assertThat(successor.getProducer().getInitialPosition().lastSequence()).isZero();
    cluster.getServers().forEach(LoadedCluster::restartHost);
    cluster.verifyHistories();
  }

  @Test
  void answersOutcomeQueryOnlyFromStreamOfTheWrite() {
    OrderbusClient client = cluster.startClient("a").getClient();
    OrderbusClient staleClient = cluster.startClient("b").getClient();
    WriteId deletedId = createStreamWithOneWrite(client);
    assertThat(waitForResult(staleClient.getAppendOutcomeAsync(deletedId)))
        .isEqualTo(new AppendResult.Committed(0));
    operator.execute(admin -> admin.deleteStreamAsync("trades"));
    WriteId currentId = createStreamWithOneWrite(client);
    assertThat(currentId)
        .usingRecursiveComparison()
        .ignoringFields("streamId", "producerEpoch")
        .isEqualTo(deletedId);

    assertThat(waitForResult(staleClient.getAppendOutcomeAsync(currentId)))
        .isEqualTo(new AppendResult.Committed(0));
    // Differs from currentId only in streamId.
    WriteId collidingId =
        new WriteId(
            deletedId.streamName(),
            deletedId.streamId(),
            deletedId.producerName(),
            currentId.producerEpoch(),
            deletedId.sequence());
    for (WriteId writeId : List.of(deletedId, collidingId)) {
      assertThatThrownBy(() -> waitForResult(client.getAppendOutcomeAsync(writeId)))
          .cause()
          .isInstanceOfSatisfying(
              OrderbusException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(Code.STREAM_NOT_FOUND));
    }
  }

  @Test
  void freesSpillOfStreamThatIsDeletedWhileTargetIsDown() {
    loaded.setObjectStoreDown(true);
    loaded.commitBulkData(4);
    loaded.getTarget("c").kill();
    assertThat(cluster.getServers(Role.STORAGE)).allMatch(StreamOperationsTest::hasSpillFiles);
    cluster.expectEnd(loaded.stream);

    operator.execute(admin -> admin.deleteStreamAsync("orders"));
    loaded.getTarget("c").start();

    cluster.waitUntil(
        "the spill is deleted",
        ofSeconds(5),
        () ->
            cluster.getServers(Role.STORAGE).stream()
                .noneMatch(StreamOperationsTest::hasSpillFiles));
  }

  private WriteId createStreamWithOneWrite(OrderbusClient client) {
    waitForResult(client.getAdmin().createStreamAsync("trades"));
    Producer producer = waitForResult(client.openProducerAsync("trades", "gateway"));
    waitForResult(producer.appendRecordAsync(ByteBuffer.allocate(Long.BYTES).putLong(0, -1)));
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    return new WriteId("trades", producer.getStreamId(), "gateway", producerEpoch, 1);
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult("a request", ofSeconds(10), future);
  }

  private void moveStream(String streamName, String brokerId) {
    operator.execute(admin -> admin.moveStreamAsync(streamName, brokerId));
    cluster.waitUntil(
        "the takeover of " + brokerId,
        ofSeconds(1),
        () ->
            cluster
                .getMetadata()
                .findStream(streamName)
                .filter(stream -> stream.ownerId().equals(brokerId) && stream.isTakeoverComplete())
                .isPresent());
    loaded.runFor(Duration.ofMillis(300));
  }

  private void waitForStreamCount(String brokerId, int expected) {
    cluster.waitUntil(
        "%s owns %d streams".formatted(brokerId, expected),
        ofSeconds(60),
        () -> cluster.getMetadata().getStreamsOn(brokerId).size() == expected);
  }

  private static boolean hasSpillFiles(ServerHost target) {
    return target.getDisk().listFiles().stream()
        .anyMatch(file -> file.getFileName().toString().startsWith("spill-"));
  }
}
