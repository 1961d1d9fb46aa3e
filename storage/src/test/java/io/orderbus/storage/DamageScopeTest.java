package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Corruption and bad sectors affect only the segments that had them, also after a restart. */
class DamageScopeTest {
  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment earlier = TestSegment.create(1, 1, 0);
  private final TestSegment damaged = TestSegment.create(2, 1, 0);
  private final TestSegment later = TestSegment.create(3, 1, 0);

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void limitsFindingOfReadToItsSegment(int laterEntryCount) throws IOException {
    storeSegments();
    target.corruptEntry(damaged, 25);
    assertThat(target.findMissingIndexes(damaged, 0, 29)).containsExactly(25L);
    // With many entries, the WAL file is spilled and reused.
    target.storeEntries(later, 10, 9 + laterEntryCount);

    for (int count = 0; count < 2; count++) {
      restartTarget();
      assertThat(target.getStatus(earlier).intact()).isTrue();
      assertThat(target.getStatus(damaged).intact()).isFalse();
      assertThat(target.getStatus(later).intact()).isTrue();
    }
  }

  @Test
  void ignoresCorruptGroupOfOffloadedEntries() throws IOException {
    storeSegments();
    target.publishStream(1, 0, earlier);
    target.publishStream(1, 29, damaged);
    target.corruptEntry(damaged, 15);

    restartTarget();
    target.waitForMetadata();

    assertThat(target.getStatus(earlier).intact()).isTrue();
    assertThat(target.getStatus(damaged).intact()).isTrue();
  }

  @Test
  @ExpectedToFail("An unreadable block of a data file prevents the start")
  void distrustsOnlySegmentsThatEndBeforeUnreadableWalBlock() throws IOException {
    storeSegments();
    addUnreadableBlock(damaged, 10);

    restartTarget();

    assertThat(target.getStatus(earlier).intact()).isFalse();
    assertThat(target.getStatus(damaged).intact()).isFalse();
    assertThat(target.findMissingIndexes(damaged, 0, 29)).hasSize(10);
    assertThat(target.getStatus(later).intact()).isTrue();
  }

  @Test
  void trustsAbsenceOfSegmentThatLaterRunNeverReceived() throws IOException {
    storeSegments();
    target.corruptEntry(damaged, 15);
    restartTarget();
    TestSegment unknown = TestSegment.create(4, 1, 0);
    target.publishStream(1, 0, unknown);

    restartTarget();
    target.waitForMetadata();

    assertThat(target.getStatus(unknown).intact()).isTrue();
  }

  @Test
  @ExpectedToFail("An unreadable block of a data file prevents the start")
  void keepsSegmentsAfterUnreadableSpillFooterIntact() throws IOException {
    target.storeEntries(damaged, 0, 2000);
    target.storeEntries(later, 0, 9);
    Path file = target.listFiles("spill-").getFirst();
    target.disk.addUnreadableBlock(file, target.disk.readFile(file).length - 1);

    restartTarget();

    assertThat(target.getStatus(damaged).intact()).isFalse();
    assertThat(target.getStatus(later).intact()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "manifest.copy", "identity", "identity.copy"})
  void startsWithOneUnreadableCopyOfMetadata(String name) {
    storeSegments();
    target.stop(true);
    target.disk.addUnreadableBlock(TargetFixture.DIRECTORY.resolve(name), 0);

    target.start();

    assertThat(target.getStatus(damaged).intact()).isTrue();
    assertThat(target.findMissingIndexes(damaged, 0, 29)).isEmpty();
  }

  @Test
  @ExpectedToFail("An unreadable block of a data file prevents the start")
  void ignoresUnreadableBlocksInUnusedSpace() {
    storeSegments();
    target
        .listFiles("wal-")
        .forEach(file -> target.disk.addUnreadableBlock(file, TargetFixture.FILE_BYTES - 1));

    restartTarget();

    assertThat(target.getStatus(earlier).intact()).isTrue();
  }

  @Test
  void refusesToStartRatherThanDiscardFileWithNoReadableBlock() throws IOException {
    storeSegments();
    Path file = addUnreadableBlock(damaged, 0);
    target.stop(true);
    for (int position = 0; position < TargetFixture.FILE_BYTES; position += Disk.BLOCK_BYTES) {
      target.disk.addUnreadableBlock(file, position);
    }

    assertThatThrownBy(target::start).hasMessageContaining("cannot read " + file);
  }

  /** The reads may recover, and the entry may be acknowledged. */
  @Test
  void refusesToStartRatherThanTakeUnreadableTailForTornWrite() throws IOException {
    storeSegments();
    target.stop(true);
    Path file = addUnreadableBlock(later, 9);

    assertThatThrownBy(target::start).hasMessageContaining("cannot read " + file);
  }

  /** A takeover drops an entry that no member can find, and a failed read may recover. */
  @Test
  void answersFailedReadAsUnavailable() throws IOException {
    storeSegments();
    addUnreadableBlock(damaged, 25);

    assertThat(target.call(damaged.createRead(LogPosition.atIndex(25), 29, 1 << 20)))
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE));
    assertThat(target.findMissingIndexes(earlier, 0, 9)).isEmpty();
  }

  private void storeSegments() {
    target.storeEntries(earlier, 0, 9);
    target.storeEntries(damaged, 0, 29);
    target.storeEntries(later, 0, 9);
  }

  private void restartTarget() {
    target.runForMillis(200);
    target.restart();
  }

  private Path addUnreadableBlock(TestSegment segment, long index) throws IOException {
    for (Path file : target.listFiles("wal-")) {
      int position =
          ByteBufUtil.indexOf(
              segment.createEntry(index).bytes(),
              Unpooled.wrappedBuffer(target.disk.readFile(file)));
      if (position >= 0) {
        target.disk.addUnreadableBlock(file, position);
        return file;
      }
    }
    throw new AssertionError("no WAL file has index=" + index);
  }
}
