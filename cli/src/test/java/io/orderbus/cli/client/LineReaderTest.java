package io.orderbus.cli.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  private static final int MAX_LINE_BYTES = 8;
  private static final String BYTE_ORDER_MARK = "\357\273\277";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 100})
  void splitsLinesWhateverTheSizeOfAReadIs(int readBytes) throws IOException {
    assertThat(readLines("", readBytes)).isEmpty();
    assertThat(readLines(BYTE_ORDER_MARK, readBytes)).isEmpty();
    assertThat(readLines("\n\r\n", readBytes)).containsExactly("", "");
    assertThat(readLines("a\r\n\377\1\nb\rc\r\r\n12345678", readBytes))
        .containsExactly("a", "\377\1", "b\rc\r", "12345678");
    assertThat(readLines(BYTE_ORDER_MARK + "12345678\r\n" + BYTE_ORDER_MARK + "\n", readBytes))
        .containsExactly("12345678", BYTE_ORDER_MARK);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a\n123456789", "a\n123456789\nb\n", "a\n123456789\r\n"})
  void namesAnOversizedLine(String input) {
    assertThatThrownBy(() -> readLines(input, 3)).hasMessageStartingWith("line 2 exceeds");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 100})
  void namesThePositionOfBinaryData(int readBytes) {
    assertThatThrownBy(() -> readLines("a\r\n\377\0\n", readBytes))
        .hasMessageStartingWith("line 2 has the control byte 0x00 at byte offset 4");
    assertThatThrownBy(() -> readLines("text\n".repeat(9) + "\32", readBytes))
        .hasMessageStartingWith("line 10 has the control byte 0x1A at byte offset 45");
  }

  @Test
  void rejectsAnEndlessLine() {
    InputStream endless =
        new InputStream() {
          @Override
          public int read() {
            return 'x';
          }

          @Override
          public int read(byte[] buffer, int index, int length) {
            buffer[index] = 'x';
            return 1;
          }
        };
    assertThatThrownBy(() -> readLines(endless)).hasMessageStartingWith("line 1 exceeds");
  }

  private static List<String> readLines(String input, int readBytes) throws IOException {
    return readLines(
        new ByteArrayInputStream(input.getBytes(ISO_8859_1)) {
          @Override
          public synchronized int read(byte[] buffer, int index, int length) {
            return super.read(buffer, index, Math.min(length, readBytes));
          }
        });
  }

  private static List<String> readLines(InputStream input) throws IOException {
    LineReader reader = new LineReader(input, MAX_LINE_BYTES);
    List<String> lines = new ArrayList<>();
    while (reader.fillBuffer()) {
      for (ByteBuffer line; (line = reader.pollRecord()) != null; ) {
        lines.add(ISO_8859_1.decode(line).toString());
      }
    }
    return lines;
  }
}
