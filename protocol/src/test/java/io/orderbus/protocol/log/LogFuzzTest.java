package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and saved findings. With JAZZER_FUZZ=1, one selected test fuzzes instead. */
class LogFuzzTest {
  static Stream<byte[]> getSeeds() {
    return Stream.of(BatchTest.BATCH_HEX, TaggedRecordTest.BATCH_HEX, EntryTest.ENTRY_HEX)
        .flatMap(hex -> Stream.of(hex, hex + hex))
        .map(hex -> ByteBufUtil.getBytes(Bytes.parseHex(hex)));
  }

  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void rejectsOrReproducesBatches(byte @NotNull [] input) {
    for (ByteBuf batches : createVariants(input)) {
      ByteBuf rewritten = Bytes.createBuffer();
      BatchReader reader = new BatchReader().reset(batches);
      try {
        while (reader.nextBatch()) {
          reader.verifyBatch();
          rewriteBatch(reader, batches, rewritten);
        }
      } catch (MalformedDataException e) {
        continue;
      }
      assertThat(rewritten).isEqualTo(batches);
    }
  }

  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void rejectsOrReproducesEntry(byte @NotNull [] input) {
    for (ByteBuf bytes : createVariants(input)) {
      Entry entry;
      try {
        entry = Entry.read(bytes).verify();
      } catch (MalformedDataException e) {
        continue;
      }
      Entry rewritten =
          Entry.create(
              UnpooledByteBufAllocator.DEFAULT,
              entry.getType(),
              entry.getIndex(),
              entry.getBaseOffset(),
              entry.getRecordCount(),
              entry.getTimestampMicros(),
              entry.getBody());
      assertThat(rewritten).isEqualTo(entry);
      assertThat(entry.getRecordCount()).isNotNegative();
      rewritten.bytes().release();
    }
  }

  /** Returns the input, and a copy with a valid checksum, which the fuzzer could not guess. */
  private static List<ByteBuf> createVariants(byte[] input) {
    ByteBuf original = Unpooled.wrappedBuffer(input);
    return input.length < 8
        ? List.of(original)
        : List.of(original, Bytes.setLengthAndChecksum(Unpooled.wrappedBuffer(input.clone())));
  }

  private static void rewriteBatch(BatchReader reader, ByteBuf batches, ByteBuf output) {
    BatchWriter writer = new BatchWriter();
    writer.begin(output, reader.getStreamId(), reader.getProducerEpoch(), reader.getBaseSequence());
    while (reader.nextRecord()) {
      int index = reader.getRecordIndex();
      writer.addEncodedRecords(
          batches.nioBuffer(0, batches.writerIndex()).slice(),
          index - BatchFormat.getRecordBytes(reader.getRecordTag(), 0),
          index + reader.getRecordLength());
    }
    if (reader.hasCursor()) {
      writer.finish(reader.getCursor());
    } else {
      writer.finish();
    }
  }
}
