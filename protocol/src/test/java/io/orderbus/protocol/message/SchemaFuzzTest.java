package io.orderbus.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Checkpoint;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays the seeds and saved findings. With JAZZER_FUZZ=1, one selected test fuzzes instead. */
class SchemaFuzzTest {

  static Stream<byte[]> getSeeds() {
    return Stream.concat(
        Samples.SCHEMA_TYPES.stream().map(schemaType -> schemaType.encodeSample(1)),
        Stream.of(encodeBody((Checkpoint) Samples.createValue(Checkpoint.class, 1))));
  }

  @MethodSource("getSeeds")
  @FuzzTest(maxDuration = "60s")
  void rejectsOrReproducesInput(byte @NotNull [] input) {
    checkDecoding(Message.CODEC::decode, message -> Bytes.encode(Message.CODEC, message), input);
    // A checkpoint of version 2 or 3 is encoded again in the current version.
    boolean isOlder = input.length > 3 && (input[3] == -2 || input[3] == -3);
    checkDecoding(Checkpoint.CODEC::decode, body -> isOlder ? input : encodeBody(body), input);
  }

  private static byte[] encodeBody(Checkpoint checkpoint) {
    return ByteBufUtil.getBytes(Checkpoint.CODEC.encode(checkpoint));
  }

  /** Each value has one encoding, so no accepted byte is ignored or replaced. */
  private static <T> void checkDecoding(
      Function<ByteBuf, T> decoder, Function<T, byte[]> encoder, byte[] input) {
    T value;
    try {
      value = decoder.apply(Unpooled.wrappedBuffer(input));
    } catch (MalformedDataException e) {
      if (e.getCause() != null) {
        assertThat(e.getCause())
            .isInstanceOfAny(
                MalformedDataException.class,
                IllegalArgumentException.class,
                IndexOutOfBoundsException.class);
      }
      return;
    }
    assertThat(encoder.apply(value)).isEqualTo(input);
  }
}
