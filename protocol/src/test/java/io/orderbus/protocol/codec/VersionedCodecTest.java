package io.orderbus.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;

public class VersionedCodecTest {
  public enum Side {
    BUY,
    SELL,
    @Since(value = 4, fallback = "SELL")
    SHORT_SELL,
    @Since(4)
    CROSS
  }

  public record Range(int start, int end) {
    public static final Range EMPTY = new Range(0, 0);
  }

  @Omittable
  public sealed interface Option {
    @TypeId(1)
    record Hidden() implements Option {}

    @Since(4)
    @TypeId(2)
    record Pegged() implements Option {}
  }

  public sealed interface Instruction {
    @TypeId(1)
    record Order(
        @Since(value = 4, fallback = "-1") long limit,
        Side side,
        List<Option> options,
        @Since(5) String account)
        implements Instruction {}

    @TypeId(2)
    record Cancel(@Since(value = 4, fallback = "EMPTY") Range range) implements Instruction {}

    @Since(4)
    @TypeId(3)
    record Halt() implements Instruction {}
  }

  public enum Reordered {
    @Since(4)
    NEW,
    OLD
  }

  private static final Codec<Instruction> VERSION_3 = Codec.of(Instruction.class).forVersion(3);
  private static final StoredCodec<Instruction> STORED = new StoredCodec<>(Instruction.class, 2);

  @Test
  void encodesOnlyWhatTheVersionHas() {
    Instruction order =
        new Instruction.Order(
            7, Side.SHORT_SELL, List.of(new Option.Pegged(), new Option.Hidden()), "a");

    assertThat(VERSION_3.encode(order)).isEqualTo(Bytes.parseHex("01 01 00000001 01"));
    assertThat(VERSION_3.forVersion(4).encode(order))
        .isEqualTo(Bytes.parseHex("01 0000000000000007 02 00000002 02 01"));
    assertThat(VERSION_3.forVersion(5).encode(order))
        .isEqualTo(Bytes.parseHex("01 0000000000000007 02 00000002 02 01 00000001 61"));
  }

  @Test
  void suppliesFallbacksForAbsentComponents() {
    assertThat(VERSION_3.decode(Bytes.parseHex("01 00 00000000")))
        .isEqualTo(new Instruction.Order(-1, Side.BUY, List.of(), ""));
    assertThat(VERSION_3.decode(Bytes.parseHex("02")))
        .isEqualTo(new Instruction.Cancel(Range.EMPTY));
  }

  @Test
  void refusesToEncodeALaterVariantOrAConstantWithoutFallback() {
    assertThatThrownBy(() -> VERSION_3.encode(new Instruction.Halt()))
        .isInstanceOf(UnsupportedValueException.class)
        .hasMessage("Halt does not exist in schema version=3");
    assertThatThrownBy(() -> VERSION_3.encode(new Instruction.Order(-1, Side.CROSS, List.of(), "")))
        .hasMessage("Side.CROSS does not exist in schema version=3");
  }

  @Test
  void refusesToDecodeALaterVariantOrConstant() {
    for (String hex : List.of("03", "01 02 00000000", "01 00 00000001 02")) {
      assertThatThrownBy(() -> VERSION_3.decode(Bytes.parseHex(hex)))
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void refusesANewConstantBeforeAnOldOne() {
    assertThatThrownBy(() -> Codec.of(Reordered.class).forVersion(3))
        .hasMessageContaining("a new constant precedes an older one");
  }

  @Test
  void storesEachValueInTheOldestVersionThatLosesNothing() {
    verifyStoredFormat(new Instruction.Order(-1, Side.SELL, List.of(new Option.Hidden()), ""), 2);
    verifyStoredFormat(new Instruction.Order(7, Side.SELL, List.of(), ""), 402);
    verifyStoredFormat(new Instruction.Order(-1, Side.SHORT_SELL, List.of(), ""), 402);
    verifyStoredFormat(new Instruction.Order(-1, Side.SELL, List.of(new Option.Pegged()), ""), 402);
    verifyStoredFormat(new Instruction.Halt(), 402);
    verifyStoredFormat(new Instruction.Order(7, Side.SELL, List.of(), "a"), 502);
    assertThat(STORED.supportsFormat(602)).isFalse();
  }

  private static void verifyStoredFormat(Instruction value, int expectedFormatVersion) {
    ByteBuf bytes = Unpooled.buffer().writeByte(0);

    assertThat(STORED.encode(value, bytes)).isEqualTo(expectedFormatVersion);
    assertThat(STORED.decode(bytes.skipBytes(1), expectedFormatVersion)).isEqualTo(value);
  }
}
