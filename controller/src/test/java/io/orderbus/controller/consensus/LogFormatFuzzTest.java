package io.orderbus.controller.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.controller.consensus.LogFormat.ParsedLog;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and saved findings. With JAZZER_FUZZ=1, it fuzzes instead. */
class LogFormatFuzzTest {
  static Stream<byte[]> getSeeds() {
    return Stream.of(List.<LogRecord>of(), LogFormatTest.RECORDS)
        .map(records -> ByteBufUtil.getBytes(LogFormat.encodeFile(records)));
  }

  /** A controller rewrites the state that it has read, and must read that file without a defect. */
  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void restoresStateThatSurvivesRewrite(byte @NotNull [] input) throws IOException {
    for (ByteBuf file : List.of(Unpooled.wrappedBuffer(input), repairChecksums(input))) {
      List<LogRecord> records;
      try {
        records = LogFormat.parseFile(file).state().toRecords();
      } catch (IOException e) {
        assertThat(e.getMessage()).containsAnyOf("format version", "intact frame");
        continue;
      }
      ParsedLog rewritten = LogFormat.parseFile(LogFormat.encodeFile(records));
      assertThat(rewritten.defect()).isEmpty();
      assertThat(rewritten.state().toRecords()).isEqualTo(records);
    }
  }

  /** Returns the frames of {@code input} with valid checksums, which the fuzzer could not guess. */
  private static ByteBuf repairChecksums(byte[] input) {
    ByteBuf frames = Unpooled.wrappedBuffer(input);
    ByteBuf output = Unpooled.buffer();
    while (frames.readableBytes() >= LogFormat.FRAME_HEADER_BYTES) {
      int length = frames.readInt();
      frames.skipBytes(Integer.BYTES);
      LogFormat.writeFrame(frames.readSlice(Math.clamp(length, 0, frames.readableBytes())), output);
    }
    return output;
  }
}
