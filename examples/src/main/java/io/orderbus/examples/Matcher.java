package io.orderbus.examples;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RecordHandler;
import io.orderbus.client.StreamReader;
import io.orderbus.examples.Message.ExecutionReport;
import io.orderbus.examples.Message.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Applies a stream's requests to an {@link OrderBook}, and appends the reports exactly once.
 *
 * <p>Each batch of reports commits atomically with a cursor: the offset of the next request.
 * Opening the producer fences the previous instance and returns its last committed cursor. The new
 * instance rebuilds the book from the requests below that cursor, and appends reports only from
 * there on. So a start, a takeover and the recovery from a failed append are all the same
 * procedure.
 *
 * <p>The replay starts at offset 0. To bound it, save the book with its offset and start there.
 */
public final class Matcher implements Runnable {
  private static final String PRODUCER_NAME = "matcher";
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(10);
  private static final int TARGET_BATCH_RECORD_COUNT = 1024;
  private static final int MAX_PENDING_BATCH_COUNT = 32;

  private final OrderbusClient client;
  private final String streamName;
  private final RecordBatch batch = new RecordBatch();
  private final ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);
  private final Queue<CompletableFuture<AppendResult>> pendingResults = new ArrayDeque<>();
  private volatile boolean stopRequested;

  public Matcher(OrderbusClient client, String streamName) {
    this.client = client;
    this.streamName = streamName;
  }

  /** Takes over as the active matcher, and returns once it is stopped or fenced. */
  @Override
  public void run() {
    try (Producer producer = client.openProducer(streamName, PRODUCER_NAME)) {
      Optional<ProducerPosition> position = Optional.of(producer.getInitialPosition());
      while (position.isPresent()) {
        position = matchRequests(producer, position.get().cursor().orElse(0));
      }
    }
  }

  /** Makes {@link #run} return. For any thread. */
  public void requestStop() {
    stopRequested = true;
  }

  /** Returns the position to continue from after a failed append, or empty if stopped or fenced. */
  private Optional<ProducerPosition> matchRequests(Producer producer, long cursor) {
    OrderBook book = new OrderBook();
    RecordHandler handler =
        (offset, _, payload) -> {
          if (MessageCodec.decodeMessage(payload).orElse(null) instanceof Request request) {
            book.applyRequest(offset, request, offset < cursor ? _ -> {} : this::addReport);
          }
        };
    try (StreamReader reader = client.openReader(streamName, 0)) {
      while (!stopRequested && producer.getState() != Producer.State.FENCED) {
        // After a failed append the producer rejects every batch, so no report can be skipped.
        Optional<ProducerPosition> position = producer.tryResume();
        if (position.isPresent()) {
          return position;
        }
        fillBatch(reader, handler);
        if (batch.getRecordCount() > 0) {
          appendBatch(producer, reader.getNextOffset());
        }
      }
      return Optional.empty();
    }
  }

  /** Polls single records, because the next request may add many reports to the batch. */
  private void fillBatch(StreamReader reader, RecordHandler handler) {
    int recordCount = reader.pollRecords(handler, 1, POLL_TIMEOUT);
    while (recordCount > 0 && batch.getRecordCount() < TARGET_BATCH_RECORD_COUNT) {
      recordCount = reader.pollRecords(handler, 1);
    }
  }

  private void addReport(ExecutionReport report) {
    batch.addRecord(MessageCodec.encodeMessage(report, buffer));
  }

  private void appendBatch(Producer producer, long nextOffset) {
    if (pendingResults.size() == MAX_PENDING_BATCH_COUNT) {
      // Flow control, for at most the write timeout. A failure shows in tryResume.
      pendingResults.remove().join();
    }
    pendingResults.add(producer.appendBatchAsync(batch.setCursor(nextOffset)));
    batch.clear();
  }
}
