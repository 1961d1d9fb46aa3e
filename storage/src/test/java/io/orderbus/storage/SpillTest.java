package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.Synced;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpillTest {
  private static final int SPILL_LIMIT_BYTES = 1 << 20;

  private final TestSegment segment = TestSegment.create(1, 1, 0);

  @Test
  void recyclesFilesWithoutSpillWhileTrimKeepsUp() throws IOException {
    TargetFixture target = TargetFixture.createStarted();
    for (int index = 0; index < 5000; index += 50) {
      target.storeEntries(segment, index, index + 49);
      target.publishStream(1, index, segment);
    }

    assertThat(target.listFiles("spill-")).isEmpty();
    assertThat(target.getTotalBytes("wal-")).isEqualTo(target.config.walBytes());
    assertThat(target.node.collectStatistics().writtenBytes())
        .isGreaterThan(2 * target.config.walBytes());
  }

  /** The formula of docs/sizing.md at its worst case: one synced write for each small entry. */
  @Test
  void padsEachWalWriteButSpillsOnlyTheStoredBytes() throws IOException {
    TargetFixture target = TargetFixture.createStarted();
    int entryCount = 1000;
    long storedBytes = 0;
    for (int index = 0; index < entryCount; index++) {
      target.storeEntries(segment, index, index);
      storedBytes += segment.createEntry(index).bytes().readableBytes();
    }

    assertThat(target.node.collectStatistics().writtenBytes())
        .isBetween(4096L * entryCount, storedBytes + (28L + 4132) * entryCount);
    assertThat(target.getTotalBytes("spill-")).isBetween(storedBytes / 2, storedBytes * 3 / 2);
  }

  /** Each WAL file gets one small entry of each stream, so its index is larger than its copy. */
  @Test
  void stopsSpillBeforeItsIndexExceedsItsHeapAndResumesOnTrim() {
    TargetFixture target = new TargetFixture(1, StorageConfig.NO_SPILL_LIMIT);
    StorageConfig config = target.config;
    int indexLimitBytes = 256 << 10;
    target.config =
        new StorageConfig(
            config.node(),
            config.dataDirectory(),
            config.walBytes(),
            config.spillDirectory(),
            config.spillLimitBytes(),
            config.walFileBytes(),
            indexLimitBytes);
    target.start();
    List<TestSegment> segments =
        IntStream.rangeClosed(1, 16)
            .mapToObj(streamId -> new TestSegment(streamId, segment.segmentId(), 0, 20))
            .toList();

    long index = 0;
    for (; index < 200 && target.hasSpace(); index++) {
      for (TestSegment next : segments) {
        target.storeEntries(next, index, index);
      }
    }
    long lastIndex = index - 1;
    target.restart();
    target.runForMillis(2000);

    assertThat(target.hasSpace()).isFalse();
    assertThat(target.node.collectStatistics().spillFreeBytes()).isZero();
    // A section takes about 300 bytes.
    assertThat(target.listFiles("spill-").size() * segments.size() * 300)
        .isBetween(indexLimitBytes / 2, indexLimitBytes);
    segments.forEach(next -> assertThat(target.findMissingIndexes(next, 0, lastIndex)).isEmpty());
    segments.forEach(next -> target.publishStream(1, lastIndex, next));
    target.runForMillis(2000);
    assertThat(target.hasSpace()).isTrue();
    assertThat(target.node.collectStatistics().spillFreeBytes()).isPositive();
  }

  @Test
  void repeatsFailedDeletion() {
    TargetFixture target = TargetFixture.createStarted();
    target.storeEntries(segment, 0, 2000);
    target.disk.setDeletionFailing(true);
    target.publishStream(1, 2000, segment);
    target.runForMillis(500);
    assertThat(target.listFiles("spill-")).isNotEmpty();

    target.disk.setDeletionFailing(false);

    target.waitUntil(() -> target.node.collectStatistics().spillUsedBytes() == 0);
    assertThat(target.listFiles("spill-")).isEmpty();
  }

  @Test
  void keepsReserveInWalWhileSpillFails() {
    TargetFixture target = TargetFixture.createStarted();
    target.disk.setFailedPaths(path -> path.getFileName().toString().startsWith("spill-"));

    for (int index = 0;
        target.notices.stream().noneMatch(StoreRejected.class::isInstance);
        index++) {
      target.sendEntries(segment, index, index);
      target.runForMillis(10);
    }

    TestSegment takeover = TestSegment.create(2, 2, 0);
    var header = takeover.createEntry(0);
    target.send(
        new StoreEntry(
            2,
            takeover.segmentId(),
            target.getBootId(),
            0,
            0,
            0,
            /* soleSegment= */ false,
            header));
    target.waitUntil(() -> target.getSyncedIndex(takeover) == 0);
  }

  @Test
  void servesBacklogBeyondWalAndDeletesItOnTrim() throws IOException {
    TargetFixture target = TargetFixture.createStarted();
    TestSegment other = TestSegment.create(2, 1, 0);
    for (int index = 0; index < 3000; index += 10) {
      target.storeEntries(segment, index, index + 9);
      target.storeEntries(other, index, index + 9);
    }
    assertThat(target.getTotalBytes("wal-")).isLessThanOrEqualTo(target.config.walBytes());
    assertThat(target.getTotalBytes("spill-")).isGreaterThan(3 * target.config.walBytes());

    target.restart();
    assertThat(target.findMissingIndexes(segment, 0, 2999)).isEmpty();
    assertThat(target.findMissingIndexes(other, 0, 2999)).isEmpty();
    for (long index = 1; index < 3000; index += 33) {
      LogPosition position = LogPosition.atOffset(TestSegment.getBaseOffset(index));
      assertThat(target.readOnce(other, position, 2999, 1)).containsExactly(index);
    }

    target.publishStream(1, 2999, segment);
    target.publishStream(1, 2999, other);
    target.waitUntil(() -> target.listFiles("spill-").isEmpty());
  }

  @Test
  void idleCheckpointsPinNeitherWalNorSpillSpace() throws IOException {
    TargetFixture target = TargetFixture.createStarted();
    List<TestSegment> idleSegments = new ArrayList<>();
    for (int streamId = 2; streamId < 32; streamId++) {
      idleSegments.add(TestSegment.create(streamId, 1, 0));
      target.storeEntries(idleSegments.getLast(), 0, 69);
    }
    idleSegments.forEach(idle -> target.publishStream(1, 69, idle));
    for (int index = 0; index < 2000; index += 50) {
      target.storeEntries(segment, index, index + 49);
      target.publishStream(1, index, segment);
    }
    target.runForMillis(2000);

    assertThat(target.getTotalBytes("spill-")).isLessThanOrEqualTo(30 * 4096);
    target.restart();
    for (TestSegment idle : idleSegments) {
      assertThat(target.findMissingIndexes(idle, 69, 69)).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsNoSpaceThenRejectsThenResumes(boolean diskIsFull) throws IOException {
    TargetFixture target =
        new TargetFixture(1, diskIsFull ? StorageConfig.NO_SPILL_LIMIT : SPILL_LIMIT_BYTES);
    if (diskIsFull) {
      target.disk.setCapacityBytes(target.config.walBytes() + SPILL_LIMIT_BYTES);
    }
    target.start();
    long reserveIndex = storeUntilNoSpace(target);
    for (long index = reserveIndex; target.getSyncedIndex(segment) == index - 1; index += 10) {
      target.sendEntries(segment, index, index + 9);
      target.runForMillis(10);
    }
    long lastIndex = target.getSyncedIndex(segment);

    assertThat(lastIndex).isGreaterThan(reserveIndex + 50);
    assertThat(target.notices)
        .contains(new StoreRejected(1, segment.segmentId(), RejectReason.NO_SPACE));
    assertThat(target.getTotalBytes("spill-")).isBetween(500_000L, 1_300_000L);
    for (int count = 0; count < 200; count++) {
      assertThat(target.hasSpace()).isFalse();
    }
    target.restart();
    assertThat(target.hasSpace()).isFalse();
    assertThat(target.findMissingIndexes(segment, 0, lastIndex)).isEmpty();

    // This frees only spill files, so the WAL must move there before writes resume.
    target.publishStream(1, lastIndex / 2, segment);
    target.runForMillis(1000);
    assertThat(target.hasSpace()).isTrue();
    target.storeEntries(TestSegment.create(2, 1, 0), 0, 100);
    assertThat(target.findMissingIndexes(segment, lastIndex / 2, lastIndex)).isEmpty();
  }

  @Test
  void rejectsEntryUntilWalFilesCanBeCreated() {
    TargetFixture target = new TargetFixture(1, SPILL_LIMIT_BYTES);
    target.disk.setCapacityBytes(TargetFixture.FILE_BYTES);
    target.disk.setLatency(100_000_000, 100_000_000);
    target.start();

    target.sendEntries(segment, 0, 0);
    CompletableFuture<Result> probe = target.callAsync(new Command.ProbeTarget());
    target.runForMillis(1000);

    assertThat(target.notices)
        .containsExactly(new StoreRejected(1, segment.segmentId(), RejectReason.NO_SPACE));
    assertThat(probe).isDone();
    target.disk.setCapacityBytes(Long.MAX_VALUE);
    target.runForMillis(5000);
    target.storeEntries(TestSegment.create(2, 1, 0), 0, 0);
  }

  @Test
  void reportsLowSpaceBeforeItRejectsAnEntry() {
    TargetFixture target = new TargetFixture(1, SPILL_LIMIT_BYTES);
    target.start();

    Message notice;
    long index = segment.firstIndex();
    do {
      notice =
          target.exchange(segment.createMessage(target.getBootId(), segment.createEntry(index++)));
    } while (notice instanceof Synced);

    assertThat(notice).isEqualTo(new SpaceLow(SpaceLevel.LOW));
  }

  @Test
  void probesAndControlEntriesDoNotExhaustReserve() throws IOException {
    TargetFixture target = new TargetFixture(1, SPILL_LIMIT_BYTES);
    target.start();
    storeUntilNoSpace(target);
    TestSegment control = new TestSegment(2, segment.segmentId(), 0, 10);
    for (int index = 0; index < 20; index++) {
      target.storeEntries(control, index, index);
      for (int count = 0; count < 16; count++) {
        target.hasSpace();
        target.runForMillis(20);
      }
    }

    assertThat(target.getTotalBytes("spill-")).isLessThanOrEqualTo(SPILL_LIMIT_BYTES);
    assertThat(target.findMissingIndexes(control, 0, 19)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 2000})
  void keepsTrimmedWalOrSpillFileUntilItsReadEnds(int lastIndex) {
    TargetFixture target = TargetFixture.createStarted();
    target.storeEntries(segment, 0, lastIndex);
    target.runForMillis(200);
    target.disk.setLatency(2_000_000_000, 2_000_000_000);
    CompletableFuture<Result> read =
        target.callAsync(segment.createRead(LogPosition.atIndex(5), 5, 1));
    target.runForMillis(1);
    target.disk.setLatency(100_000, 100_000);
    target.publishStream(1, lastIndex, segment);
    target.storeEntries(segment, lastIndex + 1, lastIndex + 2000);
    assertThat(read).isNotDone();

    target.waitUntil(read::isDone);
    assertThat(read.join()).isEqualTo(new EntriesRead(segment.createEntry(5).bytes()));
  }

  @Test
  void spillOmitsCorruptEntryAndRemembersIt() throws IOException {
    TargetFixture target = TargetFixture.createStarted();
    target.storeEntries(segment, 0, 99);
    target.corruptEntry(segment, 15);
    // The corrupt segment would reject these entries, which make the WAL spill.
    target.storeEntries(TestSegment.create(2, 1, 0), 0, 2000);
    assertThat(target.getStatus(segment).intact()).isFalse();

    target.restart();
    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.findMissingIndexes(segment, 0, 99)).containsExactly(15L);
  }

  @Test
  void detectsMissingSpillFile() throws IOException {
    TargetFixture target = TargetFixture.createStarted();
    target.storeEntries(segment, 0, 2000);
    target.stop(true);
    target.disk.delete(target.listFiles("spill-").getFirst());
    target.startWithoutMissingFiles();
    target.runForMillis(100);
    target.restart();

    assertThat(target.getStatus(segment).intact()).isFalse();
    assertThat(target.findMissingIndexes(segment, 0, 2000)).hasSizeBetween(1, 100);
  }

  /** Returns the next index. */
  private long storeUntilNoSpace(TargetFixture target) {
    long index = 0;
    while (target.hasSpace()) {
      target.storeEntries(segment, index, index + 9);
      target.runForMillis(10);
      index += 10;
    }
    return index;
  }
}
