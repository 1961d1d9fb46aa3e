package io.orderbus.cli.client;

import io.orderbus.cli.console.CommandException;
import io.orderbus.cli.console.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits bytes into lines, in fixed memory. LF or CRLF ends a line, and so does the end of the
 * input. A UTF-8 byte order mark at the start is dropped; all other bytes are kept.
 */
final class LineReader {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final int MAX_OVERHEAD_BYTES = BYTE_ORDER_MARK.length + "\r\n".length();

  private final InputStream input;
  private final int maxLineBytes;
  private final byte[] buffer;
  private final ByteBuffer line;
  private int lineStart;
  private int scanIndex;
  private int end;
  private long lineCount;
  private boolean isEndOfInput;

  LineReader(InputStream input, int maxLineBytes) {
    this.input = input;
    this.maxLineBytes = maxLineBytes;
    this.buffer = new byte[maxLineBytes + MAX_OVERHEAD_BYTES];
    this.line = ByteBuffer.wrap(buffer);
  }

  /**
   * Returns the next line that is already buffered, valid until the next call, or null.
   *
   * @throws CommandException if the line is too long
   */
  @Nullable ByteBuffer pollLine() {
    while (scanIndex < end && buffer[scanIndex] != '\n') {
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

  /**
   * Blocks for more input, after {@link #pollLine} returned null. Returns false if none is left.
   */
  boolean fillBuffer() throws IOException {
    if (isEndOfInput) {
      return false;
    }
    System.arraycopy(buffer, lineStart, buffer, 0, end - lineStart);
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

  private CommandException createLengthError() {
    return new CommandException(
        ExitCode.INVALID_INPUT,
        "line %d exceeds the record size limit of %d bytes".formatted(lineCount + 1, maxLineBytes));
  }
}
