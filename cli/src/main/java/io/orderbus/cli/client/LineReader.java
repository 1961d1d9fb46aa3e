package io.orderbus.cli.client;

import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits text in any ASCII-compatible encoding into lines. LF or CRLF ends a line, and so does the
 * end of the input. A UTF-8 byte order mark at the start is dropped; all other bytes are kept. That
 * would corrupt binary data, so a control byte that text does not use is an error.
 */
final class LineReader implements RecordSource {
  static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int MAX_OVERHEAD_BYTES = BYTE_ORDER_MARK.length + "\r\n".length();

  /**
   * Has the bit of each control byte that indicates binary data: all but SOH (which FIX uses), STX,
   * ETX, BEL to CR, ESC and the four separators.
   */
  private static final int BINARY_BYTE_MASK = 0b00000111_11111111_11000000_01110001;

  /** So much is checked before the first line is returned, as far as it is buffered. */
  private static final int LOOKAHEAD_BYTES = 8 << 10;

  private final InputStream input;
  private final int maxLineBytes;
  private final byte[] buffer;
  private final ByteBuffer line;
  private int lineStart;
  private int scanIndex;
  private int end;
  private long lineCount;
  private long discardedBytes;
  private boolean isEndOfInput;

  LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
    this.buffer = new byte[maxLineBytes + MAX_OVERHEAD_BYTES];
    this.line = ByteBuffer.wrap(buffer);
  }

  long getLineCount() {
    return lineCount;
  }

  @Override
  public String getUnitName() {
    return "line";
  }

  @Override
  public @Nullable ByteBuffer pollRecord() {
    if (lineCount == 0) {
      checkLookahead(Math.min(end, LOOKAHEAD_BYTES));
    }
    while (scanIndex < end && buffer[scanIndex] != '\n') {
      checkIsText(scanIndex, lineCount + 1);
      scanIndex++;
    }
    if (scanIndex < end) {
      boolean hasCarriageReturn = scanIndex > lineStart && buffer[scanIndex - 1] == '\r';
      return takeLine(hasCarriageReturn ? scanIndex - 1 : scanIndex, scanIndex + 1);
    }
    if (end - lineStart == buffer.length) {
      throw createLengthError();
    }
    return isEndOfInput && skipByteOrderMark() < end ? takeLine(end, end) : null;
  }

  @Override
  public boolean fillBuffer() throws IOException {
    if (isEndOfInput) {
      return false;
    }
    System.arraycopy(buffer, lineStart, buffer, 0, end - lineStart);
    discardedBytes += lineStart;
    end -= lineStart;
    scanIndex -= lineStart;
    lineStart = 0;
    int length = input.read(buffer, end, buffer.length - end);
    isEndOfInput = length < 0;
    end += Math.max(0, length);
    return true;
  }

  private ByteBuffer takeLine(int contentEnd, int nextLineStart) {
    int contentStart = skipByteOrderMark();
    if (contentEnd - contentStart > maxLineBytes) {
      throw createLengthError();
    }
    lineCount++;
    lineStart = nextLineStart;
    scanIndex = nextLineStart;
    return line.limit(contentEnd).position(contentStart);
  }

  /** Returns the index at which the current line's content starts. */
  private int skipByteOrderMark() {
    int markEnd = lineStart + BYTE_ORDER_MARK.length;
    boolean hasMark =
        lineCount == 0
            && markEnd <= end
            && Arrays.equals(
                buffer, lineStart, markEnd, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length);
    return hasMark ? markEnd : lineStart;
  }

  /** Checks the buffered bytes from {@code scanIndex} to {@code endIndex}, exclusive. */
  private void checkLookahead(int endIndex) {
    long lineNumber = lineCount + 1;
    for (int index = scanIndex; index < endIndex; index++) {
      checkIsText(index, lineNumber);
      lineNumber += buffer[index] == '\n' ? 1 : 0;
    }
  }

  private void checkIsText(int index, long lineNumber) {
    byte value = buffer[index];
    if (value >= 0 && value < Integer.SIZE && ((BINARY_BYTE_MASK >> value) & 1) != 0) {
      throw new CommandException(
          ExitCode.INVALID_INPUT,
          ("line %d has the control byte 0x%02X at byte offset %d, so the input is binary or UTF-16;"
                  + " use --format length16 or length32 for binary records, or convert text to UTF-8")
              .formatted(lineNumber, value, discardedBytes + index));
    }
  }

  private CommandException createLengthError() {
    return new CommandException(
        ExitCode.INVALID_INPUT,
        "line %d exceeds the record size limit of %d bytes".formatted(lineCount + 1, maxLineBytes));
  }
}
