package io.orderbus.broker.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.BatchFormat;
import io.orderbus.protocol.log.BatchWriter;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.RecordReader;
import io.orderbus.protocol.message.ClientMessage.Subscribe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeliveryFilterTest {
  private static final UnpooledByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

  private final List<Entry> sent = new ArrayList<>();

  private DeliveryFilter createFilter(long fromOffset, long tag) {
    var subscribe =
        new Subscribe(1, 1, 0, fromOffset, 0, List.of(tag), false, LogPosition.UNKNOWN_INDEX);
    return new DeliveryFilter(subscribe, ALLOCATOR, entry -> sent.add(entry.copy(ALLOCATOR)));
  }

  private static ByteBuf createBatch(long... tags) {
    ByteBuffer records = ByteBuffer.allocate(12 * tags.length);
    int length = 0;
    for (long tag : tags) {
      BatchFormat.putRecord(records, length, tag, ByteBuffer.allocate(0));
      length += BatchFormat.getRecordBytes(tag, 0);
    }
    ByteBuf batch = Unpooled.buffer();
    BatchWriter writer = new BatchWriter();
    writer.begin(batch, 1, 1, 1);
    writer.addEncodedRecords(records, 0, length);
    writer.finish();
    return batch;
  }

  private static Entry createEntry(long baseOffset, int recordCount, ByteBuf batches) {
    return Entry.create(ALLOCATOR, EntryType.DATA, 1, baseOffset, recordCount, 0, batches);
  }

  private static Entry createEntry(long baseOffset, long... tags) {
    return createEntry(baseOffset, tags.length, createBatch(tags));
  }

  private static String describeEntry(Entry entry) {
    RecordReader records = new RecordReader();
    records.verifyEntry(entry, 1);
    records.reset(entry);
    List<Long> offsets = new ArrayList<>();
    while (records.nextRecord()) {
      offsets.add(records.getOffset());
    }
    return "%s %d-%d %s"
        .formatted(entry.getType(), entry.getBaseOffset(), entry.getEndOffset(), offsets);
  }

  @Test
  void coversEachOffsetOnceAndSendsOnlyTheSelectedRecords() {
    DeliveryFilter filter = createFilter(1, 7);
    filter.handleEntry(createEntry(0, 7, 7, 8));
    filter.handleEntry(createEntry(3, 0, 0));
    filter.handleEntry(createEntry(5, 8, 7));
    filter.handleEntry(createEntry(7, 8));
    filter.handleEntry(createEntry(8, 7, 7));
    filter.handleEntry(createEntry(10, 8));
    filter.sendProgress();
    filter.sendProgress();

    assertThat(sent)
        .map(DeliveryFilterTest::describeEntry)
        .containsExactly(
            "SELECTION 1-3 [1]",
            "SELECTION 3-7 [6]",
            "SELECTION 7-8 []",
            "DATA 8-10 [8, 9]",
            "SELECTION 10-11 []");
  }

  @Test
  void neverHidesACorruptTagBehindANewChecksum() {
    ByteBuf batch = createBatch(7, 8);
    batch.setByte(BatchFormat.HEADER_BYTES + 11, 9);
    createFilter(0, 7).handleEntry(createEntry(0, 2, batch));

    assertThatThrownBy(() -> describeEntry(sent.getFirst()))
        .hasMessageContaining("invalid batch: checksum mismatch");
  }

  @Test
  void neverHidesACorruptEntryHeader() {
    Entry entry = createEntry(0, 7, 8);
    entry.bytes().setByte(Entry.HEADER_BYTES - 1, 1);
    createFilter(0, 7).handleEntry(entry);

    assertThatThrownBy(() -> describeEntry(sent.getFirst()))
        .hasMessageContaining("entry checksum mismatch");
  }

  @Test
  void sendsTheEntryIfItsSelectionWouldExceedTheSizeLimit() {
    ByteBuf full = createBatch(new long[Limits.MAX_BATCH_RECORDS]);
    ByteBuf batches = Unpooled.copiedBuffer(full, full, full, createBatch(7));
    Entry entry = createEntry(0, 3 * Limits.MAX_BATCH_RECORDS + 1, batches);
    createFilter(0, BatchFormat.NO_TAG).handleEntry(entry);

    assertThat(sent).containsExactly(entry);
  }
}
