package io.orderbus.broker.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.CloseReason;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.ProducerState;
import io.orderbus.protocol.log.TimestampResets;
import java.util.List;
import java.util.Objects;

/**
 * The first entries after an origin, from {@code start} to {@code end}: one that closes each open
 * producer, and then the checkpoint from which the first owner continues.
 *
 * @param entries concatenated in a heap buffer, which needs no release
 * @param timestampMicros that of these entries, and of the origin's last
 */
public record Continuation(
    LogPosition start, LogPosition end, ByteBuf entries, long timestampMicros) {
  private static final UnpooledByteBufAllocator ALLOCATOR =
      new UnpooledByteBufAllocator(/* preferDirect= */ false);

  /**
   * Returns the entries from {@code start} on.
   *
   * @param tail the origin's last entries, from a checkpoint or from the stream's first entry
   */
  public static Continuation create(int streamId, List<Entry> tail, LogPosition start) {
    StreamLog log = new StreamLog(streamId, new TailCache(1), ALLOCATOR, new SilentListener());
    for (Entry entry : tail) {
      if (entry.getType() == EntryType.CHECKPOINT) {
        log.installCheckpoint(entry);
      } else {
        log.append(entry);
        log.commit(entry.getIndex());
      }
    }
    ProducerTable producers = new ProducerTable(log.getProducers().toCheckpoint());
    var result = new Continuation(start, start, Unpooled.buffer(), log.getCommitTimestampMicros());
    TimestampResets resets = log.getTimestampResets();
    log.close();

    for (ProducerState state : producers.toCheckpoint().producers()) {
      if (state.open()) {
        ProducerState closed =
            Objects.requireNonNull(producers.findByName(state.name()))
                .createClosedState(CloseReason.RESTORE);
        producers.applyState(closed, result.end());
        producers.recordTimestamp(EntryType.PRODUCER_CLOSED, result.timestampMicros());
        result = result.appendEntry(EntryType.PRODUCER_CLOSED, ProducerState.CODEC.encode(closed));
      }
    }
    return result.appendEntry(
        EntryType.CHECKPOINT,
        Checkpoint.CODEC.encode(producers.toCheckpoint().withTimestampResets(resets)));
  }

  private Continuation appendEntry(EntryType type, ByteBuf body) {
    Entry entry =
        Entry.create(ALLOCATOR, type, end.index(), end.offset(), 0, timestampMicros, body);
    LogPosition next = entry.getNextPosition();
    entries.writeBytes(entry.bytes());
    entry.bytes().release();
    return new Continuation(start, next, entries, timestampMicros);
  }

  private static final class SilentListener implements StreamLog.Listener {
    @Override
    public void handleCommittedBatch(Producer producer, BatchReader batch, long baseOffset) {}

    @Override
    public void handleCommit(boolean producersChanged) {}
  }
}
