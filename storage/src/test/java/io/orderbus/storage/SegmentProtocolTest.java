package io.orderbus.storage;

import static io.orderbus.protocol.message.Readability.READABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.DiscardSegment;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.Synced;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SegmentProtocolTest {
  private final TargetFixture target = TargetFixture.createStarted();
  private final TestSegment segment = TestSegment.create(1, 2, 10);

  @Test
  void sendsOneSyncNoticePerSegmentAndGroup() {
    TestSegment other = TestSegment.create(2, 1, 0);
    target.sendEntries(segment, 10, 14);
    target.sendEntries(other, 0, 3);
    target.sendEntries(segment, 15, 19);
    target.runForMillis(100);

    assertThat(target.notices)
        .containsExactly(
            new Synced(1, segment.segmentId(), 19), new Synced(2, other.segmentId(), 3));
  }

  @Test
  void answersDuplicateWithSyncedIndexAndKeepsFirstCopy() {
    target.storeEntries(segment, 10, 12);
    Entry different = segment.createEntry(11, new byte[7]);

    assertThat(target.exchange(segment.createMessage(target.getBootId(), different)))
        .isEqualTo(new Synced(1, segment.segmentId(), 12));
    assertThat(target.findMissingIndexes(segment, 10, 12)).isEmpty();
  }

  /** A discard overtakes entries that wait for the write queue, or use an older connection. */
  @Test
  void restartsAfterResentEntriesFollowDiscard() {
    TestSegment other = TestSegment.create(2, 1, 0);
    target.storeEntries(other, 0, 3);
    target.storeEntries(segment, 10, 15);

    target.send(new DiscardSegment(1, segment.segmentId()));
    target.sendEntries(segment, 10, 17);
    target.storeEntries(other, 4, 5);
    target.restart();

    assertThat(target.findMissingIndexes(other, 0, 5)).isEmpty();
  }

  @Test
  void rejectsGap() {
    assertRejected(segment, 11, RejectReason.GAP);
    target.storeEntries(segment, 10, 12);
    assertRejected(segment, 14, RejectReason.GAP);
  }

  @Test
  void rejectsSegmentOfEarlierRunWithEitherBootId() {
    target.storeEntries(segment, 10, 12);
    long oldBootId = target.getBootId();
    target.restart();

    assertThat(target.exchange(segment.createMessage(oldBootId, segment.createEntry(13))))
        .isEqualTo(new StoreRejected(1, segment.segmentId(), RejectReason.WRONG_BOOT_ID));
    assertRejected(segment, 13, RejectReason.WRONG_BOOT_ID);
  }

  @Test
  void fenceReplyIncludesEveryAcceptedEntry() {
    target.disk.setLatency(20_000_000, 20_000_000);
    target.sendEntries(segment, 10, 11);
    target.runForMillis(1);
    target.sendEntries(segment, 12, 25);

    assertThat(target.call(new FenceSegment(1, 3, segment.segmentId())))
        .isEqualTo(
            new SegmentStatus(
                target.node.getInfo().diskId(),
                target.getBootId(),
                true,
                25,
                24,
                20,
                segment.countBytes(25),
                READABLE));
    assertRejected(segment, 26, RejectReason.FENCED);
  }

  @Test
  void fenceAppliesToUnknownSegmentOfItsStreamOnly() {
    SegmentStatus status = (SegmentStatus) target.call(new FenceSegment(1, 3, 99));

    assertThat(status.lastIndex()).isEqualTo(-1);
    assertThat(status.intact()).isTrue();
    assertRejected(segment, 10, RejectReason.FENCED);
    target.storeEntries(TestSegment.create(2, 1, 0), 0, 1);
  }

  @Test
  void higherEpochInEntryOrMetadataFences() {
    TestSegment successor = TestSegment.create(1, 3, 12);
    target.storeEntries(segment, 10, 12);
    target.storeEntries(successor, 12, 13);
    assertRejected(segment, 13, RejectReason.FENCED);

    target.publishStream(4, 0, segment, successor);
    target.waitForMetadata();
    assertRejected(successor, 14, RejectReason.FENCED);
  }

  @Test
  void deletesObsoleteSegmentAndDoesNotRecreateIt() {
    TestSegment successor = new TestSegment(1, segment.segmentId() + 1, 12, 100);
    target.storeEntries(segment, 10, 12);
    target.publishStream(2, 12, successor);
    target.waitForMetadata();

    assertRejected(segment, 10, RejectReason.FENCED);
    assertThat(target.findMissingIndexes(segment, 10, 12)).hasSize(3);
    assertThat(target.call(new FenceSegment(1, 2, segment.segmentId())))
        .isInstanceOf(Failure.class);
  }

  @Test
  void keepsSegmentThatStaleMetadataDoesNotShowYet() {
    TestSegment successor = TestSegment.create(1, 3, 12);
    target.storeEntries(successor, 12, 20);
    target.publishStream(2, 0, segment);
    target.waitForMetadata();

    assertThat(target.findMissingIndexes(successor, 12, 20)).isEmpty();
  }

  @Test
  void reportsLastIndexOfTrimmedSegment() {
    target.storeEntries(segment, 10, 20);
    target.publishStream(2, 50, segment);
    target.waitForMetadata();

    assertThat(target.locateEntry(segment, 20)).isEmpty();
    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(20);
    target.storeEntries(segment, 21, 60);
    assertThat(target.findMissingIndexes(segment, 50, 60)).isEmpty();
  }

  @Test
  void closesConnectionOnBadChecksumAndStoresNothing() {
    Entry entry = segment.createEntry(10);
    entry.bytes().setByte(50, ~entry.bytes().getByte(50));
    target.send(segment.createMessage(target.getBootId(), entry));
    target.waitUntil(() -> target.lastDisconnectReason != null);
    target.waitUntilConnected();

    assertThat(target.lastDisconnectReason).contains("checksum mismatch");
    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(-1);
  }

  @Test
  void readsByIndexAndOffsetWithinLimits() {
    target.storeEntries(segment, 10, 40);

    assertThat(target.readOnce(segment, LogPosition.atIndex(12), 14, 1 << 20))
        .containsExactly(12L, 13L, 14L);
    assertThat(target.readOnce(segment, LogPosition.atIndex(12), 40, 1)).containsExactly(12L);
    // Entry 20 has two records, entry 21 none, and entry 22 one.
    long offset = TestSegment.getBaseOffset(20);
    assertThat(target.readOnce(segment, LogPosition.atOffset(offset + 1), 40, 1))
        .containsExactly(20L);
    assertThat(target.readOnce(segment, LogPosition.atOffset(offset + 2), 40, 1))
        .containsExactly(22L);
    assertThat(target.readOnce(segment, LogPosition.atOffset(offset), 19, 1)).isEmpty();
    assertThat(target.readOnce(segment, LogPosition.atOffset(0), 40, 1)).isEmpty();
    assertThat(target.findMissingIndexes(segment, 9, 41)).containsExactly(9L, 41L);
  }

  @Test
  void doesNotServeUnsyncedEntry() {
    target.disk.setLatency(20_000_000, 20_000_000);
    target.sendEntries(segment, 10, 10);

    assertThat(target.findMissingIndexes(segment, 10, 10)).containsExactly(10L);
  }

  @Test
  void answersProbeOnlyAfterWrite() {
    target.disk.setLatency(100_000_000, 100_000_000);
    CompletableFuture<Result> probe = target.callAsync(new ProbeTarget());
    target.runForMillis(99);
    assertThat(probe).isNotDone();

    target.waitUntil(probe::isDone);
    assertThat(probe.join())
        .usingRecursiveComparison()
        .ignoringFields("freeBytes", "uptimeMillis")
        .isEqualTo(
            new TargetStatus(
                target.node.getInfo().diskId(),
                target.getBootId(),
                SpaceLevel.AVAILABLE,
                0,
                true,
                0,
                0));
  }

  @Test
  void failedSyncEndsItsSegmentsButNotTheTarget() {
    target.storeEntries(segment, 10, 12);
    target.disk.setSyncFailing(true);
    assertRejected(segment, 13, RejectReason.DISK_FAILED);
    target.runForMillis(2000);
    assertThat(target.call(new ProbeTarget())).isInstanceOf(Failure.class);

    target.disk.setSyncFailing(false);
    target.runForMillis(1000);
    assertRejected(segment, 13, RejectReason.DISK_FAILED);
    assertThat(target.getStatus(segment).lastIndex()).isEqualTo(12);
    TestSegment successor = TestSegment.create(1, 3, 12);
    target.storeEntries(successor, 12, 30);
    target.restart();
    assertThat(target.getStatus(segment).intact()).isTrue();
    assertThat(target.findMissingIndexes(segment, 10, 12)).isEmpty();
    assertThat(target.findMissingIndexes(successor, 12, 30)).isEmpty();
  }

  @Test
  void storesEntriesBeyondWriteQueue() {
    restartWithLargeWal();

    target.sendEntries(segment, 10, 4000);
    target.runForMillis(1000);

    assertThat(target.notices).hasOnlyElementsOfType(Synced.class);
    assertThat(target.findMissingIndexes(segment, 10, 4000)).isEmpty();
  }

  @Test
  void fencesEntriesThatWaitForWriteQueue() {
    restartWithLargeWal();
    FenceSegment fence =
        new FenceSegment(segment.streamId(), segment.getEpoch() + 1, segment.segmentId());

    target.sendEntries(segment, 10, 4000);
    SegmentStatus status = (SegmentStatus) target.call(fence);
    target.runForMillis(1000);

    assertThat(status.lastIndex())
        .isBetween(2000L, 3000L)
        .isEqualTo(target.getSyncedIndex(segment));
    assertThat(target.call(fence)).isEqualTo(status);
    assertThat(target.notices)
        .contains(new StoreRejected(1, segment.segmentId(), RejectReason.FENCED));
    assertThat(target.findMissingIndexes(segment, 10, status.lastIndex())).isEmpty();
  }

  private void restartWithLargeWal() {
    target.config =
        new StorageConfig(
            TargetFixture.NODE,
            TargetFixture.DIRECTORY,
            200L * TargetFixture.FILE_BYTES,
            target.config.spillDirectory(),
            StorageConfig.NO_SPILL_LIMIT,
            TargetFixture.FILE_BYTES);
    target.restart();
  }

  @Test
  void drainsWhenNoOpenSegmentHasThisRun() {
    target.publishStream(2, 0, segment);
    target.waitForMetadata();
    CompletableFuture<Void> drained = new CompletableFuture<>();
    target.node.drain(() -> drained.complete(null));
    target.runForMillis(500);
    assertThat(target.lastHeartbeat.draining()).isTrue();
    assertThat(drained).isNotDone();

    target.publishStream(3, 0, target.getBootId() - 1, TestSegment.create(1, 3, 10));
    target.waitUntil(drained::isDone);
  }

  private void assertRejected(TestSegment rejected, long index, RejectReason reason) {
    assertThat(
            target.exchange(
                rejected.createMessage(target.getBootId(), rejected.createEntry(index))))
        .isEqualTo(new StoreRejected(rejected.streamId(), rejected.segmentId(), reason));
  }
}
