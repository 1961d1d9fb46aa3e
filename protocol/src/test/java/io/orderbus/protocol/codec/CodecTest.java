package io.orderbus.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

public class CodecTest {
  public enum Side {
    BUY,
    SELL
  }

  public sealed interface Instruction {}

  @TypeId(200)
  public record Order(
      boolean active,
      int quantity,
      long price,
      Side side,
      String symbol,
      ByteBuf note,
      List<Integer> lots)
      implements Instruction {}

  public sealed interface Ambiguous {}

  @TypeId(1)
  public record First() implements Ambiguous {}

  @TypeId(1)
  public record Second() implements Ambiguous {}

  public record Unsupported(double price) {}

  private static final Codec<Instruction> CODEC = Codec.of(Instruction.class);
  private static final String ORDER_HEX =
      "c8 01 00000002 fffffffffffffffd 01 00000003 e282ac 00000002 abcd 00000001 00000007";

  @Test
  void encodesEachFieldKindAsDocumented() {
    ByteBuf note = Bytes.parseHex("00 abcd").skipBytes(1);
    Order order = new Order(true, 2, -3, Side.SELL, "\u20ac", note, List.of(7));
    ByteBuf expected = Bytes.parseHex(ORDER_HEX);
    ByteBuf output = Bytes.createBuffer();

    CODEC.encode(order, output);

    assertThat(output).isEqualTo(expected);
    assertThat(note.readerIndex()).isEqualTo(1);
    assertThat(CODEC.decode(expected)).isEqualTo(order);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0  | 01       | unknown typeId=1
          1  | 02       | boolean value=2 is not 0 or 1
          14 | 02       | unknown Side ordinal=2
          15 | ffffffff | length=-1 is outside the 17 remaining bytes
          19 | ff       | string of 3 bytes is not valid UTF-8
          28 | 7fffffff | length=2147483647 is outside the 4 remaining bytes
          28 | 00000000 | 4 trailing bytes
          28 | 00000002 | the input of 36 bytes is truncated
          """)
  void namesCauseOfCorruptField(int index, String hex, String expectedCause) {
    ByteBuf input = Bytes.parseHex(ORDER_HEX).setBytes(index, Bytes.parseHex(hex));

    assertThatThrownBy(() -> CODEC.decode(input))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("malformed Instruction: " + expectedCause);
  }

  @Test
  void rejectsInvalidSchema() {
    assertThatThrownBy(() -> Codec.of(Ambiguous.class)).hasMessageContaining("duplicate typeId=1");
    assertThatThrownBy(() -> Codec.of(Unsupported.class))
        .hasMessage("type has no encoding: double");
  }
}
