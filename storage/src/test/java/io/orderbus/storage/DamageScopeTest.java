package io.orderbus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.LocateEntry;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Readability;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SegmentStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void distrustsOnlySegmentsThatEndBeforeUnreadableWalBlock() throws IOException {
    storeSegments();
    addUnreadableBlock(damaged, 10);

    restartTarget();

    assertThat(getReadability(earlier)).isEqualTo(Readability.END_UNKNOWN);
    assertThat(getReadability(damaged)).isEqualTo(Readability.ENTRY_UNREADABLE);
    verifyOnlyIndexesAreUnavailable(10, 19);
    assertThat(target.getStatus(later).intact()).isTrue();
    assertThat(getReadability(later)).isEqualTo(Readability.READABLE);
  }

  @Test
  void reportsMissingFileFromItsStartUntilItsSegmentLeavesTheChain() throws IOException {
    target.storeEntries(earlier, 0, 2000);
    target.publishStream(1, 0, earlier);
    target.stop(true);
    target.disk.delete(target.listFiles("spill-").getFirst());

    target.startWithoutMissingFiles();
    assertThat(listProblemKinds()).containsExactly(Problem.Kind.REPLICA_DAMAGED);
    restartTarget();
    target.waitForMetadata();
    assertThat(listProblemKinds()).containsExactly(Problem.Kind.REPLICA_DAMAGED);

    target.publishStream(2, 2000, TestSegment.create(1, 2, 2000));
    target.waitForMetadata();
    assertThat(listProblemKinds()).isEmpty();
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
  void keepsSegmentsAfterUnreadableSpillFooterIntact() throws IOException {
    target.storeEntries(damaged, 0, 2000);
    target.storeEntries(later, 0, 9);
    Path file = target.listFiles("spill-").getFirst();
    target.disk.addUnreadableBlock(file, target.disk.readFile(file).length - 1);

    restartTarget();

    assertThat(getReadability(damaged)).isNotEqualTo(Readability.READABLE);
    assertThat(target.getStatus(later).intact()).isTrue();
    assertThat(getReadability(later)).isEqualTo(Readability.READABLE);
    recoverReads();
    verifyComplete(damaged, 2000);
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

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "identity", "spill/identity"})
  void namesReadErrorOfBothCopiesAndStartsOnceReadsRecover(String name) {
    storeSegments();
    target.stop(true);
    Path file = TargetFixture.DIRECTORY.resolve(name);
    target.disk.addUnreadableBlock(file, 0);
    target.disk.addUnreadableBlock(TargetFixture.DIRECTORY.resolve(name + ".copy"), 0);

    assertThatThrownBy(target::start)
        .hasMessageContaining("cannot read " + file)
        .hasMessageNotContaining("empty");

    target.disk.clearUnreadableBlocks();
    target.start();
    verifyComplete(damaged, 29);
  }

  @Test
  void distrustsSegmentOfLateFooterWhoseTailWasInLostWalFile() throws IOException {
    startWithUnreadableFootersAndLostWal();

    recoverReads();

    assertThat(target.getStatus(damaged).lastIndex()).isBetween(0L, 1999L);
    assertThat(target.getStatus(damaged).intact()).isFalse();
  }

  @Test
  void distrustsSegmentOfLateFooterAfterAnotherRestart() throws IOException {
    startWithUnreadableFootersAndLostWal();
    // These recycle every WAL file.
    target.storeEntries(later, 0, 3000);
    target.runForMillis(200);
    target.stop(true);
    target.disk.clearUnreadableBlocks();

    target.start();

    assertThat(target.getStatus(damaged).lastIndex()).isBetween(0L, 1999L);
    assertThat(target.getStatus(damaged).intact()).isFalse();
  }

  @Test
  void ignoresUnreadableBlocksInUnusedSpace() {
    storeSegments();
    target
        .listFiles("wal-")
        .forEach(file -> target.disk.addUnreadableBlock(file, TargetFixture.FILE_BYTES - 1));

    restartTarget();

    verifyComplete(earlier, 9);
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
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neverTakesUnreadableTailForTornWrite(boolean recoversAtStart) throws IOException {
    storeSegments();
    target.stop(true);
    addUnreadableBlock(later, 9);

    target.start();
    Stream.of(earlier, damaged, later)
        .forEach(segment -> target.publishStream(1, 0, /* bootId= */ 1, segment));
    // These recycle every other WAL file.
    target.storeEntries(TestSegment.create(4, 1, 0), 0, 3000);
    restartTarget();
    target.runForMillis(3000);
    assertThat(getReadability(later)).isEqualTo(Readability.END_UNKNOWN);
    if (recoversAtStart) {
      target.disk.clearUnreadableBlocks();
      target.restart();
    } else {
      recoverReads();
    }

    verifyComplete(later, 9);
    restartTarget();
    verifyComplete(later, 9);
    verifyComplete(damaged, 29);
  }

  @Test
  void findsCorruptionOnceUnreadableBlockRecovers() throws IOException {
    storeSegments();
    target.runForMillis(200);
    Path file = addUnreadableBlock(later, 9);
    target.disk.clearUnreadableBlocks();
    int position = findEntry(file, later, 9);
    target.corruptEntry(later, 9);
    target.disk.addUnreadableBlock(file, position);
    restartTarget();

    recoverReads();

    assertThat(target.getStatus(later).intact()).isFalse();
  }

  @Test
  void freesFileWithUnreadableBlockOnceItsSegmentsAreObsolete() throws IOException {
    storeSegments();
    addUnreadableBlock(later, 9);
    restartTarget();
    TestSegment successor = TestSegment.create(1, 2, 9);

    Stream.of(1, 2, 3).forEach(id -> target.publishStream(2, 9, TestSegment.create(id, 2, 9)));
    target.runForMillis(2500);

    assertThat(target.node.getProblems().collectProblems()).isEmpty();
    assertThat(target.node.collectStatistics().walUsedBytes())
        .isLessThanOrEqualTo(TargetFixture.FILE_BYTES);
    restartTarget();
    target.waitForMetadata();
    assertThat(getReadability(successor)).isEqualTo(Readability.READABLE);
    // A delayed proposal adds a segment of the first run, which the block may have held.
    TestSegment delayed = TestSegment.create(4, 1, 0);
    target.publishStream(1, 0, /* bootId= */ 1, delayed);
    target.waitForMetadata();
    assertThat(getReadability(delayed)).isEqualTo(Readability.END_UNKNOWN);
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
    assertThat(target.getStatus(damaged).readability()).isEqualTo(Readability.ENTRY_UNREADABLE);
    assertThat(target.getStatus(earlier).readability()).isEqualTo(Readability.READABLE);
  }

  /** Two copies with different bad blocks have every entry between them. */
  @Test
  void returnsEntriesBeforeUnreadableBlock() throws IOException {
    storeSegments();
    addUnreadableBlock(damaged, 25);

    assertThat(target.readOnce(damaged, LogPosition.atIndex(0), 29, 1 << 20)).contains(0L, 19L);
  }

  private void storeSegments() {
    target.storeEntries(earlier, 0, 9);
    target.storeEntries(damaged, 0, 29);
    target.storeEntries(later, 0, 9);
  }

  /** No readable frame or footer shows that {@code damaged} exists. */
  private void startWithUnreadableFootersAndLostWal() throws IOException {
    target.storeEntries(damaged, 0, 2000);
    target.runForMillis(200);
    target.stop(true);
    for (Path file : target.listFiles("spill-")) {
      target.disk.addUnreadableBlock(file, target.disk.readFile(file).length - 1);
    }
    for (Path file : target.listFiles("wal-")) {
      target.disk.delete(file);
    }
    target.startWithoutMissingFiles();
  }

  private List<Problem.Kind> listProblemKinds() {
    return target.node.getProblems().collectProblems().stream().map(ReportedProblem::kind).toList();
  }

  private Readability getReadability(TestSegment segment) {
    return target.getStatus(segment).readability();
  }

  private void recoverReads() {
    target.disk.clearUnreadableBlocks();
    target.runForMillis(1500);
  }

  private void verifyComplete(TestSegment segment, long lastIndex) {
    SegmentStatus status = target.getStatus(segment);
    assertThat(status.intact()).isTrue();
    assertThat(status.readability()).isEqualTo(Readability.READABLE);
    assertThat(status.lastIndex()).isEqualTo(lastIndex);
    assertThat(target.findMissingIndexes(segment, 0, lastIndex)).isEmpty();
  }

  private void verifyOnlyIndexesAreUnavailable(long firstIndex, long lastIndex) {
    assertThat(target.findMissingIndexes(damaged, 0, firstIndex - 1)).isEmpty();
    assertThat(target.findMissingIndexes(damaged, lastIndex + 1, 29)).isEmpty();
    for (long index = firstIndex; index <= lastIndex; index++) {
      LogPosition position = LogPosition.atIndex(index);
      assertThat(
              List.of(
                  target.call(damaged.createRead(position, 29, 1 << 20)),
                  target.call(new LocateEntry(damaged.streamId(), damaged.segmentId(), position))))
          .allMatch(
              result ->
                  result instanceof Failure failure && failure.code() == ErrorCode.UNAVAILABLE);
    }
  }

  private void restartTarget() {
    target.runForMillis(200);
    target.restart();
  }

  private Path addUnreadableBlock(TestSegment segment, long index) throws IOException {
    for (Path file : target.listFiles("wal-")) {
      int position = findEntry(file, segment, index);
      if (position >= 0) {
        target.disk.addUnreadableBlock(file, position);
        return file;
      }
    }
    throw new AssertionError("no WAL file has index=" + index);
  }

  private int findEntry(Path file, TestSegment segment, long index) throws IOException {
    return ByteBufUtil.indexOf(
        segment.createEntry(index).bytes(), Unpooled.wrappedBuffer(target.disk.readFile(file)));
  }
}
