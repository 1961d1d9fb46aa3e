package io.orderbus.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.Producer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFormatTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 100})
  void readsLengthPrefixedRecordsWhateverTheSizeOfAReadIs(int readBytes) throws IOException {
    assertThat(readRecords(RecordFormat.LENGTH16, "", readBytes)).isEmpty();
    assertThat(readRecords(RecordFormat.LENGTH16, "\0\3\r\n\0\0\0", readBytes))
        .containsExactly("0:\r\n\0", "0:");
    assertThat(readRecords(RecordFormat.LENGTH32, "\0\0\0\0\0\0\0\1\377", readBytes))
        .containsExactly("0:", "0:\377");
  }

  @Test
  void readsTheLargestRecordOfEachFormat() throws IOException {
    String payload = "\377".repeat(Producer.MAX_RECORD_BYTES);

    assertThat(readRecords(RecordFormat.LENGTH16, "\377".repeat(2 + 65_535), 4096))
        .containsExactly("0:" + "\377".repeat(65_535));
    assertThat(readRecords(RecordFormat.LENGTH32, ("\0\20\0\0" + payload).repeat(2), 65_536))
        .containsExactly("0:" + payload, "0:" + payload);
    assertThat(readRecords(RecordFormat.JSON, formatJson(payload), 65_536))
        .containsExactly("0:" + payload);
    assertThatThrownBy(() -> readRecords(RecordFormat.JSON, formatJson(payload + "x"), 65_536))
        .hasMessageStartingWith("line 1: a payload of 1048577 bytes exceeds");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LENGTH16 | 00016100     | record 2 at byte offset 3 is truncated: the input ends after 1 of the 2 bytes of its length
          LENGTH16 | 000161000362 | record 2 at byte offset 3 is truncated: the input ends after 1 of the 3 bytes of its payload
          LENGTH32 | ffffffff     | record 1 at byte offset 0 has a length of 4294967295
          """)
  void namesThePositionOfInvalidFraming(RecordFormat format, String hex, String expectedMessage) {
    String input = new String(HexFormat.of().parseHex(hex), ISO_8859_1);

    assertThatThrownBy(() -> readRecords(format, input, 2)).hasMessageStartingWith(expectedMessage);
  }

  @Test
  void readsJsonTagsAndSkipsEventsAndBlankLines() throws IOException {
    String input =
        """
        \357\273\277{"offset":0,"tag":-9223372036854775807,"payload_base64":"AAo="}\r
         \r
        {"event":"closed","event_id":4}

        {"payload_base64":""}
        """;

    assertThat(readRecords(RecordFormat.JSON, input, 7))
        .containsExactly("-9223372036854775807:\0\n", "0:");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"payload_base64":"YQ                         | invalid JSON
          {"payload_base64":""}{"payload_base64":""}    | invalid JSON
          {"payload_base64":"","payload_base64":"YQ=="} | invalid JSON
          {"payload":"a"}                               | expected an object
          {"event_id":"A7","payload":"a"}               | expected an object
          [1]                                           | expected an object
          {"payload_base64":"a b"}                      | "payload_base64" is invalid
          {"payload_base64":"","tag":1.5}               | "tag" must be
          """)
  void namesTheLineOfInvalidJson(String line, String expectedCause) {
    assertThatThrownBy(() -> readRecords(RecordFormat.JSON, "\n" + line, 100))
        .hasMessageStartingWith("line 2: " + expectedCause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"order\r", "\357\273\277order"})
  void refusesToPrintALineThatWouldBeReadDifferently(String payload) {
    var printer = new RecordPrinter(OutputStream.nullOutputStream(), RecordFormat.LINES, null, 8);

    assertThatThrownBy(() -> printer.handleRecord(7, 0, ISO_8859_1.encode(payload)))
        .hasMessageStartingWith("the record at offset 7");
  }

  private static String formatJson(String payload) {
    return "{\"payload_base64\":\"%s\"}"
        .formatted(Base64.getEncoder().encodeToString(payload.getBytes(ISO_8859_1)));
  }

  /** Returns each record as {@code TAG:PAYLOAD}. Each character is one byte. */
  private static List<String> readRecords(RecordFormat format, String input, int readBytes)
      throws IOException {
    RecordSource source =
        format.createSource(
            new ByteArrayInputStream(input.getBytes(ISO_8859_1)) {
              @Override
              public synchronized int read(byte[] buffer, int index, int length) {
                return super.read(buffer, index, Math.min(length, readBytes));
              }
            });
    List<String> records = new ArrayList<>();
    while (source.fillBuffer()) {
      for (ByteBuffer payload; (payload = source.pollRecord()) != null; ) {
        records.add(source.getTag() + ":" + ISO_8859_1.decode(payload));
      }
    }
    return records;
  }
}
