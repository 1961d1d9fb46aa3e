package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;

/**
 * Builds {@link EntryType#BATCH_HEADERS} entries. Their body has each batch's header and cursor,
 * which is all that a producer table and an acknowledgement need. Not thread-safe.
 */
public final class BatchHeaders {
  private final BatchReader batch = new BatchReader();
  private final ByteBuf output = Unpooled.buffer();

  /**
   * Returns {@code entry} without its records, as a view that is valid until the next call. Returns
   * {@code entry} itself unless it is a data entry of well-framed batches.
   */
  public Entry removeRecords(Entry entry) {
    if (entry.getType() != EntryType.DATA) {
      return entry;
    }
    output.clear().writeZero(Entry.HEADER_BYTES);
    try {
      for (batch.reset(entry); batch.nextBatch(); ) {
        batch.copyHeaderTo(output);
      }
    } catch (MalformedDataException e) {
      // A target stores any body, and must not fail because of one.
      return entry;
    }
    return Entry.fillHeader(
        output,
        EntryType.BATCH_HEADERS,
        entry.getIndex(),
        entry.getBaseOffset(),
        entry.getRecordCount(),
        entry.getTimestampMicros());
  }
}
