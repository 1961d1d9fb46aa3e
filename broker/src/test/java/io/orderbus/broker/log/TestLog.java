package io.orderbus.broker.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.message.SessionStart;
import java.util.ArrayList;
import java.util.List;

/** A {@link StreamLog} with methods that append well-formed entries to it. */
public final class TestLog implements StreamLog.Listener {
  public final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  public final StreamLog log;
  public final List<Long> committedBatchOffsets = new ArrayList<>();

  /** The timestamp of new entries. */
  public long timestampMicros;

  public TestLog(TailCache cache) {
    log = new StreamLog(1, cache, allocator, this);
  }

  /** Commits the opening of a producer, and returns its epoch. */
  public long openProducer(String name) {
    LogPosition position = new LogPosition(log.getLastIndex() + 1, log.getEndOffset());
    ProducerState state =
        Producer.createOpenedState(
            name,
            0,
            0,
            SessionStart.SINGLE_EPOCH,
            position.index(),
            position.offset(),
            log.getProducers().findByName(name));
    appendEntry(EntryType.PRODUCER_OPENED, 0, ProducerState.CODEC.encode(state));
    commitAll();
    return position.index();
  }

  /** Appends a batch of empty records to {@code output}. */
  public static ByteBuf writeBatch(ByteBuf output, long epoch, long sequence, int recordCount) {
    BatchWriter writer = new BatchWriter();
    writer.begin(output, 1, epoch, sequence);
    for (int index = 0; index < recordCount; index++) {
      writer.addRecord(Unpooled.EMPTY_BUFFER, 0, 0);
    }
    writer.finish(sequence);
    return output;
  }

  public void appendBatch(long epoch, long sequence, int recordCount) {
    appendEntry(
        EntryType.DATA, recordCount, writeBatch(Unpooled.buffer(), epoch, sequence, recordCount));
  }

  public void appendEntry(EntryType type, int recordCount, ByteBuf body) {
    Entry entry =
        Entry.create(
            allocator,
            type,
            log.getLastIndex() + 1,
            log.getEndOffset(),
            recordCount,
            timestampMicros,
            body);
    log.append(entry);
    entry.bytes().release();
  }

  public void commitAll() {
    log.commit(log.getLastIndex());
  }

  @Override
  public void handleCommittedBatch(Producer producer, BatchReader batch, long baseOffset) {
    committedBatchOffsets.add(baseOffset);
  }

  @Override
  public void handleCommit(boolean producersChanged) {}
}
