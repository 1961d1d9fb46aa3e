package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReaderPositionTest extends SimulatedClientTestBase {
  @Test
  void resumesAfterTheLastPolledRecord() {
    appendRecords(openProducer(), 0, 4);
    StreamReader first = openReader(ReaderOptions.fromOffset(0));
    assertThat(pollOffsets(first, 3)).containsExactly(0L, 1L, 2L);

    ReaderPosition saved = ReaderPosition.parse(first.getPosition() + "\r\n");

    assertThat(pollOffsets(openReader(ReaderOptions.fromPosition(saved)), 10)).containsExactly(3L);
  }

  @Test
  void refusesPositionOfAnotherClusterStreamOrGeneration() {
    ReaderPosition valid = openReader(ReaderOptions.fromOffset(0)).getPosition();
    long incarnation = valid.incarnation();

    verifyRefused(new ReaderPosition(incarnation + 1, valid.streamId(), 0, 0), "another cluster");
    verifyRefused(new ReaderPosition(incarnation, valid.streamId() + 1, 0, 0), "another stream");
    verifyRefused(new ReaderPosition(incarnation, valid.streamId(), 1, 0), "another generation");
  }

  /** Applications store this form, so it must never change. */
  @Test
  void keepsItsTextForm() {
    var position = new ReaderPosition(0x1f3a9c0e5b7d2468L, 7, 2, 1500);

    assertThat(position).hasToString("1500:7:2:1f3a9c0e5b7d2468");
    assertThat(ReaderPosition.parse("1500:7:2:1f3a9c0e5b7d2468")).isEqualTo(position);
  }

  @Test
  void keepsAStartTimeInItsTextForm() {
    var position = new ReaderPosition(0x1f3a9c0e5b7d2468L, 7, 2, 1500, 1799400600000000L);

    assertThat(position).hasToString("1500@1799400600000000:7:2:1f3a9c0e5b7d2468");
    assertThat(ReaderPosition.parse(position.toString())).isEqualTo(position);
  }

  @Test
  void rejectsEveryTruncatedText() {
    String text = "1500:7:2:1f3a9c0e5b7d2468";
    for (int length = 0; length < text.length(); length++) {
      String prefix = text.substring(0, length);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ReaderPosition.parse(prefix))
          .withMessageContaining("OFFSET:STREAM_ID:GENERATION:INCARNATION");
    }
  }

  private void verifyRefused(ReaderPosition position, String expectedCause) {
    OrderbusException failure =
        awaitFailure(
            client.openReaderAsync(ScriptedStream.NAME, ReaderOptions.fromPosition(position)));
    assertThat(failure.getCode()).isEqualTo(OrderbusException.Code.DATA_LOST);
    assertThat(failure).hasMessageContaining(expectedCause);
  }

  private StreamReader openReader(ReaderOptions options) {
    return await(client.openReaderAsync(ScriptedStream.NAME, options));
  }

  private List<Long> pollOffsets(StreamReader reader, int maxRecordCount) {
    runForMillis(10);
    List<Long> offsets = new ArrayList<>();
    reader.pollRecords((offset, timestampMicros, payload) -> offsets.add(offset), maxRecordCount);
    return offsets;
  }
}
