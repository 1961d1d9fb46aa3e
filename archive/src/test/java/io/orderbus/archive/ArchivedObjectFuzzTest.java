package io.orderbus.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and saved findings. With JAZZER_FUZZ=1, it fuzzes instead. */
class ArchivedObjectFuzzTest {
  private static final ObjectKey KEY = SampleLog.getKey(7, 2, 6);
  private static final int HEADER_BYTES = 16 + KEY.toString().length();

  static Stream<byte[]> getSeeds() {
    return Stream.of(
        new SampleLog(10).createObject(7, 2, 6),
        KEY.toString().getBytes(StandardCharsets.US_ASCII));
  }

  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "30s")
  void rejectsInputOrServesTheRangeOfTheKey(byte @NotNull [] input) {
    String text = new String(input, StandardCharsets.US_ASCII);
    ObjectKey.parse(text).ifPresent(key -> assertThat(key).hasToString(text));

    for (byte[] content : List.of(input, repairChecksums(input))) {
      ArchivedObject object;
      try {
        object = ArchivedObject.decode(KEY, Unpooled.wrappedBuffer(content));
      } catch (MalformedDataException _) {
        continue;
      }
      for (long index = KEY.start().index(); index < KEY.end().index(); index++) {
        Entry entry = new Entry(object.findRange(SampleLog.getPosition(index), 1).entries());
        assertThat(entry.verify().getIndex()).isEqualTo(index);
      }
    }
  }

  /** Returns {@code input} with valid checksums, which the fuzzer could not guess. */
  private static byte[] repairChecksums(byte[] input) {
    ByteBuffer content = ByteBuffer.wrap(input.clone());
    if (input.length >= HEADER_BYTES) {
      content.putInt(HEADER_BYTES - 8, input.length - HEADER_BYTES);
      content.putInt(HEADER_BYTES - 4, computeChecksum(content.slice(0, HEADER_BYTES - 4)));
    }
    for (int start = HEADER_BYTES; input.length - start >= Entry.HEADER_BYTES; ) {
      int length = Math.clamp(content.getInt(start), Entry.HEADER_BYTES, input.length - start);
      content.putInt(start + 4, computeChecksum(content.slice(start + 8, length - 8)));
      start += length;
    }
    return content.array();
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
