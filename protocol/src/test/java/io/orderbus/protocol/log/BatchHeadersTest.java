package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.Test;

final class BatchHeadersTest {
  private final BatchHeaders headers = new BatchHeaders();

  @Test
  void keepsEachBatchsIdentityAndCursor() {
    ByteBuf body = Unpooled.buffer();
    writeBatch(body, /* flags= */ 0, /* baseSequence= */ 5, /* contentBytes= */ 100);
    writeBatch(body, BatchFormat.CURSOR_FLAG, /* baseSequence= */ 7, /* contentBytes= */ 300);
    body.setLong(body.writerIndex() - BatchFormat.CURSOR_BYTES, 99);

    Entry result = headers.removeRecords(createEntry(body)).verify();

    assertThat(result.getType()).isEqualTo(EntryType.BATCH_HEADERS);
    assertThat(result.getNextPosition()).isEqualTo(new LogPosition(4, 14));
    assertThat(result.getBody().readableBytes())
        .isEqualTo(2 * BatchFormat.HEADER_BYTES + BatchFormat.CURSOR_BYTES);
    BatchReader batch = new BatchReader().reset(result);
    assertThat(batch.nextBatch()).isTrue();
    assertThat(batch.getLastSequence()).isEqualTo(6);
    assertThat(batch.hasCursor()).isFalse();
    assertThat(batch.nextBatch()).isTrue();
    assertThat(batch.getLastSequence()).isEqualTo(8);
    assertThat(batch.getOriginalLength()).isEqualTo(BatchFormat.HEADER_BYTES + 300);
    assertThat(batch.getCursor()).isEqualTo(99);
  }

  @Test
  void returnsEntryWithInvalidBatchesUnchanged() {
    ByteBuf cursorless = Unpooled.buffer();
    writeBatch(cursorless, BatchFormat.CURSOR_FLAG, /* baseSequence= */ 1, /* contentBytes= */ 0);

    for (ByteBuf body : new ByteBuf[] {cursorless, Unpooled.wrappedBuffer(new byte[50])}) {
      Entry entry = createEntry(body);
      assertThat(headers.removeRecords(entry)).isSameAs(entry);
    }
  }

  /** Writes the header of a batch of two records, and zeros for the rest. */
  private static void writeBatch(ByteBuf body, int flags, long baseSequence, int contentBytes) {
    body.writeInt(BatchFormat.HEADER_BYTES + contentBytes).writeInt(0).writeByte(1);
    body.writeByte(flags).writeShort(2).writeInt(1).writeLong(1).writeLong(baseSequence);
    body.writeZero(contentBytes);
  }

  private static Entry createEntry(ByteBuf body) {
    return Entry.create(
        new UnpooledByteBufAllocator(false, true), EntryType.DATA, 3, 10, 4, 0, body);
  }
}
