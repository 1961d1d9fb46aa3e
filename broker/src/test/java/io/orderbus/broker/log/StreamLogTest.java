package io.orderbus.broker.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Result.ProducerInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamLogTest {
  private final TailCache cache = new TailCache(10_000);
  private final TestLog source = new TestLog(cache);
  private final StreamLog log = source.log;
  private final long epoch = source.openProducer("gateway");

  @Test
  void countsUncommittedBytesOnlyWhileOwned() {
    source.appendBatch(epoch, 1, 2);
    assertThat(cache.getUncommittedBytes()).isZero();

    log.commit(log.getLastIndex());
    log.setOwned(true);
    source.appendBatch(epoch, 3, 5);
    assertThat(cache.getUncommittedBytes()).isPositive();

    log.setOwned(false);
    assertThat(cache.getUncommittedBytes()).isZero();
  }

  @Test
  void appliesOnlyCommittedEntries() {
    log.commit(log.getLastIndex());
    log.setOwned(true);
    source.appendBatch(epoch, 1, 2);
    source.appendBatch(epoch, 3, 5);
    log.commit(log.getLastIndex() - 1);
    log.discardUncommitted();

    assertThat(source.committedBatchOffsets).containsExactly(0L);
    assertThat(log.getProducers().findOpen(epoch).getLastSequence()).isEqualTo(2);
    assertThat(log.getEndOffset()).isEqualTo(2);
    assertThat(cache.getUncommittedBytes()).isZero();
  }

  @Test
  void continuesSequenceAndCursorInNewEpoch() {
    source.appendBatch(epoch, 1, 2);
    source.appendBatch(epoch, 3, 5);
    source.commitAll();

    long newEpoch = source.openProducer("gateway");

    assertThat(log.getProducers().findOpen(epoch)).isNull();
    assertThat(log.getProducers().findOpen(newEpoch).toInfo())
        .isEqualTo(new ProducerInfo(newEpoch, true, 7, true, 3));
  }

  @Test
  void terminatesOnCommittedSequenceGap() {
    source.appendBatch(epoch, 2, 1);

    assertThatThrownBy(source::commitAll).isInstanceOf(InvariantViolationError.class);
  }

  @Test
  void restoresProducerTableFromCheckpoint() {
    source.appendBatch(epoch, 1, 4);
    source.commitAll();
    TestLog copy = new TestLog(cache);

    copy.log.installCheckpoint(log.createCheckpoint());
    copy.appendBatch(epoch, 5, 1);
    copy.commitAll();

    assertThat(copy.committedBatchOffsets).containsExactly(4L);
    assertThat(copy.log.findEntry(LogPosition.atOffset(3))).isNull();
    assertThat(copy.log.findEntry(LogPosition.atOffset(4)).getIndex()).isEqualTo(3);
  }

  @Test
  void keepsIdleTailAndUncommittedEntries() {
    TestLog idle = new TestLog(cache);
    idle.openProducer("idle");
    for (int sequence = 1; sequence <= 1000; sequence++) {
      source.appendBatch(epoch, sequence, 1);
    }

    log.commit(500);

    assertThat(log.findEntry(400)).isNull();
    assertThat(log.findEntry(500)).isNotNull();
    assertThat(log.findEntry(1001)).isNotNull();
    assertThat(idle.log.findEntry(1)).isNotNull();
  }

  @Test
  void evictsOlderEntriesOfSlowStreamBeforeThoseOfBusyStream() {
    TailCache sharedCache = new TailCache(100_000);
    TestLog slow = new TestLog(sharedCache);
    TestLog busy = new TestLog(sharedCache);
    for (TestLog stream : List.of(slow, busy)) {
      stream.timestampMicros = stream == busy ? 1 : 0;
      for (int count = 0; count < 100; count++) {
        stream.appendEntry(EntryType.BARRIER, 0, Unpooled.buffer().writeZero(1000));
        stream.commitAll();
      }
    }

    // Each log has a quarter of the capacity reserved, and the newer entries get the other half.
    assertThat(slow.log.getCommittedBytes()).isBetween(20_000L, 25_000L);
    assertThat(busy.log.getCommittedBytes()).isGreaterThan(70_000);
  }

  @Test
  void keepsNewestEntryOfEachOfThousandsOfSmallStreams() {
    TailCache sharedCache = new TailCache(4 << 20);
    List<TestLog> streams = Stream.generate(() -> new TestLog(sharedCache)).limit(4000).toList();

    for (int round = 0; round < 12; round++) {
      for (TestLog stream : streams) {
        stream.appendEntry(EntryType.BARRIER, 0, Unpooled.buffer().writeZero(60));
        stream.commitAll();
      }
    }

    assertThat(streams).anyMatch(stream -> stream.log.getFirstCachedIndex() > 1);
    assertThat(streams).allMatch(stream -> stream.log.findEntry(12) != null);
  }

  @Test
  void releasesAllBuffersOnClose() {
    source.appendBatch(epoch, 1, 1);

    log.close();

    assertThat(source.allocator.metric().usedHeapMemory()).isZero();
  }
}
