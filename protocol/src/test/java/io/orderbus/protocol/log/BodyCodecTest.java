package io.orderbus.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.Bytes;
import io.orderbus.protocol.MalformedDataException;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyCodecTest {
  /** A row up to its last field of version 1, with {@code %s} for the field "open". */
  private static final String ROW_HEX =
      "00000001 67 0000000000000002 %s 01 0000000000000003 00000001"
          + " 0000000000000004 0000000000000005 0000000000000006 0000000000000007 0000000000000008";

  private static ProducerState createRow(boolean open, int timeoutMillis, CloseReason reason) {
    return new ProducerState(
        "g", 2, open, true, 3, List.of(new EpochSummary(4, 5, 6, 7, 8)), timeoutMillis, reason);
  }

  @Test
  void writesPinnedLayout() {
    ProducerState row = createRow(false, 2000, CloseReason.SESSION_TIMEOUT);
    String hex = "fffffffe " + ROW_HEX.formatted("00") + " 000007d0 03";

    assertThat(ProducerState.CODEC.encode(row)).isEqualTo(Bytes.parseHex(hex));
    assertThat(ProducerState.CODEC.decode(Bytes.parseHex(hex))).isEqualTo(row);
  }

  @Test
  void readsCheckpointVersion2() {
    assertThat(
            Checkpoint.CODEC.decode(
                Bytes.parseHex("fffffffe 00000001 " + ROW_HEX.formatted("01") + " 00000000 00")))
        .isEqualTo(
            new Checkpoint(List.of(createRow(true, 0, CloseReason.NONE)))
                .withLastEvent(LogPosition.atIndex(LogPosition.UNKNOWN_INDEX)));
  }

  @Test
  void boundsTheLastEventOfACheckpointThatLacksIt() {
    long openOffset = createRow(true, 0, CloseReason.NONE).getNewestEpoch().openOffset();

    assertThat(decodeLastEvent(/* openHex= */ "01")).isEqualTo(new LogPosition(900, openOffset));
    assertThat(decodeLastEvent(/* openHex= */ "00")).isEqualTo(new LogPosition(900, 800));
  }

  @Test
  void boundsTheTimestampsOfACheckpointThatLacksThem() {
    ByteBuf bytes =
        Unpooled.buffer()
            .writeZero(Entry.HEADER_BYTES)
            .writeBytes(Bytes.parseHex("fffffffe 00000000"));

    assertThat(Checkpoint.decodeEntry(Entry.fillHeader(bytes, EntryType.CHECKPOINT, 9, 8, 0, 77)))
        .returns(77L, Checkpoint::lastRecordMicros)
        .returns(77L, Checkpoint::lastEventMicros);
  }

  private static LogPosition decodeLastEvent(String openHex) {
    ByteBuf body =
        Bytes.parseHex("fffffffe 00000001 " + ROW_HEX.formatted(openHex) + " 00000000 00");
    ByteBuf bytes = Unpooled.buffer().writeZero(Entry.HEADER_BYTES).writeBytes(body);
    return Checkpoint.decodeEntry(Entry.fillHeader(bytes, EntryType.CHECKPOINT, 900, 800, 0, 0))
        .lastEvent();
  }

  @Test
  void writesPinnedNameFilter() {
    assertThat(NameFilter.of(List.of("gateway")).bits())
        .isEqualTo(Bytes.parseHex("2294981000000000"));
  }

  @Test
  void rejectsVersion1() {
    assertThatThrownBy(() -> ProducerState.CODEC.decode(Bytes.parseHex(ROW_HEX.formatted("00"))))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("has format version=1");
  }

  @Test
  void rejectsUnknownVersionAndTruncation() {
    assertThatThrownBy(() -> Checkpoint.CODEC.decode(Bytes.parseHex("fffffffb 00000000")))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("version=5");
    assertThatThrownBy(() -> Checkpoint.CODEC.decode(Bytes.parseHex("ffff")))
        .isInstanceOf(MalformedDataException.class);
  }
}
