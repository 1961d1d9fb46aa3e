package io.orderbus.kafka.produce;

import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusClient;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.WriteId;
import io.orderbus.kafka.request.RequestException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Appends the batches of one producer name to one stream. Thread-safe.
 *
 * <p>A stream counts each name's committed records, and an open both fences earlier instances and
 * returns that count. The count is the next Kafka sequence, so duplicates are detected without any
 * state of the endpoint. After a failed write, the next batch opens the name again.
 */
final class Appender {
  /** Kafka clients have at most this many batches in flight. */
  private static final int RECENT_BATCH_COUNT = 5;

  /** Kafka's sequences wrap at 2^31. One that is further behind than this is ahead. */
  private static final int MAX_SEQUENCE_DISTANCE = 1 << 30;

  private record RecentBatch(long sequence, int recordCount, CompletableFuture<Long> offset) {}

  private final OrderbusClient client;
  private final String streamName;
  private final String producerName;
  private final ReentrantLock lock = new ReentrantLock();
  private final Deque<RecentBatch> recentBatches = new ArrayDeque<>();
  private @Nullable Producer producer;

  /** Counts the accepted records too. */
  private long recordCount;

  private SequenceOrigin origin = SequenceOrigin.FIRST;
  private long lastUseNanos = System.nanoTime();
  private boolean retired;

  Appender(OrderbusClient client, String streamName, String producerName) {
    this.client = client;
    this.streamName = streamName;
    this.producerName = producerName;
  }

  /**
   * Returns the future of the batch's first offset, or null if this appender is retired. Blocks for
   * an open and under backpressure.
   *
   * @param timeout limits the wait for the outcome of an unknown write
   */
  @Nullable CompletableFuture<Long> appendBatch(DecodedBatch batch, Duration timeout) {
    lock.lock();
    try {
      if (retired) {
        return null;
      }
      lastUseNanos = System.nanoTime();
      // Another endpoint may have appended since the open, so only a new open proves a gap.
      Producer current =
          producer != null && isUsable(producer) && !leavesGap(batch) ? producer : reopenProducer();
      if (batch.isIdempotent() && batch.producerEpoch() < origin.kafkaEpoch()) {
        throw new RequestException(
            Errors.INVALID_PRODUCER_EPOCH,
            "producer %s of %s has epoch %d, but the batch has %d"
                .formatted(producerName, streamName, origin.kafkaEpoch(), batch.producerEpoch()));
      }
      int distance = computeDistance(batch);
      if (distance == 0) {
        return appendNextBatch(current, batch, timeout);
      }
      if (leavesGap(batch)) {
        throw new RequestException(
            Errors.OUT_OF_ORDER_SEQUENCE_NUMBER,
            "producer %s of %s has %d records, but the batch has sequence %d"
                .formatted(producerName, streamName, recordCount, batch.baseSequence()));
      }
      return findDuplicateOffset(
          current, recordCount - distance + 1, batch.records().getRecordCount());
    } finally {
      lock.unlock();
    }
  }

  /**
   * Closes the producer for good, and returns true, if it has not been used since {@code
   * cutoffNanos}.
   */
  boolean retireIfIdle(long cutoffNanos) {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      retired = lastUseNanos - cutoffNanos < 0;
      if (retired && producer != null) {
        producer.closeAsync();
      }
      return retired;
    } finally {
      lock.unlock();
    }
  }

  /** Returns how far {@code batch} is behind the next sequence, modulo 2^31. */
  private int computeDistance(DecodedBatch batch) {
    return batch.isIdempotent()
        ? (int)
            ((recordCount - getOrigin(batch).recordCount() - batch.baseSequence())
                & Integer.MAX_VALUE)
        : 0;
  }

  /** Returns whether {@code batch} is neither the next one nor wholly a duplicate. */
  private boolean leavesGap(DecodedBatch batch) {
    int distance = computeDistance(batch);
    return distance > Math.min(recordCount, MAX_SEQUENCE_DISTANCE)
        || (distance > 0 && distance < batch.records().getRecordCount());
  }

  private SequenceOrigin getOrigin(DecodedBatch batch) {
    return batch.isIdempotent() ? origin.advanceTo(batch.producerEpoch(), recordCount) : origin;
  }

  private boolean isUsable(Producer current) {
    return current.getState() == Producer.State.OPEN
        && recentBatches.stream().noneMatch(batch -> batch.offset.isCompletedExceptionally());
  }

  private Producer reopenProducer() {
    if (producer != null) {
      // A close would leave unknown writes without an outcome.
      recentBatches.forEach(batch -> batch.offset.handle((_, _) -> true).join());
      producer.closeAsync();
      producer = null;
    }
    recentBatches.clear();
    Producer opened = client.openProducer(streamName, producerName);
    recordCount = opened.getInitialPosition().lastSequence();
    origin = SequenceOrigin.decodeCursor(opened.getInitialPosition().cursor().orElse(0));
    producer = opened;
    return opened;
  }

  private CompletableFuture<Long> appendNextBatch(
      Producer current, DecodedBatch batch, Duration timeout) {
    SequenceOrigin batchOrigin = getOrigin(batch);
    // A cursor also halts the producer after a failed write.
    RecordBatch records =
        batch
            .records()
            .setCursor(batchOrigin.encodeCursor(current.getInitialPosition().producerEpoch()));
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
    if (recentBatches.size() == RECENT_BATCH_COUNT) {
      recentBatches.removeFirst();
    }
    recentBatches.add(new RecentBatch(recordCount + 1, records.getRecordCount(), offset));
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

  private CompletableFuture<Long> findDuplicateOffset(
      Producer current, long sequence, int batchRecordCount) {
    for (RecentBatch batch : recentBatches) {
      if (batch.sequence == sequence && batch.recordCount == batchRecordCount) {
        return batch.offset;
      }
    }
    ProducerPosition position = current.getInitialPosition();
    if (sequence + batchRecordCount - 1 > position.lastSequence()) {
      // Writes commit in order, so the batch is committed once the last one is.
      return recentBatches
          .getLast()
          .offset
          .thenApply(
              _ -> {
                throw createDuplicateError(sequence);
              });
    }
    long producerEpoch = position.cursor().orElse(0);
    if (producerEpoch <= 0) {
      throw createDuplicateError(sequence);
    }
    return client
        .getAppendOutcomeAsync(
            new WriteId(streamName, current.getStreamId(), producerName, producerEpoch, sequence))
        .handle(
            (outcome, _) -> {
              if (outcome instanceof AppendResult.Committed committed) {
                return committed.offset();
              }
              throw createDuplicateError(sequence);
            });
  }

  /** Clients report this error as a success without an offset. */
  private RequestException createDuplicateError(long sequence) {
    return new RequestException(
        Errors.DUPLICATE_SEQUENCE_NUMBER,
        "sequence %d of producer %s is committed, at an offset that was not found"
            .formatted(sequence, producerName));
  }
}
