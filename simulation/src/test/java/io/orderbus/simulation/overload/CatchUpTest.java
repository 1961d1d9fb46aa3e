package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import io.orderbus.archive.InMemoryObjectStore;
import io.orderbus.archive.InMemoryObjectStore.Fault;
import io.orderbus.broker.role.BrokerTuning;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.StreamReader;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.cluster.RecordingReader;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.storage.StorageConfig;
import io.orderbus.transport.Connection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Readers that are behind the hot stream. The default sizes are divided by {@link #SCALE}, and
 * times are real, so there are 20 objects a second. The stream has 4 MiB of the tail cache, which
 * is its share among 64 active streams.
 */
final class CatchUpTest {
  private static final int SCALE = 16;
  private static final long BYTES_PER_SECOND = 80_000_000 / SCALE;
  private static final long RECORDS_PER_SECOND = BYTES_PER_SECOND / OverloadCluster.RECORD_BYTES;

  /** 20 ms of the stream. */
  private static final long MAX_TAIL_LAG_RECORDS = RECORDS_PER_SECOND / 50;

  /** A simulated WAL has 15 files, so these make up about the default {@code wal_size}. */
  private static final int WAL_FILE_BYTES = (128 << 20) / SCALE;

  private static final BrokerTuning TUNING = BrokerTuning.DEFAULT;
  private static final ClusterConfig CONFIG =
      ClusterConfig.DEFAULT
          .withCacheBytes((4 << 20) / SCALE)
          .withStorage(WAL_FILE_BYTES, StorageConfig.NO_SPILL_LIMIT)
          .withTuning(
              new BrokerTuning(
                  TUNING.entryBytes() / SCALE,
                  TUNING.checkpointBytes() / SCALE,
                  TUNING.checkpointInterval(),
                  TUNING.uncommittedBytes(),
                  TUNING.maxLagEntries(),
                  TUNING.fetchBytes() / SCALE,
                  TUNING.auditInterval()));

  private final OverloadCluster load = new OverloadCluster(CONFIG, 1, 6);
  private final SimulatedCluster cluster = load.cluster;
  private final StreamHistory stream = cluster.getStreams().getFirst();
  private final InMemoryObjectStore objectStore = cluster.getObjectStore();

  @BeforeEach
  void startLoad() {
    // A larger backlog on a connection would hide the object store's latency from a reader.
    cluster.getNetwork().setHighWatermarkBytes(Connection.HIGH_WATERMARK_BYTES / SCALE);
    load.setTotalRate(BYTES_PER_SECOND);
    load.runForSeconds(5);
  }

  /** Simulated CPU time is free, so {@code speedFactor} limits a reader, relative to the stream. */
  @ParameterizedTest
  @CsvSource({"2, 1.5", "10, 2.25"})
  void readersReachTailAndStayThere(int lagSeconds, double speedFactor) {
    load.runForSeconds(lagSeconds);
    cluster.getNetwork().setConnectionThroughput((long) (speedFactor * BYTES_PER_SECOND));

    verifyReadersReachTail(openReaders(lagSeconds));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pausedTailReadersSendNoRequestToObjectStore(boolean isObjectStoreDown) {
    List<RecordingReader> readers = openReaders(0);
    load.runForSeconds(1);
    int listCount = objectStore.getListCount();
    int getCount = objectStore.getGetCount();

    readers.forEach(reader -> reader.setPollRate(Duration.ofHours(1), 1));
    load.runForSeconds(2);
    objectStore.setFault(Fault.FAIL, isObjectStoreDown ? 1 : 0);
    readers.forEach(RecordingReader::pollWithoutLimit);

    verifyReadersReachTail(readers);
    assertThat(objectStore.getListCount()).isEqualTo(listCount);
    // A read starts with a listing. The owner's history scan gets one object every 4 s without one.
    assertThat(objectStore.getGetCount() - getCount).isLessThanOrEqualTo(2);
  }

  @Test
  void readersReachTailAfterTakeover() {
    cluster.getOwner(stream).kill();
    load.runForSeconds(2);

    verifyReadersReachTail(openReaders(4));
  }

  @Test
  void coldReadDoesNotWaitForSilentTarget() {
    // The WAL must have lost the first record.
    load.runForSeconds(12);
    load.producers.forEach(producer -> producer.stopLoad());
    // A roll would remove the segment from the chain, and this test needs it there.
    cluster.getServers(Role.CONTROLLER).forEach(controller -> controller.setPaused(true));
    ServerHost target = cluster.getServers(Role.STORAGE).getFirst();
    target.setPaused(true);
    load.runForSeconds(1);

    RecordingReader reader = cluster.startClient(target.getZone()).openReader(stream, 0);

    cluster.waitUntil("the first record", ofMillis(1500), () -> reader.getNextOffset() > 0);
    assertThat(objectStore.getListCount()).isPositive();
  }

  @Test
  void expiredRecordsAreNotServedFromTargets() {
    load.producers.forEach(producer -> producer.stopLoad());
    OrderbusClient client = cluster.startClient("a").getClient();
    String name = stream.getStreamName();
    long endOffset = stream.getKnownEndOffset();
    long offset = endOffset - RECORDS_PER_SECOND;
    cluster.waitForResult(
        "retention", ofSeconds(1), client.getAdmin().setRetentionAsync(name, ofSeconds(1)));
    cluster.waitUntil(
        "expiry",
        ofSeconds(30),
        () -> cluster.getMetadata(stream).getRetainedStart().offset() > offset);
    cluster.runFor(ofMillis(100));

    CompletableFuture<StreamReader> reader = client.openReaderAsync(name, offset);
    cluster.runFor(ofSeconds(1));

    assertThatThrownBy(() -> reader.getNow(null).pollRecords((_, _, _) -> fail(), 1))
        .hasMessageContaining("offset %d has expired", offset);
  }

  /** Opens one reader in each zone, so both the owner and followers serve one. */
  private List<RecordingReader> openReaders(int lagSeconds) {
    long offset = stream.getKnownEndOffset() - lagSeconds * RECORDS_PER_SECOND;
    return SimulatedCluster.ZONES.stream()
        .map(zone -> cluster.startClient(zone).openReader(stream, offset))
        .toList();
  }

  private void verifyReadersReachTail(List<RecordingReader> readers) {
    cluster.waitUntil(
        "all readers reach the tail",
        ofSeconds(10),
        () -> getMaxLagRecords(readers) <= MAX_TAIL_LAG_RECORDS / 2);
    for (int count = 0; count < 300; count++) {
      cluster.runFor(ofMillis(10));
      assertThat(getMaxLagRecords(readers)).isLessThanOrEqualTo(MAX_TAIL_LAG_RECORDS);
    }
    assertThat(readers).noneMatch(RecordingReader::isClosed);
  }

  private long getMaxLagRecords(List<RecordingReader> readers) {
    return stream.getKnownEndOffset()
        - readers.stream().mapToLong(RecordingReader::getNextOffset).min().orElseThrow();
  }
}
