package io.orderbus.cli.client;

import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.ReaderOptions;
import io.orderbus.client.StreamReader;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Writes the end of a stream as {@code consume --json} does, with the stream's name in each record.
 */
public final class RecordExport {
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(1);
  private static final int MAX_POLL_RECORD_COUNT = 1024;

  private RecordExport() {}

  /** Writes the records from {@code startOffset} on, and returns their number. */
  public static long exportRecords(
      OrderbusClient client, String streamName, long startOffset, OutputStream output) {
    long endOffset = client.getEndOffset(streamName);
    if (startOffset >= endOffset) {
      return 0;
    }
    try (StreamReader reader =
        client.openReader(streamName, ReaderOptions.fromOffset(startOffset).withRecordMetadata())) {
      var printer = new RecordPrinter(output, RecordFormat.JSON, reader, endOffset);
      printer.printStreamName(streamName);
      printer.printMetadata();
      while (reader.getNextOffset() < endOffset) {
        int recordCount = reader.pollRecords(printer, MAX_POLL_RECORD_COUNT, STALL_TIMEOUT);
        printer.throwFailure();
        if (recordCount == 0) {
          throw new OrderbusException(
              OrderbusException.Code.UNAVAILABLE,
              "the read of stream \"%s\" has stalled at offset=%d"
                  .formatted(streamName, reader.getNextOffset()));
        }
      }
      printer.flush();
      return printer.getRecordCount();
    }
  }
}
