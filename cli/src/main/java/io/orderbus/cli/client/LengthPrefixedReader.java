package io.orderbus.cli.client;

import io.orderbus.client.Producer;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads records that each follow their length, an unsigned big-endian integer. */
final class LengthPrefixedReader implements RecordSource {
  private final InputStream input;
  private final int prefixBytes;
  private final ByteBuffer buffer;
  private long recordCount;
  private long consumedBytes;
  private boolean isEndOfInput;

  /** Reads lengths of {@code prefixBytes}, which is 2 or 4. */
  LengthPrefixedReader(InputStream input, int prefixBytes) {
    this.input = input;
    this.prefixBytes = prefixBytes;
    this.buffer = ByteBuffer.allocate(prefixBytes + Producer.MAX_RECORD_BYTES).flip();
  }

  @Override
  public @Nullable ByteBuffer pollRecord() {
    if (!buffer.hasRemaining() || !isBuffered("length", prefixBytes, buffer.remaining())) {
      return null;
    }
    int start = buffer.position();
    long length =
        prefixBytes == Short.BYTES
            ? Short.toUnsignedLong(buffer.getShort(start))
            : Integer.toUnsignedLong(buffer.getInt(start));
    if (length > Producer.MAX_RECORD_BYTES) {
      throw createError(
          "has a length of %d, which exceeds the record size limit of %d bytes"
              .formatted(length, Producer.MAX_RECORD_BYTES));
    }
    if (!isBuffered("payload", length, buffer.remaining() - prefixBytes)) {
      return null;
    }
    recordCount++;
    consumedBytes += prefixBytes + length;
    buffer.position(start + prefixBytes + (int) length);
    return buffer.slice(start + prefixBytes, (int) length);
  }

  @Override
  public boolean fillBuffer() throws IOException {
    if (isEndOfInput) {
      return false;
    }
    buffer.compact();
    int length = input.read(buffer.array(), buffer.position(), buffer.remaining());
    isEndOfInput = length < 0;
    buffer.position(buffer.position() + Math.max(0, length)).flip();
    return true;
  }

  private boolean isBuffered(String fieldName, long expectedBytes, int bufferedBytes) {
    if (isEndOfInput && bufferedBytes < expectedBytes) {
      throw createError(
          "is truncated: the input ends after %d of the %d bytes of its %s"
              .formatted(bufferedBytes, expectedBytes, fieldName));
    }
    return bufferedBytes >= expectedBytes;
  }

  private CommandException createError(String cause) {
    return new CommandException(
        ExitCode.INVALID_INPUT,
        "record %d at byte offset %d %s".formatted(recordCount + 1, consumedBytes, cause));
  }
}
