package io.orderbus.storage;

import static io.orderbus.protocol.message.Readability.READABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Result.SegmentStatus;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment segment = TestSegment.create(1, 1, 0);

  @Test
  void restoresEntriesAndStatusWithNewBootId() {
    target.storeEntries(segment, 0, 200);
    SegmentStatus before = target.getStatus(segment);
    target.restart();

    assertThat(target.getBootId()).isNotEqualTo(before.bootId());
    assertThat(target.getStatus(segment))
        .isEqualTo(
            new SegmentStatus(
                before.diskId(),
                target.getBootId(),
                true,
                200,
                199,
                190,
                segment.countBytes(200),
                READABLE));
    assertThat(target.findMissingIndexes(segment, 0, 200)).isEmpty();
  }

  @Test
  void treatsInvalidLastGroupAsTornWrite() throws IOException {
    target.storeEntries(segment, 0, 19);
    target.stop(true);
    target.corruptEntry(segment, 15);
    target.start();

    assertThat(target.getStatus(segment).intact()).isTrue();
    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(9);
  }

  @Test
  void detectsDamageToLastEntriesOfIdleWal() throws IOException {
    target.storeEntries(segment, 0, 19);
    target.runForMillis(150);
    target.stop(true);
    target.corruptEntry(segment, 15);
    target.start();

    assertThat(target.getStatus(segment).intact()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 70, 80, 90, 100, 110, 120})
  void servesOtherGroupsAroundCorruptOne(int firstIndex) throws IOException {
    target.storeEntries(segment, 0, 139);
    target.stop(true);
    target.corruptEntry(segment, firstIndex + 3);
    target.start();

    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(139);
    assertThat(target.findMissingIndexes(segment, 0, 139))
        .isEqualTo(LongStream.range(firstIndex, firstIndex + 10).boxed().toList());
  }

  @Test
  void detectsCorruptEndOfFileThatManifestDoesNotShowAsSealed() throws IOException {
    TestSegment large = new TestSegment(1, segment.segmentId(), 0, 64_000);
    target.runForMillis(100);
    target.storeEntries(large, 0, 0);
    target.runForMillis(40);
    byte[] oldManifest = target.disk.readFile(target.listFiles("manifest").getFirst());
    target.storeEntries(large, 1, 1);
    target.stop(true);
    for (Path file : target.listFiles("manifest")) {
      target.disk.replaceFile(file, ByteBuffer.wrap(oldManifest));
    }
    target.corruptEntry(large, 0);
    target.start();

    assertThat(target.getStatus(large).intact()).isFalse();
    assertThat(target.findMissingIndexes(large, 0, 1)).containsExactly(0L);
  }

  @Test
  void remembersDamageAfterItsFileIsRecycledButTrustsNewSegments() throws IOException {
    target.storeEntries(segment, 0, 200);
    target.stop(true);
    target.corruptEntry(segment, 3);
    target.start();
    TestSegment later = TestSegment.create(2, 1, 0);
    TestSegment unknown = TestSegment.create(3, 1, 0);
    target.storeEntries(later, 0, 5);
    // The file is spilled and reused, while the lost entries are still needed.
    target.storeEntries(later, 6, 3000);
    target.publishStream(1, 0, segment);
    target.waitForMetadata();
    target.runForMillis(100);
    target.restart();

    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.getStatus(later).intact()).isTrue();
    assertThat(target.getStatus(unknown).intact()).isFalse();
    target.publishStream(1, 0, unknown);
    target.waitForMetadata();
    assertThat(target.getStatus(unknown).intact()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 100, 8192})
  void detectsMissingOrTruncatedFileAndReplacesIt(int size) throws IOException {
    target.storeEntries(segment, 0, 29);
    target.stop(true);
    Path path = target.corruptEntry(segment, 29);
    if (size < 0) {
      target.disk.delete(path);
      target.startWithoutMissingFiles();
    } else {
      try (DiskFile file = target.disk.open(path, Disk.Mode.READ_WRITE)) {
        file.truncate(size);
      }
      target.start();
    }
    assertThat(target.getStatus(segment).intact()).isFalse();

    TestSegment later = TestSegment.create(1, 2, 0);
    target.publishStream(2, 0, later);
    target.storeEntries(later, 0, 500);
    target.restart();
    assertThat(target.getStatus(later).intact()).isTrue();
    assertThat(target.findMissingIndexes(later, 0, 500)).isEmpty();
  }

  @Test
  void corruptionFoundByReadAffectsOnlyItsEntry() throws IOException {
    TestSegment other = TestSegment.create(2, 1, 0);
    target.storeEntries(segment, 0, 30);
    target.storeEntries(other, 0, 5);
    target.corruptEntry(segment, 15);

    assertThat(target.findMissingIndexes(segment, 0, 30)).containsExactly(15L);
    assertThat(target.readOnce(segment, LogPosition.atOffset(TestSegment.getBaseOffset(20)), 30, 1))
        .containsExactly(20L);
    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.getStatus(other).intact()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "manifest.copy", "identity", "identity.copy"})
  void repairsOneCorruptCopyOfMetadata(String name) {
    target.storeEntries(segment, 0, 100);
    long diskId = target.getStatus(segment).diskId();
    target.runForMillis(100);
    target.stop(true);
    target.disk.flipBit(TargetFixture.DIRECTORY.resolve(name), 20, 1);
    target.start();

    assertThat(target.getStatus(segment))
        .isEqualTo(
            new SegmentStatus(
                diskId, target.getBootId(), true, 100, 99, 90, segment.countBytes(100), READABLE));
  }

  @Test
  void reportsDamageIfOnlyIdentityIsLeft() {
    target.storeEntries(segment, 0, 100);
    target.stop(true);
    target.listFiles("manifest").forEach(target.disk::eraseFile);
    target.listFiles("wal-").forEach(target.disk::eraseFile);
    target.start();

    assertThat(target.getStatus(segment).intact()).isFalse();
  }

  @Test
  void emptyDiskGetsNewDiskId() {
    long diskId = target.getStatus(segment).diskId();
    target.stop(true);
    target.disk.erase();
    target.start();

    assertThat(target.getStatus(segment).diskId()).isNotEqualTo(diskId);
  }

  @Test
  void keepsEntriesWhenWalGeometryChanges() throws IOException {
    target.storeEntries(segment, 0, 400);
    target.config =
        StorageConfig.createScaled(
            TargetFixture.NODE, TargetFixture.DIRECTORY, 16 << 10, StorageConfig.NO_SPILL_LIMIT);
    target.restart();
    target.runForMillis(1000);

    assertThat(target.hasSpace()).isTrue();
    assertThat(target.getTotalBytes("wal-")).isLessThanOrEqualTo(target.config.walBytes());
    assertThat(target.findMissingIndexes(segment, 0, 400)).isEmpty();
  }
}
