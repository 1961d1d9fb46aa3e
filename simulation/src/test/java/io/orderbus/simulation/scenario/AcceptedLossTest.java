package io.orderbus.simulation.scenario;

import static io.orderbus.simulation.cluster.ServerHost.CLUSTER_ID;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.offline.BucketVerifier.StreamReport;
import io.orderbus.broker.offline.MapBucket;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamHistory;
import io.orderbus.client.StreamReader;
import io.orderbus.client.WriteId;
import io.orderbus.client.internal.DefaultClient;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.ClientMessage.AttachProducer;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.Write;
import io.orderbus.transport.Cancellable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two disks of an ensemble are lost together with the owner, which is outside the fault model. */
final class AcceptedLossTest {
  private static final Duration TIMEOUT = ofSeconds(30);

  private final LoadedCluster loaded = new LoadedCluster();
  private final SimulatedCluster cluster = loaded.cluster;
  private final Operator operator = new Operator(cluster, "c");

  @Test
  void refusesLossOfWorkingStream() {
    operator.verifyRefused(
        admin -> admin.acceptDataLossAsync("orders"), Code.PRECONDITION_FAILED, "not blocked");
  }

  @Test
  void keepsEverythingThatThirdTargetHas() {
    long endOffset = loaded.stream.getKnownEndOffset();
    loseDisks("a", "b");

    assertThat(acceptLoss()).isGreaterThanOrEqualTo(endOffset);
  }

  /** The first upload of each key is acknowledged, but reaches another bucket. */
  @Test
  void repeatsMisroutedUploads() {
    long endOffset = loaded.stream.getKnownEndOffset();
    loseDisks("a", "b");
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    Set<String> seenKeys = new HashSet<>(objects.keySet());
    cluster
        .getObjectStore()
        .setPutObserver(
            key -> {
              if (ObjectKey.parse(key).isPresent() && seenKeys.add(key)) {
                objects.remove(key);
              }
            });

    assertThat(acceptLoss()).isGreaterThanOrEqualTo(endOffset);
  }

  @Test
  void keepsRecordsBeforeCorruptionOnOnlyRemainingTarget() {
    long endOffset = loaded.stream.getKnownEndOffset();
    corruptWal("c", 0.5);
    loseDisks("a", "b");

    assertThat(acceptLoss()).isPositive().isLessThan(endOffset);
  }

  @Test
  void combinesRecordsOfTwoCorruptTargets() {
    long endOffset = loaded.stream.getKnownEndOffset();
    // The zones' producers write at different times, so no group has writes of both sets.
    corruptWrites("b", client -> client.getZone().equals("a"));
    corruptWrites("c", client -> !client.getZone().equals("a"));
    loseDisks("a");

    assertThat(acceptLoss()).isGreaterThanOrEqualTo(endOffset);
  }

  @ParameterizedTest
  @CsvSource({"b, c", "c, b"})
  void readsFromOtherMemberAfterFailedRead(String unreadableZone, String readableZone) {
    PayloadCorruption.corruptDataFiles(loaded.getTarget(unreadableZone).getDisk(), 0.99);
    // Corruption in the last group of a WAL would count as an incomplete write, and block nothing.
    loaded.runFor(Duration.ofMillis(200));
    long endOffset = loaded.stream.getKnownEndOffset();
    LoadedCluster.restartHost(loaded.getTarget(unreadableZone));
    LoadedCluster.restartHost(loaded.getTarget(readableZone));
    loseDisks("a");
    operator.waitForProblem("stream_data_missing");
    SimulatedDisk disk = loaded.getTarget(unreadableZone).getDisk();
    disk.setFailedReads((_, _) -> !loaded.getMetadata().isTakeoverComplete());

    assertThat(acceptLoss()).isGreaterThanOrEqualTo(endOffset);
  }

  @Test
  void continuesFromObjectStoreIfNoTargetHasSegment() {
    loaded.waitForOffload();
    loaded.runFor(ofSeconds(1));
    long offloadedOffset = loaded.getMetadata().offloadedOffset();
    assertThat(loaded.stream.getKnownEndOffset()).isGreaterThan(offloadedOffset);
    loseDisks("a", "b", "c");

    assertThat(acceptLoss()).isEqualTo(offloadedOffset);
  }

  @Test
  void servesFollowersCacheUntilLossIsAccepted() {
    String followerZone = loaded.getFollowerZones().getFirst();
    long endOffset = loaded.stream.getKnownEndOffset();
    loseDisks("a", "b", "c");
    operator.waitForProblem("stream_data_missing");

    RecordingReader reader = cluster.startClient(followerZone).openReader(loaded.stream, 0);

    cluster.waitUntil("the cached records", TIMEOUT, () -> reader.getNextOffset() >= endOffset);
  }

  @Test
  void continuesFromTheTargetsCheckpointIfItsObjectIsLost() {
    loaded.waitForOffload();
    loaded.getProducers().forEach(RecordingProducer::stopLoad);
    loaded.runFor(ofSeconds(7));
    // The cluster's latest object identifies the bucket, so it belongs to another stream.
    cluster.createStream("trades");
    loaded.runFor(ofSeconds(7));
    StreamMetadata stream = loaded.getMetadata();
    Map<String, byte[]> objects = cluster.getObjectStore().getObjects();
    String lostKey =
        listObjects().stream()
            .filter(key -> key.streamId() == stream.streamId())
            .filter(key -> key.end().index() == stream.offloadedIndex() + 1)
            .findFirst()
            .orElseThrow()
            .toString();
    loseDisks("a", "b");
    objects.remove(lostKey);
    operator.waitForProblem("stream_data_missing");
    cluster.expectEnd(loaded.stream);

    operator.execute(admin -> admin.acceptDataLossAsync("orders"));

    cluster.waitUntil("the takeover", TIMEOUT, () -> loaded.getMetadata().isTakeoverComplete());
    assertThat(loaded.getMetadata().getOrigins().getLast().end().offset())
        .isEqualTo(loaded.stream.getKnownEndOffset());
  }

  @Test
  void endsAtTheWatermarkIfTheRemainingTargetLacksTheEntriesAroundIt() throws IOException {
    loaded.waitForOffload();
    loaded.setObjectStoreDown(true);
    loaded.runFor(ofSeconds(2));
    Write lastWrite = loaded.appendWrites().getFirst();
    loaded.runFor(Duration.ofMillis(20));
    long offloadedOffset = loaded.getMetadata().offloadedOffset();
    cluster.getServers(Role.BROKER).forEach(Host::kill);
    loaded.getTarget("c").kill();
    SimulatedDisk disk = loaded.getTarget("c").getDisk();
    PayloadCorruption.eraseFilesWithoutWrite(disk, lastWrite);
    disk.open(ServerHost.DATA_DIRECTORY.resolve("accept-missing-files"), Disk.Mode.READ_WRITE)
        .close();
    loaded.getTarget("c").start();
    for (String zone : List.of("a", "b")) {
      loaded.getTarget(zone).replaceMachine();
      loaded.getTarget(zone).start();
    }
    loaded.setObjectStoreDown(false);
    cluster.getServers(Role.BROKER).forEach(Host::start);

    assertThat(acceptLoss()).isEqualTo(offloadedOffset);
  }

  @Test
  void continuesAtOffsetZeroIfNothingSurvives() {
    loseDisks("a", "b", "c");

    assertThat(acceptLoss()).isZero();
  }

  /** The follower of zone c has the lost records in its cache, and must not serve them. */
  @Test
  void endsClientsThatHaveSeenLostRecords() {
    RecordingReader reader = loaded.getClient("c").openReader(loaded.stream, 0);
    List<RecordingProducer> producers = loaded.getProducers();
    loaded.setWriteInterval(Duration.ofMillis(10));
    Cancellable cut = loaded.network.isolateHosts(loaded.getTarget("c")::equals);
    loaded.runFor(Duration.ofMillis(150));
    loseDisks("a", "b");
    // Otherwise the dead owner's last retransmission can still deliver its entries to target c.
    loaded.runFor(Duration.ofMillis(150));
    cut.cancel();
    // This client hears nothing of the loss until the stream has resumed.
    Cancellable clientCut = loaded.network.isolateHosts(loaded.getClient("c")::equals);

    long endOffset = acceptLoss();
    assertThat(endOffset).isPositive().isLessThan(reader.getNextOffset());
    Producer successor =
        waitForResult(
            cluster.startClient("a").getClient().openProducerAsync("orders", "successor"));
    for (long offset = endOffset; offset <= reader.getNextOffset(); offset++) {
      waitForResult(successor.appendRecordAsync(createNewPayload()));
    }
    clientCut.cancel();

    cluster.waitUntil(
        "the old clients end",
        TIMEOUT,
        () ->
            reader.isClosed()
                && producers.stream()
                    .allMatch(
                        producer -> producer.getProducer().getState() == Producer.State.CLOSED));
    assertThat(reader.findFailure().orElseThrow().getCode()).isEqualTo(Code.DATA_LOST);
  }

  @Test
  void refusesPositionThatWasSavedBeforeTheLoss() {
    OrderbusClient client = cluster.startClient("a").getClient();
    StreamReader reader = waitForResult(client.openReaderAsync("orders", ReaderOptions.fromEnd()));
    ReaderPosition saved = reader.getPosition();
    reader.close();
    loseDisks("a", "b", "c");

    long endOffset = acceptLoss();

    assertThat(endOffset).isLessThan(saved.offset());
    CompletableFuture<StreamReader> resumed =
        client.openReaderAsync("orders", ReaderOptions.fromPosition(saved));
    assertThatThrownBy(() -> waitForResult(resumed))
        .hasMessageContaining("another generation")
        .hasMessageContaining("resumed_offsets=[%d]", endOffset);
    StreamHistory history = waitForResult(client.getStreamHistoryAsync("orders"));
    assertThat(history.resumedOffsets()).containsExactly(endOffset);
    ReaderPosition current = history.start().withOffset(endOffset);
    assertThat(
            waitForResult(client.openReaderAsync("orders", ReaderOptions.fromPosition(current)))
                .getPosition())
        .isEqualTo(current);
  }

  @Test
  void adoptsObjectsAboveWatermarkUpToFirstGap() {
    cluster.getServers(Role.CONTROLLER).forEach(Host::powerOff);
    cluster.waitUntil("three objects", TIMEOUT, () -> listObjects().size() == 3);
    List<ObjectKey> keys = listObjects();
    cluster.getObjectStore().getObjects().remove(keys.get(1).toString());
    loseDisks("a", "b", "c");
    cluster.getServers(Role.CONTROLLER).forEach(Host::start);

    assertThat(acceptLoss()).isEqualTo(keys.getFirst().end().offset());
  }

  /** An owner that was cut off or paused uploads its lost records when it returns. */
  @Test
  void ignoresLostRecordsWhoseUploadArrivesAfterTheLoss() {
    cluster.getServers(Role.CONTROLLER).forEach(Host::powerOff);
    cluster.waitUntil("two objects", TIMEOUT, () -> listObjects().size() == 2);
    ObjectKey lateKey = listObjects().getLast();
    byte[] lateContent = cluster.getObjectStore().getObjects().remove(lateKey.toString());
    loseDisks("a", "b", "c");
    cluster.getServers(Role.CONTROLLER).forEach(Host::start);
    long endOffset = acceptLoss();

    cluster.getObjectStore().getObjects().put(lateKey.toString(), lateContent);
    Producer producer =
        waitForResult(cluster.startClient("a").getClient().openProducerAsync("orders", "bulk"));
    RecordBatch batch = new RecordBatch();
    LongStream.range(endOffset, lateKey.end().offset())
        .forEach(_ -> batch.addRecord(createNewPayload()));
    waitForResult(producer.appendBatchAsync(batch));
    long newEndOffset = lateKey.end().offset() + 1;
    cluster.waitUntil(
        "the offload", TIMEOUT, () -> loaded.getMetadata().offloadedOffset() == newEndOffset);
    cluster.getServers(Role.BROKER).forEach(LoadedCluster::restartHost);

    verifyRecords("a", endOffset + 1, endOffset, newEndOffset);
    verifyRecords("b", 0, endOffset, newEndOffset);
    assertThat(new MapBucket(cluster.getObjectStore().getObjects()).verifyCluster(CLUSTER_ID))
        .extracting(StreamReport::endOffset, StreamReport::problems)
        .containsExactly(tuple(newEndOffset, List.of()));
  }

  @Test
  void neverReportsLostWriteAsCommitted() {
    WriteId lostId =
        loaded.getProducers().stream()
            .map(producer -> producer.getWrites().getFirst().getWriteId())
            .min(Comparator.comparingLong(WriteId::producerEpoch))
            .orElseThrow();
    loseDisks("a", "b", "c");
    acceptLoss(lostId.producerName());

    CompletableFuture<AppendResult.Outcome> outcome =
        cluster.startClient("a").getClient().getAppendOutcomeAsync(lostId);
    assertThatThrownBy(() -> waitForResult(outcome))
        .hasMessageContaining("may have been committed");
  }

  @Test
  void endsEachOpenProducerEpochWithAnEvent() {
    loseDisks("a", "b");
    long endOffset = acceptLoss();

    StreamReader reader =
        waitForResult(
            cluster
                .startClient("a")
                .getClient()
                .openReaderAsync(
                    "orders", ReaderOptions.fromOffset(endOffset).withProducerEvents()));
    List<ProducerEvent> events = new ArrayList<>();
    RecordHandler handler =
        new RecordHandler() {
          @Override
          public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {}

          @Override
          public void handleProducerEvent(ProducerEvent event) {
            events.add(event);
          }
        };
    cluster.waitUntil(
        "the new record",
        TIMEOUT,
        () -> reader.pollRecords(handler, 100) >= 0 && reader.getNextOffset() > endOffset);

    assertThat(events).filteredOn(event -> event.type() == ProducerEvent.Type.RESTORE).hasSize(12);
  }

  /** An object ends without a checkpoint where a takeover on full targets has offloaded it. */
  @Test
  void continuesFromObjectThatEndsWithoutCheckpoint() {
    cluster.getServers(Role.CONTROLLER).forEach(Host::powerOff);
    cluster.waitUntil("two objects", TIMEOUT, () -> listObjects().size() == 2);
    ObjectKey key = listObjects().getLast();
    ByteBuf entries =
        ArchivedObject.decodeEntries(
            key,
            Unpooled.wrappedBuffer(cluster.getObjectStore().getObjects().remove(key.toString())));
    Entry first = Entry.read(entries);
    var shortKey = new ObjectKey(CLUSTER_ID, key.streamId(), key.start(), first.getNextPosition());
    cluster
        .getObjectStore()
        .getObjects()
        .put(
            shortKey.toString(),
            ByteBufUtil.getBytes(ArchivedObject.encode(shortKey, first.bytes())));
    loseDisks("a", "b", "c");
    cluster.getServers(Role.CONTROLLER).forEach(Host::start);

    assertThat(acceptLoss()).isEqualTo(shortKey.end().offset());
  }

  @Test
  void keepsBacklogOfSeveralSegments() {
    loaded.setObjectStoreDown(true);
    loaded.commitBulkData(2);
    LoadedCluster.restartHost(loaded.getOwner());
    loaded.verifyWritesResume();
    loaded.getProducers().forEach(RecordingProducer::stopLoad);
    loaded.commitBulkData(2);
    long endOffset = loaded.stream.getKnownEndOffset();
    loseDisks("a", "b");
    loaded.setObjectStoreDown(false);

    assertThat(acceptLoss()).isGreaterThanOrEqualTo(endOffset);
  }

  @Test
  void opensWorkingProducerOnClientThatWasIdleDuringTheLoss() {
    OrderbusClient client = cluster.startClient("b").getClient();
    waitForResult(client.getEndOffsetAsync("orders"));
    loseDisks("a", "b");
    long endOffset = acceptLoss();

    Producer producer = waitForResult(client.openProducerAsync("orders", "successor"));

    assertThat(waitForResult(producer.appendRecordAsync(createNewPayload())))
        .isEqualTo(new AppendResult.Committed(endOffset + 1));
  }

  /** The connection also carries the client's other streams. */
  @Test
  void keepsConnectionThatNamesLaterGenerationOfDeletedStream() {
    loseDisks("a", "b");
    acceptLoss();
    StreamMetadata metadata = loaded.getMetadata();
    operator.execute(admin -> admin.deleteStreamAsync("orders"));
    var connection =
        new RawConnection(
            cluster, loaded.getClient("a"), DefaultClient.IDENTITY, cluster.getServer("broker-a1"));

    connection.send(
        new AttachProducer(metadata.streamId(), metadata.getGeneration(), "gateway-a0", 1, 0));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(connection.getDisconnectCount()).isZero();
  }

  private List<ObjectKey> listObjects() {
    return cluster.getObjectStore().getObjects().keySet().stream()
        .flatMap(key -> ObjectKey.parse(key).stream())
        .toList();
  }

  private void corruptWal(String zone, double fraction) {
    loaded.getTarget(zone).kill();
    PayloadCorruption.corruptDataFiles(loaded.getTarget(zone).getDisk(), fraction);
    loaded.getTarget(zone).start();
  }

  private void corruptWrites(String zone, Predicate<Host> clients) {
    loaded.getTarget(zone).kill();
    PayloadCorruption.corruptWrites(
        loaded.getTarget(zone).getDisk(),
        LoadedCluster.getWritesSince(loaded.getProducers(clients), 0));
    loaded.getTarget(zone).start();
  }

  private void loseDisks(String... zones) {
    LoadedCluster.restartHost(loaded.getOwner());
    for (String zone : zones) {
      loaded.getTarget(zone).replaceMachine();
      loaded.getTarget(zone).start();
    }
  }

  private long acceptLoss() {
    return acceptLoss("gateway-a0");
  }

  /**
   * Returns the offset at which the stream continues. Requires that every broker serves the old
   * records below it and a new one of {@code producerName} at it, also once they are offloaded.
   */
  private long acceptLoss(String producerName) {
    assertThat(operator.waitForProblem("stream_data_missing").subjects()).containsExactly("orders");
    cluster.expectEnd(loaded.stream);
    operator.execute(admin -> admin.acceptDataLossAsync("orders"));
    cluster.waitUntil("the takeover", TIMEOUT, () -> loaded.getMetadata().isTakeoverComplete());

    OrderbusClient client = cluster.startClient("a").getClient();
    long endOffset = waitForResult(client.getEndOffsetAsync("orders"));
    Producer producer = waitForResult(client.openProducerAsync("orders", producerName));
    assertThat(waitForResult(producer.appendRecordAsync(createNewPayload())))
        .isEqualTo(new AppendResult.Committed(endOffset));
    assertThat(operator.execute(admin -> admin.describeStreamAsync("orders")).resumedOffsets())
        .containsExactly(endOffset);
    SimulatedCluster.ZONES.forEach(zone -> verifyRecords(zone, 0, endOffset, endOffset + 1));
    cluster.waitUntil(
        "the offload", TIMEOUT, () -> loaded.getMetadata().offloadedOffset() > endOffset);
    cluster.getServers(Role.BROKER).forEach(LoadedCluster::restartHost);
    verifyRecords("a", 0, endOffset, endOffset + 1);
    operator.waitUntilHealthy();
    return endOffset;
  }

  /** Requires old records from {@code startOffset} to {@code lossOffset}, and then new ones. */
  private void verifyRecords(String zone, long startOffset, long lossOffset, long endOffset) {
    StreamReader reader =
        waitForResult(cluster.startClient(zone).getClient().openReaderAsync("orders", startOffset));
    RecordHandler handler =
        (offset, _, payload) -> {
          if (offset < lossOffset) {
            loaded.stream.recordRead(offset, payload);
          } else {
            assertThat(payload).isEqualTo(createNewPayload());
          }
        };
    cluster.waitUntil(
        "a read in zone " + zone,
        TIMEOUT,
        () -> {
          reader.pollRecords(handler, Integer.MAX_VALUE);
          return reader.getNextOffset() == endOffset;
        });
  }

  private <T> T waitForResult(CompletableFuture<T> future) {
    return cluster.waitForResult("a request", TIMEOUT, future);
  }

  /**
   * Returns a record that is none of the history's writes, and that the observer of syncs ignores.
   */
  private static ByteBuffer createNewPayload() {
    return ByteBuffer.allocate(Long.BYTES).putLong(0, -1);
  }
}
