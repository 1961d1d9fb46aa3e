package io.orderbus.client;

import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One instance of a named producer of a stream. Thread-safe.
 *
 * <p>A <em>write</em> is one record or one atomic {@link RecordBatch}. Every accepted write gets a
 * first result within the write timeout, in send order, and committed writes are in the stream
 * once, in send order. Retries and failover are internal.
 *
 * <p>When a write is rejected or unknown, the writes queued behind it are rejected. The producer
 * then continues by itself, unless it has a cursor: see {@link #tryResume}. The final outcomes of
 * unknown writes are not ordered with the results of later writes: see {@link AppendListener}.
 *
 * <p>An append copies its argument, and does not move a buffer's position. It throws {@link
 * IllegalArgumentException} for a record above {@link #MAX_RECORD_BYTES} or an empty batch.
 */
public interface Producer extends AutoCloseable {
  int MAX_RECORD_BYTES = io.orderbus.protocol.Limits.MAX_RECORD_BYTES;

  /** The tag of a record that has none. Any other value takes 8 bytes in the stream. */
  long NO_TAG = io.orderbus.protocol.log.BatchFormat.NO_TAG;

  /** What a producer does with new writes. */
  enum State {
    /** It transmits them, or queues them until a broker is ready. */
    OPEN,
    /**
     * It is replacing its epoch after a failure. It queues them; with a cursor, it rejects them.
     */
    RECOVERING,
    /** It has a cursor and has recovered. It rejects them until {@link Producer#tryResume}. */
    HALTED,
    /** Another instance has opened the name. It rejects them for good. */
    FENCED,
    CLOSED
  }

  /** Returns what earlier instances had committed. None of their other writes can commit. */
  ProducerPosition getInitialPosition();

  /** Returns the stream's id for a {@link WriteId}. A later stream of its name has another. */
  int getStreamId();

  State getState();

  /**
   * Queues the remaining bytes of {@code payload} as one record. Never waits for space. It takes no
   * lock and allocates nothing, unless the client's thread is 8 MiB behind.
   *
   * @param correlationId any value; it is passed to the listener
   * @throws IllegalStateException if the producer was opened without a listener
   */
  default AppendStatus tryAppendRecord(ByteBuffer payload, long correlationId) {
    return tryAppendRecord(NO_TAG, payload, correlationId);
  }

  /** The same, with a tag by which {@link ReaderOptions#withTags readers select} the record. */
  AppendStatus tryAppendRecord(long tag, ByteBuffer payload, long correlationId);

  /** Like {@link #tryAppendRecord}, for records that commit together at consecutive offsets. */
  AppendStatus tryAppendBatch(RecordBatch batch, long correlationId);

  /**
   * Queues one record. The future never fails, and the listener is not called. While the queue is
   * full, this waits for at most the write timeout or until the earlier writes fail, and on the
   * event loop thread not at all.
   *
   * @throws OrderbusException if the write was not accepted: {@code BACKPRESSURE} or {@code CLOSED}
   */
  default CompletableFuture<AppendResult> appendRecordAsync(ByteBuffer payload) {
    return appendRecordAsync(NO_TAG, payload);
  }

  /** The same, with a tag by which {@link ReaderOptions#withTags readers select} the record. */
  CompletableFuture<AppendResult> appendRecordAsync(long tag, ByteBuffer payload);

  default CompletableFuture<AppendResult> appendRecordAsync(byte[] payload) {
    return appendRecordAsync(ByteBuffer.wrap(payload));
  }

  /** Like {@link #appendRecordAsync}, for records that commit together at consecutive offsets. */
  CompletableFuture<AppendResult> appendBatchAsync(RecordBatch batch);

  /**
   * Resumes a {@link State#HALTED} producer, and returns what it has committed. In any other state
   * it does nothing and returns empty, cheaply enough for every iteration of a polling loop.
   *
   * <p>An instance that has appended a cursor halts after any result other than committed, so that
   * it cannot skip an output. Call this on the appending thread, and continue from the returned
   * cursor. Every earlier write up to that cursor is committed and every other one is rejected,
   * although its result may arrive after this call.
   */
  Optional<ProducerPosition> tryResume();

  /**
   * Makes this instance halt after a failure, as one with a cursor does, so that no write commits
   * after one that did not. Call it before the first append.
   */
  void enableHalting();

  /**
   * Keeps the session of a producer {@linkplain ProducerOptions#withApplicationHeartbeats with
   * application heartbeats} alive, and otherwise has no effect. It is cheap enough for every
   * iteration of a polling loop.
   */
  default void confirmLiveness() {}

  /**
   * Stops accepting writes, waits until each accepted write has a result, and ends the epoch. Takes
   * at most the write timeout plus one second, or longer while the client works through more than
   * 256 closes. A write that is still unknown then can be resolved with {@link
   * OrderbusClient#getAppendOutcome}. On the event loop thread it starts this and returns.
   * Idempotent.
   */
  @Override
  void close();

  CompletableFuture<Void> closeAsync();
}
