package io.orderbus.cli.client;

import io.orderbus.client.ProducerEvent;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;

/**
 * Writes records in a {@link RecordFormat}, and stops at one that it cannot delimit. Events are
 * JSON.
 */
final class RecordPrinter implements RecordHandler {
  private static final int BUFFER_BYTES = 256 << 10;

  private final OutputStream output;
  private final RecordFormat format;
  private final StreamReader reader;
  private final long endOffset;
  private long recordCount;

  /** Prints what {@code reader} delivers, up to the record at {@code endOffset}, exclusive. */
  RecordPrinter(OutputStream output, RecordFormat format, StreamReader reader, long endOffset) {
    this.output = new BufferedOutputStream(output, BUFFER_BYTES);
    this.format = format;
    this.reader = reader;
    this.endOffset = endOffset;
  }

  long getRecordCount() {
    return recordCount;
  }

  @Override
  public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
    if (offset < endOffset) {
      byte[] bytes = new byte[payload.remaining()];
      payload.get(payload.position(), bytes);
      switch (format) {
        case LINES -> printText(offset, bytes);
        case JSON -> printLine(formatJson(offset, timestampMicros, bytes));
        case LENGTH16 -> printLengthPrefixed(offset, bytes, Short.SIZE);
        case LENGTH32 -> printLengthPrefixed(offset, bytes, Integer.SIZE);
      }
      recordCount++;
    }
  }

  @Override
  public void handleProducerEvent(ProducerEvent event) {
    if (event.offset() <= endOffset) {
      // A producer's name needs no escapes.
      String object =
          String.format(
              Locale.ROOT,
              "{\"offset\":%d,\"timestamp_us\":%d,\"event\":\"%s\",\"event_id\":%d,"
                  + "\"producer\":\"%s\",\"producer_epoch\":%d,\"last_sequence\":%d}",
              event.offset(),
              event.timestampMicros(),
              event.type().name().toLowerCase(Locale.ROOT),
              event.eventId(),
              event.producerName(),
              event.producerEpoch(),
              event.lastSequence());
      printLine(object.getBytes(StandardCharsets.US_ASCII));
    }
  }

  void flush() {
    try {
      output.flush();
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  private void printText(long offset, byte[] payload) {
    for (byte value : payload) {
      if (value == '\n') {
        rejectRecord(offset, "contains a line feed");
      }
    }
    // A reader of lines drops both.
    if (payload.length > 0 && payload[payload.length - 1] == '\r') {
      rejectRecord(offset, "ends with a carriage return");
    }
    byte[] mark = LineReader.BYTE_ORDER_MARK;
    if (recordCount == 0 && Arrays.equals(Arrays.copyOf(payload, mark.length), mark)) {
      rejectRecord(offset, "starts with a byte order mark");
    }
    printLine(payload);
  }

  private void printLengthPrefixed(long offset, byte[] payload, int prefixBits) {
    if (payload.length >= 1L << prefixBits) {
      rejectRecord(offset, "has %d bytes".formatted(payload.length));
    }
    try {
      for (int shift = prefixBits - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
        output.write(payload.length >>> shift);
      }
      output.write(payload);
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  /** Ends the command, after the output of all earlier records. */
  private void rejectRecord(long offset, String cause) {
    flush();
    throw new CommandException(
        ExitCode.INVALID_INPUT,
        "the record at offset %d %s, which --format %s cannot represent; use --format json or length32"
            .formatted(offset, cause, format));
  }

  private void printLine(byte[] line) {
    try {
      output.write(line);
      output.write('\n');
    } catch (IOException e) {
      throw createWriteError(e);
    }
  }

  private byte[] formatJson(long offset, long timestampMicros, byte[] payload) {
    String object =
        "{\"offset\":"
            + offset
            + ",\"timestamp_us\":"
            + timestampMicros
            + ",\"tag\":"
            + reader.getCurrentTag()
            + ",\"producer_epoch\":"
            + reader.getCurrentProducerEpoch()
            + ",\"payload_base64\":\""
            + Base64.getEncoder().encodeToString(payload)
            + "\"}";
    return object.getBytes(StandardCharsets.US_ASCII);
  }

  private static UncheckedIOException createWriteError(IOException cause) {
    return new UncheckedIOException("cannot write standard output: " + cause.getMessage(), cause);
  }
}
