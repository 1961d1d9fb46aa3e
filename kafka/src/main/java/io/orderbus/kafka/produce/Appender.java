package io.orderbus.kafka.produce;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.Producer;
import io.orderbus.client.RecordBatch;
import io.orderbus.kafka.request.RequestException;
import io.orderbus.server.process.CommandException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Appends the batches of one producer name to one stream. Thread-safe.
 *
 * <p>A stream counts each name's committed records, and an open both fences earlier instances and
 * returns that count. The count is the next Kafka sequence, so duplicates are detected without any
 * state of the endpoint. A failed write, and any batch but the next, make it open the name again.
 */
final class Appender {
  /** Kafka's sequences wrap at 2^31. One that is further behind than this is ahead. */
  private static final int MAX_SEQUENCE_DISTANCE = 1 << 30;

  private final OrderbusClient client;
  private final String streamName;
  private final String producerName;
  private final ReentrantLock lock = new ReentrantLock();

  /** The offsets of the accepted batches, from the oldest that has not committed. */
  private final Deque<CompletableFuture<Long>> pendingOffsets = new ArrayDeque<>();

  private @Nullable Producer producer;

  /** Counts the accepted records too. */
  private long recordCount;

  private SequenceOrigin origin = SequenceOrigin.FIRST;
  private long lastUseNanos = System.nanoTime();
  private @Nullable ProduceSession lastSession;
  private boolean retired;

  Appender(OrderbusClient client, String streamName, String producerName) {
    this.client = client;
    this.streamName = streamName;
    this.producerName = producerName;
  }

  /**
   * Returns the future of the batch's first offset, or null if this appender is retired. Blocks for
   * an open, under backpressure, and for the search of a duplicate.
   *
   * @param session that of an idempotent batch
   * @param isOldest whether the client is known to have no earlier batch left to send
   * @param timeout limits the wait for the outcome of an unknown write
   */
  @Nullable CompletableFuture<Long> appendBatch(
      DecodedBatch batch, @Nullable ProduceSession session, boolean isOldest, Duration timeout) {
    lock.lock();
    try {
      if (retired) {
        return null;
      }
      lastUseNanos = System.nanoTime();
      lastSession = session;
      // Another endpoint may have appended since the open, so only a new open proves the count.
      Producer current =
          producer != null && isUsable(producer) && computeDistance(batch) == 0
              ? producer
              : reopenProducer();
      if (batch.isIdempotent() && batch.producerEpoch() < origin.kafkaEpoch()) {
        throw new RequestException(
            Errors.INVALID_PRODUCER_EPOCH,
            "producer %s of %s has epoch %d, but the batch has %d"
                .formatted(producerName, streamName, origin.kafkaEpoch(), batch.producerEpoch()));
      }
      int distance = computeDistance(batch);
      if (distance == 0) {
        return appendNextBatch(current, batch, getOrigin(batch), timeout);
      }
      if (distance <= Math.min(recordCount, MAX_SEQUENCE_DISTANCE)) {
        return CompletableFuture.completedFuture(findDuplicateOffset(current, batch, distance));
      }
      checkGap(batch, isOldest);
      return appendNextBatch(current, batch, SequenceOrigin.alignWith(batch, recordCount), timeout);
    } finally {
      lock.unlock();
    }
  }

  /**
   * Closes the producer for good if it has not been used since {@code cutoffNanos}. Returns whether
   * this appender is retired.
   */
  boolean retireIfIdle(long cutoffNanos) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      if (lastUseNanos - cutoffNanos < 0) {
        retireProducer();
      }
      return retired;
    } finally {
      lock.unlock();
    }
  }

  void retireIfLastUsedBy(ProduceSession session) {
    lock.lock();
    try {
      if (session.equals(lastSession)) {
        retireProducer();
      }
    } finally {
      lock.unlock();
    }
  }

  private void retireProducer() {
    retired = true;
    closeProducer();
  }

  private void closeProducer() {
    if (producer != null) {
      producer.closeAsync();
      producer = null;
    }
    pendingOffsets.clear();
  }

  /** Returns how far {@code batch} is behind the next sequence, modulo 2^31. */
  private int computeDistance(DecodedBatch batch) {
    return batch.isIdempotent()
        ? (int)
            ((recordCount - getOrigin(batch).recordCount() - batch.baseSequence())
                & Integer.MAX_VALUE)
        : 0;
  }

  /**
   * Throws unless {@code batch} may continue after missing sequences. librdkafka answers {@code
   * OUT_OF_ORDER_SEQUENCE_NUMBER} by renumbering its unanswered batches of all topics, which
   * duplicates the committed ones, or for its oldest batch by failing for good.
   */
  private void checkGap(DecodedBatch batch, boolean isOldest) {
    if (!isOldest) {
      throw createSequenceError(Errors.NOT_ENOUGH_REPLICAS, batch, "an earlier batch is missing");
    }
    boolean mayHaveLostRecords =
        recordCount == 0 || client.getStreamHistory(streamName).start().generation() > 0;
    if (!mayHaveLostRecords) {
      throw createSequenceError(
          Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, batch, "the client has skipped a batch");
    }
  }

  private SequenceOrigin getOrigin(DecodedBatch batch) {
    return batch.isIdempotent() ? origin.advanceTo(batch.producerEpoch(), recordCount) : origin;
  }

  private boolean isUsable(Producer current) {
    while (!pendingOffsets.isEmpty() && pendingOffsets.element().state() == Future.State.SUCCESS) {
      pendingOffsets.remove();
    }
    return current.getState() == Producer.State.OPEN
        && (pendingOffsets.isEmpty() || !pendingOffsets.element().isCompletedExceptionally());
  }

  private Producer reopenProducer() {
    // A close would leave unknown writes without an outcome.
    pendingOffsets.forEach(offset -> offset.handle((_, _) -> true).join());
    closeProducer();
    Producer opened = client.openProducer(streamName, producerName);
    // An instance that continued by itself could have another count than recordCount.
    opened.enableHalting();
    recordCount = opened.getInitialPosition().lastSequence();
    origin = SequenceOrigin.decodeCursor(opened.getInitialPosition().cursor().orElse(0));
    producer = opened;
    return opened;
  }

  private CompletableFuture<Long> appendNextBatch(
      Producer current, DecodedBatch batch, SequenceOrigin batchOrigin, Duration timeout) {
    RecordBatch records = batch.records();
    records.setCursor(batchOrigin.encodeCursor(records.getRecordCount()));
    CompletableFuture<Long> offset =
        current
            .appendBatchAsync(records)
            .thenCompose(
                result ->
                    switch (result) {
                      case AppendResult.Outcome outcome ->
                          CompletableFuture.completedFuture(outcome);
                      case AppendResult.Unknown unknown -> unknown.outcome();
                    })
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
            .handle(Appender::getOffset);
    pendingOffsets.add(offset);
    origin = batchOrigin;
    recordCount += records.getRecordCount();
    return offset;
  }

  /** Throws only errors that clients retry. */
  private static long getOffset(
      AppendResult.@Nullable Outcome outcome, @Nullable Throwable failure) {
    return switch (outcome) {
      case AppendResult.Committed committed -> committed.offset();
      case AppendResult.Rejected rejected ->
          throw new RequestException(
              Errors.NOT_ENOUGH_REPLICAS, "the write was rejected: " + rejected.reason());
      case null ->
          throw new RequestException(
              Errors.REQUEST_TIMED_OUT, "the write may or may not commit: " + failure);
    };
  }

  /**
   * Returns the offset at which {@code batch} is stored. Throws if other records have its
   * sequences, as after kafkajs has rewound them.
   *
   * @param opened has appended nothing
   */
  private long findDuplicateOffset(Producer opened, DecodedBatch batch, int distance) {
    int batchLength = batch.records().getRecordCount();
    // The log merges batches, so it has only the last one's bounds.
    int lastLength =
        SequenceOrigin.decodeBatchLength(opened.getInitialPosition().cursor().orElse(0));
    boolean isLastBatch = distance == lastLength && batchLength == lastLength;
    OptionalLong offset = OptionalLong.empty();
    if (isLastBatch || distance - batchLength >= lastLength) {
      try {
        offset =
            client.findBatchOffset(
                streamName, producerName, recordCount - distance + 1, batch.records());
      } catch (OrderbusException e) {
        throw switch (e.getCode()) {
          case EXPIRED, UNREADABLE ->
              createSequenceError(
                  Errors.DUPLICATE_SEQUENCE_NUMBER, batch, CommandException.formatMessage(e));
          default -> e;
        };
      }
    }
    return offset.orElseThrow(
        () ->
            createSequenceError(
                Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, batch, "another batch has its sequences"));
  }

  private RequestException createSequenceError(Errors error, DecodedBatch batch, String cause) {
    return new RequestException(
        error,
        "producer %s of %s has %d records, and the batch has sequence %d: %s"
            .formatted(producerName, streamName, recordCount, batch.baseSequence(), cause));
  }
}
