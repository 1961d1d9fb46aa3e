package io.orderbus.simulation.archive;

import static io.orderbus.simulation.archive.ArchiveCluster.STREAM;
import static io.orderbus.simulation.archive.ArchiveCluster.TIMEOUT;
import static io.orderbus.simulation.archive.SnapshotCluster.MATCHER;
import static io.orderbus.simulation.archive.SnapshotCluster.PART_BYTES;
import static io.orderbus.simulation.archive.SnapshotCluster.SWEEP_TIMEOUT;
import static io.orderbus.simulation.archive.SnapshotCluster.assertFailure;
import static io.orderbus.simulation.archive.SnapshotCluster.createContent;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.Problem;
import io.orderbus.broker.snapshot.SnapshotSweeper;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.SnapshotInfo;
import io.orderbus.client.SnapshotReader;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

final class SnapshotTest {
  private static final byte[] FIRST = createContent(1, 2 * PART_BYTES + 7);
  private static final byte[] SECOND = createContent(2, 5 * PART_BYTES);

  private final ArchiveCluster venue = new ArchiveCluster();
  private final SimulatedCluster cluster = venue.cluster;
  private final SnapshotCluster snapshots = new SnapshotCluster(venue);
  private final Producer producer = venue.openProducer(MATCHER);

  @Test
  void loadsTheLatestSnapshotOfAnySize() {
    assertThat(venue.waitForResult(snapshots.getStore().openSnapshotAsync(STREAM, MATCHER)))
        .isEmpty();
    long offset = 0;
    for (int sizeBytes : new int[] {0, 1, PART_BYTES - 1, PART_BYTES, PART_BYTES + 1, 40 << 20}) {
      byte[] content = createContent(sizeBytes, sizeBytes);
      CRC32C checksum = new CRC32C();
      checksum.update(content);

      SnapshotInfo stored = snapshots.storeSnapshot(producer, offset, content);

      assertThat(stored.offset()).isEqualTo(offset++);
      assertThat(stored.checksum()).isEqualTo((int) checksum.getValue());
      assertThat(snapshots.listSnapshots()).containsExactly(stored);
      assertThat(snapshots.loadContent()).isEqualTo(content);
      venue.appendRecords(producer, 1);
    }
  }

  @Test
  void limitsTheProducerNamesOfAStream() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    for (int index = 1; index < Limits.MAX_SNAPSHOTS_PER_STREAM; index++) {
      snapshots.storeSnapshot(venue.openProducer("risk-" + index), 0, new byte[index]);
    }
    Producer last = venue.openProducer("last");

    assertFailure(Code.LIMIT_EXCEEDED, "risk-1", () -> snapshots.storeSnapshot(last, 0, FIRST));

    assertThat(venue.waitForResult(snapshots.getStore().deleteSnapshotAsync(STREAM, "risk-1")))
        .isTrue();
    snapshots.storeSnapshot(last, 0, SECOND);
    assertThat(snapshots.loadContent()).isEqualTo(FIRST);
  }

  @Test
  void rejectsAnOffsetOutsideTheStream() {
    venue.appendObjects(producer, 1);
    venue.expireAllRecords();

    assertFailure(
        Code.INVALID_ARGUMENT, "end_offset=10", () -> snapshots.storeSnapshot(producer, 11, FIRST));
    assertFailure(
        Code.EXPIRED, "start_offset=10", () -> snapshots.storeSnapshot(producer, 9, FIRST));
    assertFailure(
        Code.EXPIRED,
        "start_offset=10",
        () -> venue.waitForResult(snapshots.getStore().checkSnapshotAsync(STREAM, MATCHER, 9)));
    venue.waitForResult(snapshots.getStore().checkSnapshotAsync(STREAM, MATCHER, 10));
  }

  @Test
  void retentionStopsBeforeTheSnapshotUntilItIsDeleted() {
    venue.appendObjects(producer, 3);
    snapshots.storeSnapshot(producer, 15, FIRST);

    venue.setRetention(ofSeconds(1));
    cluster.runFor(ofSeconds(20));
    assertThat(venue.readRecords(15)).hasSize(15);

    venue.waitForResult(snapshots.getStore().deleteSnapshotAsync(STREAM, MATCHER));
    cluster.waitUntil("the expiry", TIMEOUT, () -> venue.getStartOffset() == 30);
    cluster.waitUntil(
        "the sweep", SWEEP_TIMEOUT, () -> snapshots.listKeys().isEmpty() && !venue.hasMarkerCopy());
  }

  @Test
  void replacedSnapshotStaysReadableForOneSweepInterval() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    List<String> firstKeys = snapshots.listKeys();
    SnapshotReader timelyReader = snapshots.openSnapshot();
    SnapshotReader lateReader = snapshots.openSnapshot();
    snapshots.storeSnapshot(producer, 0, SECOND);

    cluster.runFor(SnapshotSweeper.TICK_INTERVAL);
    assertThat(venue.waitForResult(timelyReader.readAllBytesAsync())).isEqualTo(FIRST);

    cluster.waitUntil(
        "the sweep", SWEEP_TIMEOUT, () -> Collections.disjoint(snapshots.listKeys(), firstKeys));
    assertFailure(
        Code.EXPIRED, "was replaced", () -> venue.waitForResult(lateReader.readAllBytesAsync()));
    assertThat(snapshots.loadContent()).isEqualTo(SECOND);
  }

  @Test
  void deletionOfTheStreamDeletesItsSnapshotsAndUploads() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    CompletableFuture<SnapshotInfo> upload = snapshots.startStore(producer, 0, SECOND);
    snapshots.waitForNewKey("part");

    venue.waitForResult(venue.client.getAdmin().deleteStreamAsync(STREAM));
    venue.createStream(STREAM);

    assertFailure(Code.STREAM_NOT_FOUND, "deleted", () -> venue.waitForResult(upload));
    assertFailure(
        Code.STREAM_NOT_FOUND, "deleted", () -> snapshots.storeSnapshot(producer, 0, FIRST));
    assertThat(snapshots.listSnapshots()).isEmpty();
    cluster.waitUntil(
        "the deletion", TIMEOUT, () -> snapshots.listKeys().isEmpty() && !venue.hasMarkerCopy());
  }

  @Test
  void loadAndVerifyReportADamagedPart() {
    snapshots.storeSnapshot(producer, 0, FIRST);
    String key = snapshots.listKeys().get(2);
    assertThat(listProblemKinds()).isEmpty();

    venue.getObjects().get(key)[100] ^= 1;
    assertFailure(Code.UNREADABLE, "checksum mismatch", snapshots::loadContent);
    assertThat(listProblemKinds()).containsExactly(Problem.Kind.CORRUPT);

    venue.getObjects().put(key, venue.getObjects().get(snapshots.listKeys().get(3)));
    assertFailure(Code.UNREADABLE, "checksum mismatch", snapshots::loadContent);

    venue.getObjects().remove(key);
    assertFailure(Code.UNREADABLE, key, snapshots::loadContent);
    assertThat(listProblemKinds()).containsExactly(Problem.Kind.GAP);
  }

  @Test
  void loadRejectsOtherContentWithValidPartChecksums() {
    SnapshotInfo stored = snapshots.storeSnapshot(producer, 0, FIRST);
    byte[] part = venue.getObjects().get(snapshots.listKeys().get(2));

    part[100] ^= 1;
    new SnapshotPart(producer.getStreamId(), stored.snapshotId(), 0)
        .writeHeader(Unpooled.wrappedBuffer(part));

    assertFailure(Code.CORRUPT_DATA, "was stored with checksum", snapshots::loadContent);
  }

  @Test
  void snapshotSurvivesRepeatedRestores() {
    venue.appendRecords(producer, 10);
    SnapshotInfo stored = snapshots.storeSnapshot(producer, 10, FIRST);

    ArchiveCluster restored =
        venue.restoreAs("second", GapPolicy.FAIL).restoreAs("third", GapPolicy.FAIL);
    var restoredSnapshots = new SnapshotCluster(restored);

    assertThat(restoredSnapshots.listSnapshots()).containsExactly(stored);
    assertThat(restoredSnapshots.loadContent()).isEqualTo(FIRST);
    restoredSnapshots.storeSnapshot(restored.openProducer(MATCHER), 10, SECOND);
    assertThat(new SnapshotCluster(restored.restoreAs("fourth", GapPolicy.FAIL)).loadContent())
        .isEqualTo(SECOND);
  }

  @Test
  void restoreOmitsASnapshotBeyondTheTruncatedEnd() {
    venue.appendObjects(producer, 3);
    snapshots.storeSnapshot(producer, 5, FIRST);
    snapshots.storeSnapshot(producer, 25, SECOND);
    venue.listKeys().stream()
        .filter(key -> key.start().offset() <= 15 && key.end().offset() > 15)
        .forEach(key -> venue.getObjects().remove(key.toString()));

    var restoredSnapshots = new SnapshotCluster(venue.restoreAs("new", GapPolicy.TRUNCATE));

    assertThat(restoredSnapshots.loadContent()).isEqualTo(FIRST);
  }

  @Test
  void concurrentLoadsShareTheBrokersBoundedWindow() {
    byte[] content = createContent(3, 48 * PART_BYTES);
    snapshots.storeSnapshot(producer, 0, content);

    List<SnapshotReader> readers = Stream.generate(snapshots::openSnapshot).limit(6).toList();
    List<CompletableFuture<byte[]>> loads =
        readers.stream().map(SnapshotReader::readAllBytesAsync).toList();

    loads.forEach(load -> assertThat(venue.waitForResult(load)).isEqualTo(content));
    assertThat(cluster.getObjectStore().getMaxDownloadingBytes())
        .isBetween(16L * PART_BYTES, 33L * PART_BYTES);
  }

  private List<Problem.Kind> listProblemKinds() {
    return venue.verifyBucket().getFirst().problems().stream().map(Problem::kind).toList();
  }
}
