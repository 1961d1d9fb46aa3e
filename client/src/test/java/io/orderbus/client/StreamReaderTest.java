package io.orderbus.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.message.SuspendReason;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StreamReaderTest extends SimulatedClientTestBase {
  private final List<String> records = new ArrayList<>();
  private final RecordHandler handler =
      (offset, timestampMicros, payload) -> records.add(offset + "=" + UTF_8.decode(payload));

  @Test
  void readsFromTheMiddleOfAnEntryUpToTheRecordLimit() {
    appendRecords(openProducer(), 0, 5);
    StreamReader reader = openReader(2);

    assertThat(reader.pollRecords(handler, 2)).isEqualTo(2);
    assertThat(reader.getNextOffset()).isEqualTo(4);
    assertThat(reader.pollRecords(handler, 2)).isEqualTo(1);
    assertThat(reader.pollRecords(handler, 2)).isZero();
    assertThat(records).containsExactly("2=2", "3=3", "4=4");
  }

  @Test
  void failsOnlyWhenEveryBrokerDeniesTheRight() {
    Producer producer = openProducer();
    StreamReader reader = openReader(0);
    brokers.get(0).suspend(SuspendReason.PERMISSION_DENIED);
    runForMillis(5000);
    appendRecords(producer, 0, 1);
    runForMillis(50);
    assertThat(reader.pollRecords(handler, 2)).isOne();
    assertThat(reader.getState()).isEqualTo(StreamReader.State.CAUGHT_UP);

    suspendBrokers(SuspendReason.PERMISSION_DENIED);
    runForMillis(300);

    assertThatThrownBy(() -> reader.pollRecords(handler, 2))
        .hasMessageContaining("no right to read");
  }

  @Test
  void waitsBeyondTheEndOfTheStream() {
    StreamReader reader = openReader(3);
    Producer producer = openProducer();
    appendRecords(producer, 0, 2);
    runForMillis(5);
    appendRecords(producer, 2, 4);
    runForMillis(5);

    reader.pollRecords(
        (offset, timestampMicros, payload) ->
            records.add(offset + " " + timestampMicros + " " + payload.isReadOnly()),
        10);
    assertThat(records).containsExactly("3 1002 true");
  }

  @Test
  void redeliversRecordWhoseHandlerThrew() {
    appendRecords(openProducer(), 0, 2);
    StreamReader reader = openReader(0);
    RecordHandler throwing =
        (offset, timestampMicros, payload) -> {
          throw new IllegalStateException("application error at " + payload.get());
        };

    assertThatThrownBy(() -> reader.pollRecords(throwing, 10)).hasMessageContaining("application");
    reader.pollRecords(handler, 10);
    assertThat(records).containsExactly("0=0", "1=1");
  }

  @Test
  void limitsPrefetchOfStuckReaderWithoutDelayingOthers() {
    StreamReader stuck = openReader(0);
    Producer producer = openProducer();
    for (int index = 0; index < 200; index++) {
      producer.tryAppendRecord(ByteBuffer.allocate(100_000), index);
      runForMillis(2);
    }
    runForMillis(10);
    assertThat(listener.results).isEqualTo(formatCommits(200));
    assertThat(brokers.get(0).deliveredBytes).isBetween(2L << 20, (2L << 20) + 100_100);

    for (StreamReader reader : List.of(openReader(0), stuck)) {
      for (int pollCount = 0; pollCount < 20; pollCount++) {
        reader.pollRecords((offset, timestampMicros, payload) -> {}, 1000);
        runForMillis(10);
      }
      assertThat(reader.getNextOffset()).isEqualTo(200);
    }
  }

  @Test
  void readsEachRecordOnceWhileItMovesAndReturns() {
    StreamReader reader = openReader(0);
    Producer producer = openProducer();
    brokers.get(0).suspend(SuspendReason.UNAVAILABLE);
    appendRecords(producer, 0, 2);
    runForMillis(150);
    assertThat(reader.pollRecords(handler, 10)).isEqualTo(2);

    resumeBrokers();
    appendRecords(producer, 2, 3);
    runForMillis(20);
    reader.pollRecords(handler, 10);
    assertThat(records).containsExactly("0=0", "1=1", "2=2");
    assertThat(getSessionCounts()).containsExactly(2, 0, 0);
  }

  @Test
  void readsFromAnotherBrokerAfterChecksumMismatch() {
    brokers.get(0).entryFilter = entry -> new Entry(flipLastBit(entry.bytes()));
    appendRecords(openProducer(), 0, 2);

    openReader(0).pollRecords(handler, 10);
    assertThat(records).containsExactly("0=0", "1=1");
  }

  @Test
  void failsWhenEveryBrokerSendsCorruptBatch() {
    for (ScriptedBroker broker : brokers) {
      broker.entryFilter =
          entry -> ScriptedStream.createEntry(1, 0, 2, flipLastBit(entry.getBody()));
    }
    appendRecords(openProducer(), 0, 2);
    StreamReader reader = openReader(0);

    assertThatThrownBy(() -> reader.pollRecords(handler, 10))
        .hasMessageContaining("at offset=0: invalid batch: checksum mismatch");
  }

  @Test
  void failsAtGapAfterTheRecordsBeforeIt() {
    Producer producer = openProducer();
    for (int index = 0; index < 3; index++) {
      appendRecords(producer, index, index + 1);
      runForMillis(5);
    }
    stream.entries.remove(1);
    StreamReader reader = openReader(0);

    assertThat(reader.pollRecords(handler, 10)).isEqualTo(1);
    assertThatThrownBy(() -> reader.pollRecords(handler, 10))
        .isInstanceOfSatisfying(
            OrderbusException.class,
            error -> assertThat(error.getCode()).isEqualTo(Code.CORRUPT_DATA));
  }

  @Test
  void keepsPayloadValidWhenClosedDuringCallback() {
    appendRecords(openProducer(), 0, 2);
    StreamReader reader = openReader(0);
    reader.pollRecords(
        (offset, timestampMicros, payload) -> {
          reader.close();
          handler.handleRecord(offset, timestampMicros, payload);
        },
        10);
    runForMillis(5);

    assertThat(records).containsExactly("0=0");
    assertThat(getSessionCounts()).containsExactly(1, 0, 0);
    assertThatThrownBy(() -> reader.pollRecords(handler, 1)).hasMessage("the reader is closed");
  }

  private StreamReader openReader(long fromOffset) {
    StreamReader reader = await(client.openReaderAsync(ScriptedStream.NAME, fromOffset));
    runForMillis(50);
    return reader;
  }

  private static ByteBuf flipLastBit(ByteBuf source) {
    byte[] bytes = ByteBufUtil.getBytes(source);
    bytes[bytes.length - 1] ^= 1;
    return Unpooled.wrappedBuffer(bytes);
  }
}
