package io.orderbus.storage;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ReadPriority;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.Segment;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * A segment whose entries are a function of their index, so that any read can be checked. The entry
 * at index {@code n} has {@code n % 3} records.
 */
public record TestSegment(int streamId, long segmentId, long firstIndex, int maxBodyBytes) {
  private static final ByteBufAllocator ALLOCATOR =
      new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);

  public static TestSegment create(int streamId, int epoch, long firstIndex) {
    return new TestSegment(streamId, Segment.createId(epoch, 1), firstIndex, 1000);
  }

  public static long getBaseOffset(long index) {
    return index / 3 * 3 + index % 3 / 2;
  }

  /** Returns the size of the entries up to {@code lastIndex}. */
  public long countBytes(long lastIndex) {
    return LongStream.rangeClosed(firstIndex, lastIndex)
        .map(index -> createEntry(index).getLength())
        .sum();
  }

  public int getEpoch() {
    return Segment.getEpoch(segmentId);
  }

  public Entry createEntry(long index) {
    SplittableRandom random = new SplittableRandom(Objects.hash(streamId, segmentId, index));
    byte[] body = new byte[random.nextInt(maxBodyBytes / 2, maxBodyBytes + 1)];
    random.nextBytes(body);
    return createEntry(index, body);
  }

  public Entry createEntry(long index, byte[] body) {
    return Entry.create(
        ALLOCATOR,
        EntryType.DATA,
        index,
        getBaseOffset(index),
        (int) (index % 3),
        index,
        Unpooled.wrappedBuffer(body));
  }

  /** The commit index is the previous entry's, and the checkpoint index a multiple of 10. */
  public StoreEntry createMessage(long bootId, Entry entry) {
    long commitIndex = Math.max(0, entry.getIndex() - 1);
    return new StoreEntry(
        streamId, segmentId, bootId, firstIndex, commitIndex, commitIndex / 10 * 10, true, entry);
  }

  public ReadEntries createRead(LogPosition position, long lastIndex, int maxBytes) {
    return new ReadEntries(
        streamId, segmentId, position, lastIndex, maxBytes, ReadPriority.OFFLOAD);
  }
}
