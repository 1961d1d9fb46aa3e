package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryTest {
  static final String ENTRY_HEX =
      """
      0000002b 7c8691e3 01 00 0000 00000002 0000000000000005 0000000000000064 00000000000003e8
      abcdef
      """;

  @Test
  void writesPinnedLayout() {
    Entry entry =
        Entry.create(
            UnpooledByteBufAllocator.DEFAULT,
            EntryType.DATA,
            5,
            100,
            2,
            1_000,
            Bytes.parseHex("abcdef"));

    assertThat(entry.bytes()).isEqualTo(Bytes.parseHex(ENTRY_HEX));
    entry.bytes().release();
  }

  @Test
  void readsConcatenatedEntries() {
    ByteBuf input = Bytes.parseHex(ENTRY_HEX + ENTRY_HEX);

    Entry first = Entry.read(input).verify();
    Entry second = Entry.read(input).verify();

    assertThat(input.isReadable()).isFalse();
    assertThat(first).isEqualTo(second);
    assertThat(second.getType()).isEqualTo(EntryType.DATA);
    assertThat(second.getTimestampMicros()).isEqualTo(1_000);
    assertThat(second.getNextPosition()).isEqualTo(new LogPosition(6, 102));
    assertThat(second.getBody()).isEqualTo(Bytes.parseHex("abcdef"));
  }

  @Test
  void copyOutlivesViewAtNonzeroReaderIndex() {
    ByteBuf input = Bytes.parseHex("ffff" + ENTRY_HEX).skipBytes(2);

    Entry copy = new Entry(input).verify().copy(UnpooledByteBufAllocator.DEFAULT);
    input.setZero(0, input.capacity());

    assertThat(copy.bytes()).isEqualTo(Bytes.parseHex(ENTRY_HEX));
    copy.bytes().release();
  }

  @Test
  void rejectsEveryBitFlipAndTruncation() {
    int length = Bytes.parseHex(ENTRY_HEX).readableBytes();
    for (int bit = 0; bit < length * Byte.SIZE; bit++) {
      ByteBuf bytes = Bytes.parseHex(ENTRY_HEX);
      assertRejected(bytes.setByte(bit / 8, bytes.getByte(bit / 8) ^ (1 << (bit % 8))), "entry");
    }
    for (int prefixLength = 0; prefixLength < length; prefixLength++) {
      assertRejected(Bytes.parseHex(ENTRY_HEX).writerIndex(prefixLength), "length");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "8, 2, version=2",
    "9, 200, type=200",
    "11, 1, reserved=1",
    "12, 255, recordCount=-16777214"
  })
  void rejectsInvalidFieldUnderValidChecksum(int index, int value, String expectedCause) {
    assertRejected(
        Bytes.setLengthAndChecksum(Bytes.parseHex(ENTRY_HEX).setByte(index, value)), expectedCause);
  }

  @Test
  void locatesPositionByIndexOrOffset() {
    Entry entry = new Entry(Bytes.parseHex(ENTRY_HEX));

    assertThat(LogPosition.atOffset(101).isWithin(entry)).isTrue();
    assertThat(LogPosition.atOffset(102).isWithin(entry)).isFalse();
    assertThat(new LogPosition(5, 100).isWithin(entry)).isTrue();
    assertThat(entry.getNextPosition().isWithin(entry)).isFalse();
  }

  private static void assertRejected(ByteBuf bytes, String expectedCause) {
    assertThatThrownBy(() -> new Entry(bytes).verify())
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedCause);
    assertThatThrownBy(() -> Entry.read(bytes).verify())
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining(expectedCause);
  }
}
