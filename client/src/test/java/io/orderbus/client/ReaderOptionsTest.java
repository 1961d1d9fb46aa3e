package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderOptionsTest extends SimulatedClientTestBase {
  @Test
  void filtersAnEntryThatTheBrokerSentUnchanged() {
    Producer producer = openProducer();
    producer.tryAppendRecord(7, toBuffer("a"), 0);
    producer.tryAppendBatch(
        new RecordBatch().addRecord(-1, toBuffer("b")).addRecord(8, toBuffer("c")), 1);
    producer.tryAppendRecord(toBuffer("d"), 2);
    StreamReader reader =
        await(
            client.openReaderAsync(
                ScriptedStream.NAME, ReaderOptions.fromOffset(0).withTags(8, 7)));
    runForMillis(10);
    List<String> records = new ArrayList<>();

    reader.pollRecords(
        (offset, timestampMicros, payload) ->
            records.add(offset + " " + reader.getCurrentTag() + " " + (char) payload.get()),
        10);

    assertThat(records).containsExactly("0 7 a", "2 8 c");
    assertThat(reader.getNextOffset()).isEqualTo(4);
  }

  @Test
  void endsABatchAtItsLastSelectedRecordInAnEntryThatTheBrokerSentUnchanged() {
    var batch = new RecordBatch();
    for (long tag : new long[] {7, 8, 7, 7, 8, 8}) {
      batch.addRecord(tag, toBuffer("a"));
    }
    openProducer().tryAppendBatch(batch, 0);
    ReaderOptions options = ReaderOptions.fromOffset(0).withTags(7).withRecordMetadata();
    StreamReader reader = await(client.openReaderAsync(ScriptedStream.NAME, options));
    runForMillis(10);
    List<String> records = new ArrayList<>();

    reader.pollRecords(
        (offset, timestampMicros, payload) ->
            records.add(reader.getCurrentSequence() + " " + reader.isCurrentBatchEnd()),
        10);

    assertThat(records).containsExactly("1 false", "3 false", "4 true");
  }

  @Test
  void rejectsSettingsOutsideTheirLimits() {
    assertThatThrownBy(() -> ReaderOptions.fromOffset(-1)).hasMessageContaining("fromOffset=-1");
    assertThatThrownBy(() -> ReaderOptions.fromEnd().withTags())
        .hasMessageContaining("1 to 1024 tags");
    assertThatThrownBy(() -> ReaderOptions.fromEnd().withTags(new long[1025]))
        .hasMessageContaining("not 1025");
    assertThatThrownBy(() -> ProducerOptions.DEFAULT.withSessionTimeout(Duration.ofMillis(999)))
        .hasMessageContaining("from 1 s to 1 day");
  }
}
