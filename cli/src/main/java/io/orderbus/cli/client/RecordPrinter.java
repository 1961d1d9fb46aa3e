package io.orderbus.cli.client;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.ProducerEvent;
import io.orderbus.client.ReaderPosition;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.server.process.CommandException;
import io.orderbus.server.process.ExitCode;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Writes records in a {@link RecordFormat}, and stops at one that it cannot delimit. Events are
 * JSON.
 */
final class RecordPrinter implements RecordHandler {
  private final OutputStream output;
  private final RecordFormat format;
  private final StreamReader reader;
  private final long endOffset;
  private long endMicros = Long.MAX_VALUE;
  private String streamField = "";
  private boolean printsMetadata;
  private long recordCount;
  private Runnable recordListener = () -> {};
  private @Nullable OrderbusException failure;

  /** The reader's position at the first record or event that was omitted, with all later ones. */
  private @Nullable ReaderPosition endPosition;

  /** Prints what {@code reader} delivers, up to the record at {@code endOffset}, exclusive. */
  RecordPrinter(OutputStream output, RecordFormat format, StreamReader reader, long endOffset) {
    this.output = output;
    this.format = format;
    this.reader = reader;
    this.endOffset = endOffset;
  }

  /** Also ends before the first record or event with at least this timestamp. */
  void setEndMicros(long timestampMicros) {
    endMicros = timestampMicros;
  }

  /** Names the stream in each JSON object. A stream's name needs no escapes. */
  void printStreamName(String streamName) {
    streamField = "\"stream\":\"" + streamName + "\",";
  }

  /** Adds the fields of a reader with record metadata to each JSON record. */
  void printMetadata() {
    printsMetadata = true;
  }

  /** Sets what runs before each printed record, while {@link #getPosition} is that record's. */
  void setRecordListener(Runnable listener) {
    recordListener = listener;
  }

  long getEndOffset() {
    return endOffset;
  }

  long getEndMicros() {
    return endMicros;
  }

  boolean hasReachedEnd() {
    return endPosition != null;
  }

  /** Returns the position after the printed records and events. */
  ReaderPosition getPosition() {
    return endPosition == null ? reader.getPosition() : endPosition;
  }

  /** Throws the reader's failure, if it has had one. */
  void throwFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /** A failure beyond the end is no failure of the command. */
  @Override
  public void handleFailure(OrderbusException readerFailure) {
    failure = readerFailure;
  }

  long getRecordCount() {
    return recordCount;
  }

  @Override
  public void handleRecord(long offset, long timestampMicros, ByteBuffer payload) {
    if (checkBeforeEnd(offset < endOffset, timestampMicros)) {
      recordListener.run();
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
    if (checkBeforeEnd(event.offset() <= endOffset, event.timestampMicros())) {
      // A producer's name needs no escapes.
      String object =
          String.format(
              Locale.ROOT,
              "{%s\"offset\":%d,\"timestamp_us\":%d,\"event\":\"%s\",\"event_id\":%d,"
                  + "\"producer\":\"%s\",\"producer_epoch\":%d,\"last_sequence\":%d}",
              streamField,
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

  /** Returns whether to print the current record or event, and otherwise ends the output. */
  private boolean checkBeforeEnd(boolean isBeforeEndOffset, long timestampMicros) {
    if (endPosition == null && (!isBeforeEndOffset || timestampMicros >= endMicros)) {
      endPosition = reader.getPosition();
    }
    return endPosition == null;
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
        "{"
            + streamField
            + "\"offset\":"
            + offset
            + ",\"timestamp_us\":"
            + timestampMicros
            + ",\"tag\":"
            + reader.getCurrentTag()
            + ",\"producer_epoch\":"
            + reader.getCurrentProducerEpoch()
            + (printsMetadata ? formatMetadata() : "")
            + ",\"payload_base64\":\""
            + Base64.getEncoder().encodeToString(payload)
            + "\"}";
    return object.getBytes(StandardCharsets.US_ASCII);
  }

  private String formatMetadata() {
    return ",\"producer\":\""
        + reader.getCurrentProducerName()
        + "\",\"sequence\":"
        + reader.getCurrentSequence()
        + ",\"batch_end\":"
        + reader.isCurrentBatchEnd();
  }

  private static UncheckedIOException createWriteError(IOException cause) {
    return new UncheckedIOException("cannot write standard output: " + cause.getMessage(), cause);
  }
}
