package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;

/** An endless log. Of every four entries, the first two have three records, and the others none. */
public record SampleLog(int bodyBytes) {
  public static final String CLUSTER_ID = "test";

  public static LogPosition getPosition(long index) {
    return new LogPosition(index, (index - 1) / 4 * 6 + Math.min(2, (index - 1) % 4) * 3);
  }

  public static ObjectKey getKey(int streamId, long startIndex, long endIndex) {
    return new ObjectKey(CLUSTER_ID, streamId, getPosition(startIndex), getPosition(endIndex));
  }

  public ByteBuf createEntries(int streamId, long startIndex, long endIndex) {
    ByteBuf entries = Unpooled.buffer();
    for (long index = startIndex; index < endIndex; index++) {
      long offset = getPosition(index).offset();
      int recordCount = (int) (getPosition(index + 1).offset() - offset);
      Entry entry =
          Entry.create(
              new UnpooledByteBufAllocator(false),
              recordCount == 0 ? EntryType.BARRIER : EntryType.DATA,
              index,
              offset,
              recordCount,
              streamId,
              Unpooled.wrappedBuffer(new byte[bodyBytes]));
      entries.writeBytes(entry.bytes());
      entry.bytes().release();
    }
    return entries;
  }

  public byte[] createObject(int streamId, long startIndex, long endIndex) {
    ByteBuf entries = createEntries(streamId, startIndex, endIndex);
    ByteBuf object = ArchivedObject.encode(getKey(streamId, startIndex, endIndex), entries);
    byte[] content = ByteBufUtil.getBytes(object);
    object.release();
    entries.release();
    return content;
  }
}
