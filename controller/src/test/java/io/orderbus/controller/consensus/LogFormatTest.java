package io.orderbus.controller.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.controller.consensus.LogFormat.ParsedLog;
import io.orderbus.controller.consensus.LogRecord.Entry;
import io.orderbus.controller.consensus.LogRecord.Snapshot;
import io.orderbus.controller.consensus.LogRecord.Truncation;
import io.orderbus.controller.consensus.LogRecord.Vote;
import io.orderbus.controller.state.Change.AddStream;
import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.controller.state.StateSnapshot;
import io.orderbus.protocol.message.Command.CreateStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  static final List<LogRecord> RECORDS =
      List.of(
          new Vote(1, "a"),
          new Entry(new LogId(1, 1), List.of(new AddStream(new CreateStream("orders", 7)))),
          new Entry(new LogId(1, 2), List.of(new AssignOwner(1, 1, "broker", 9))),
          new Entry(new LogId(1, 3), List.of()),
          new Vote(2, ""),
          new Truncation(3),
          new Entry(new LogId(2, 3), List.of()),
          new Snapshot(new LogId(1, 2), StateSnapshot.EMPTY));

  @Test
  void restoresStateFromRecordsAndPadding() throws IOException {
    ParsedLog log = LogFormat.parseFile(LogFormat.encodeFile(RECORDS).writeZero(100));
    assertThat(log.defect()).isEmpty();
    assertThat(log.state().toRecords())
        .containsExactly(RECORDS.get(4), RECORDS.get(7), RECORDS.get(6));
  }

  @Test
  void dropsEntriesThatConflictWithSnapshot() throws IOException {
    List<LogRecord> records = new ArrayList<>(RECORDS.subList(0, 4));
    records.add(new Snapshot(new LogId(2, 2), StateSnapshot.EMPTY));
    assertThat(LogFormat.parseFile(LogFormat.encodeFile(records)).state().getLastId())
        .isEqualTo(new LogId(2, 2));
  }

  @Test
  void keepsOnlyRecordsBeforeFlippedBit() throws IOException {
    ByteBuf file = LogFormat.encodeFile(RECORDS);
    LogState expected = new LogState();
    int recordCount = 0;
    for (int position = 0; position < file.readableBytes(); position++) {
      if (position == LogFormat.encodeFile(RECORDS.subList(0, recordCount + 1)).readableBytes()) {
        expected.applyRecord(RECORDS.get(recordCount++));
      }
      ParsedLog log =
          LogFormat.parseFile(file.copy().setByte(position, file.getByte(position) ^ 4));
      assertThat(log.defect()).isPresent();
      assertThat(log.state().toRecords()).isEqualTo(expected.toRecords());
    }
  }

  @Test
  void refusesGapBetweenIntactEntries() {
    ByteBuf file = LogFormat.encodeFile(List.of(RECORDS.get(1), RECORDS.get(3)));

    assertThatThrownBy(() -> LogFormat.parseFile(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("does not follow");
  }

  @Test
  void refusesIntactFrameOfUnknownType() {
    ByteBuf file = LogFormat.encodeFile(RECORDS);
    LogFormat.writeFrame(Unpooled.buffer().writeByte(255), file);

    assertThatThrownBy(() -> LogFormat.parseFile(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("unknown typeId=255");
  }

  @Test
  void refusesOtherFormatVersion() {
    ByteBuf file = Unpooled.buffer();
    LogFormat.writeFrame(Unpooled.copyInt(5), file);
    assertThatThrownBy(() -> LogFormat.parseFile(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("version=5");
  }

  /** Existing disks hold these bytes. A change needs a new format version. */
  @Test
  void keepsEncodingOfRecords() {
    assertThat(ByteBufUtil.hexDump(LogFormat.encodeRecords(RECORDS.subList(0, 3))))
        .isEqualTo(
            "0000000a47b468c101000000010000000161"
                + "00000024a9949abf020000000100000000000000010000000102000000066f7264657273"
                + "0000000000000007"
                + "0000002c79e3e4a902000000010000000000000002000000010300000001000000010000"
                + "000662726f6b65720000000000000009");
  }

  @Test
  void refusesAnUnreleasedOlderVersion() {
    ByteBuf file = Unpooled.buffer();
    LogFormat.writeFrame(Unpooled.copyInt(2), file);

    assertThatThrownBy(() -> LogFormat.parseFile(file))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("has format version=2");
  }
}
