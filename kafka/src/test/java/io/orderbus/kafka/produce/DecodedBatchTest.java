package io.orderbus.kafka.produce;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.kafka.request.RequestException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DecodedBatchTest {
  private static final byte[] VALUE = {1, 2, 3};

  @ParameterizedTest
  @EnumSource(CompressionType.class)
  void decodesEachCompression(CompressionType type) {
    MemoryRecords input =
        MemoryRecords.withIdempotentRecords(
            Compression.of(type).build(),
            9,
            (short) 2,
            5,
            new SimpleRecord(VALUE),
            createRecord("orderbus-tag", "-7"));

    DecodedBatch batch = DecodedBatch.decodeRecords(input);

    assertThat(batch)
        .extracting("producerId", "producerEpoch", "baseSequence")
        .containsExactly(9L, (short) 2, 5);
    assertThat(copyBytes(batch.records()))
        .isEqualTo(
            copyBytes(new RecordBatch().addRecord(VALUE).addRecord(-7, ByteBuffer.wrap(VALUE))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "07", "+7", "seven", "", "9223372036854775808"})
  void refusesTagThatWouldNotReadBack(String tag) {
    assertRefusal(Errors.INVALID_RECORD, "nonzero 64-bit", createRecord("orderbus-tag", tag));
  }

  @Test
  void refusesWhatAStreamCannotStore() {
    assertRefusal(Errors.INVALID_RECORD, "no headers", createRecord("trace", "1"));
    assertRefusal(Errors.INVALID_RECORD, "no keys", new SimpleRecord(new byte[0], VALUE));
    assertRefusal(Errors.INVALID_RECORD, "null values", new SimpleRecord(0, (byte[]) null, null));
  }

  @Test
  void refusesBatchThatExpandsPastTheLimits() {
    var large = new SimpleRecord(new byte[Producer.MAX_RECORD_BYTES]);
    assertRefusal(Errors.MESSAGE_TOO_LARGE, "exceeds the limit", large, large);
    assertRefusal(
        Errors.MESSAGE_TOO_LARGE,
        "exceeds the limit",
        new SimpleRecord(new byte[Producer.MAX_RECORD_BYTES + 1]));
    assertRefusal(Errors.INVALID_RECORD, "exceeds", new SimpleRecord(new byte[64 << 20]));
  }

  @Test
  void refusesCorruptAndMissingBatch() {
    MemoryRecords input = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(VALUE));
    input.buffer().put(input.sizeInBytes() - 2, (byte) 9);
    assertThatThrownBy(() -> DecodedBatch.decodeRecords(input))
        .isInstanceOf(RequestException.class)
        .hasMessageContaining("crc");
    assertThatThrownBy(() -> DecodedBatch.decodeRecords(null))
        .hasMessageContaining("exactly one batch");
  }

  private static SimpleRecord createRecord(String headerKey, String headerValue) {
    return new SimpleRecord(
        0,
        null,
        VALUE,
        new Header[] {new RecordHeader(headerKey, headerValue.getBytes(StandardCharsets.UTF_8))});
  }

  private static ByteBuffer copyBytes(RecordBatch batch) {
    ByteBuffer bytes = ByteBuffer.allocate(batch.getByteCount());
    batch.copyRecordsTo(bytes, 0);
    return bytes;
  }

  private static void assertRefusal(Errors expected, String message, SimpleRecord... records) {
    MemoryRecords input = MemoryRecords.withRecords(Compression.zstd().build(), records);
    assertThatThrownBy(() -> DecodedBatch.decodeRecords(input))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.getError()).isEqualTo(expected));
  }
}
