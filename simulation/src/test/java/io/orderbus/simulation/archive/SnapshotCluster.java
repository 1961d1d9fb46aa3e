package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.broker.snapshot.SnapshotSweeper;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.client.SnapshotStore;
import io.orderbus.protocol.log.SnapshotPart;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Blocking helpers for the snapshots of the producer {@link #MATCHER} in an {@link ArchiveCluster}.
 */
record SnapshotCluster(ArchiveCluster venue) {
  static final String MATCHER = "matcher";
  static final int PART_BYTES = SnapshotPart.MAX_PAYLOAD_BYTES;

  /** An obsolete snapshot is deleted within this time. */
  static final Duration SWEEP_TIMEOUT =
      SnapshotSweeper.TICK_INTERVAL.multipliedBy(2).plusSeconds(10);

  static byte[] createContent(long seed, int sizeBytes) {
    byte[] content = new byte[sizeBytes];
    new SplittableRandom(seed).nextBytes(content);
    return content;
  }

  static void assertFailure(Code expectedCode, String expectedText, Runnable request) {
    assertThatThrownBy(request::run)
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            OrderbusException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }

  SnapshotStore getStore() {
    return venue.client.getSnapshotStore();
  }

  CompletableFuture<SnapshotInfo> startStore(Producer producer, long offset, byte[] content) {
    return getStore().storeSnapshotAsync(producer, offset, ByteBuffer.wrap(content));
  }

  SnapshotInfo storeSnapshot(Producer producer, long offset, byte[] content) {
    return venue.waitForResult(startStore(producer, offset, content));
  }

  /** Opens a new instance on a new host in {@code zone}, and stores {@code content} through it. */
  SnapshotInfo storeAsSuccessor(String zone, byte[] content) {
    OrderbusClient client = venue.cluster.startClient(zone).getClient();
    Producer producer = venue.waitForResult(client.openProducerAsync(STREAM, MATCHER));
    return venue.waitForResult(
        client.getSnapshotStore().storeSnapshotAsync(producer, 0, ByteBuffer.wrap(content)));
  }

  SnapshotReader openSnapshot() {
    return venue.waitForResult(getStore().openSnapshotAsync(STREAM, MATCHER)).orElseThrow();
  }

  byte[] loadContent() {
    return venue.waitForResult(openSnapshot().readAllBytesAsync());
  }

  List<SnapshotInfo> listSnapshots() {
    return venue.waitForResult(getStore().listSnapshotsAsync(STREAM));
  }

  List<String> listKeys() {
    return venue.getObjects().keySet().stream()
        .filter(key -> key.matches(".*/snapshots/.*/.*") && !key.endsWith(".claim"))
        .toList();
  }

  void waitForNewKey(String keyInfix) {
    List<String> earlierKeys = listKeys();
    venue.cluster.waitUntil(
        "a new " + keyInfix,
        ArchiveCluster.TIMEOUT,
        () ->
            listKeys().stream()
                .anyMatch(key -> key.contains(keyInfix) && !earlierKeys.contains(key)));
  }
}
