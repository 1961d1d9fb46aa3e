package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaggedRecordTest {
  private static final String IDS_HEX = " 00000007 0000000000000008 0000000000000009 ";

  /** Without its length and checksum: a record with tag -2, and one without a tag. */
  static final String BATCH_HEX =
      "00000000 00000000 02 00 0002" + IDS_HEX + "80000001 fffffffffffffffe aa 00000001 bb";

  private static Entry createEntry(EntryType type, int recordCount, ByteBuf body) {
    ByteBuf bytes = Unpooled.buffer().writeZero(Entry.HEADER_BYTES).writeBytes(body);
    return Entry.fillHeader(bytes, type, 1, 100, recordCount, 0);
  }

  private static List<String> readRecords(Entry entry) {
    RecordReader reader = new RecordReader();
    reader.verifyEntry(entry, 7);
    reader.reset(entry);
    List<String> records = new ArrayList<>();
    while (reader.nextRecord()) {
      String payload =
          ByteBufUtil.hexDump(
              reader.getBody(), reader.getPayloadIndex(), reader.getPayloadLength());
      assertThat(reader.getProducerEpoch()).isEqualTo(8);
      records.add("%d %d %s".formatted(reader.getOffset(), reader.getTag(), payload));
    }
    return records;
  }

  @Test
  void writesAndReadsPinnedLayout() {
    ByteBuffer records = ByteBuffer.allocate(18);
    BatchFormat.putRecord(records, 0, -2, ByteBuffer.wrap(new byte[] {(byte) 0xaa}));
    BatchFormat.putRecord(
        records, 13, BatchFormat.NO_TAG, ByteBuffer.wrap(new byte[] {(byte) 0xbb}));
    ByteBuf batch = Bytes.createBuffer();
    BatchWriter writer = new BatchWriter();
    writer.begin(batch, 7, 8, 9);
    writer.addEncodedRecords(records, 0, 18);
    writer.finish();

    assertThat(batch).isEqualTo(Bytes.setLengthAndChecksum(Bytes.parseHex(BATCH_HEX)));
    assertThat(readRecords(createEntry(EntryType.DATA, 2, batch)))
        .containsExactly("100 -2 aa", "101 0 bb");
  }

  @ParameterizedTest
  @CsvSource({
    "01, 80000001 0000000000000001 aa, length=-2147483647 is invalid",
    "02, 80000001 0000000000000000 aa, has tag=0",
    "02, 80000002 0000000000000001 aa, length=2 is invalid",
    "02, 80000000 00000001, is invalid with 8 bytes",
    "02, 00000001 aa, no record has a tag",
    "03, 00000001 aa, unsupported version=3"
  })
  void rejectsMalformedBatch(String version, String record, String message) {
    ByteBuf batch =
        Bytes.setLengthAndChecksum(
            Bytes.parseHex("00000000 00000000 " + version + " 00 0001" + IDS_HEX + record));

    assertThatThrownBy(() -> readRecords(createEntry(EntryType.DATA, 1, batch)))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(message);
  }

  @Test
  void readsSelectionAtItsOffsets() {
    ByteBuf body =
        Bytes.parseHex(
            "00000002 0000000000000005 0000000000000008 00000001 aa 00000009 0000000000000006 0000000000000008 00000000");

    assertThat(readRecords(createEntry(EntryType.SELECTION, 10, body)))
        .containsExactly("102 5 aa", "109 6 ");
  }

  @ParameterizedTest
  @CsvSource({
    "0000000a 0000000000000005 0000000000000008 00000000, offset=110",
    "ffffffff 0000000000000005 0000000000000008 00000000, offset=99",
    "00000002 0000000000000005 0000000000000008 00000000 00000002 0000000000000005 0000000000000008 00000000, offset=102",
    "00000002 0000000000000005 0000000000000008 00000002 aa, length=2",
    "00000002 0000000000000005, 12 bytes remaining"
  })
  void rejectsMalformedSelection(String body, String message) {
    assertThatThrownBy(
            () -> readRecords(createEntry(EntryType.SELECTION, 10, Bytes.parseHex(body))))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(message);
  }
}
