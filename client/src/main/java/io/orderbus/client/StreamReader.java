package io.orderbus.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the committed records of a stream in order, each once, across failovers. It prefetches a
 * few megabytes, so a reader that is not polled delays nothing else.
 *
 * <p>One thread at a time may poll. Any thread may close.
 */
public interface StreamReader extends AutoCloseable {
  /** Why a poll returns records, or none. */
  enum State {
    /**
     * No broker with a quorum delivers to this reader, so it may be missing records. It keeps
     * trying. A reader starts in this state.
     */
    DISCONNECTED,

    /** The stream has records or events that the reader has not polled yet. */
    BEHIND,

    /** A broker with a quorum delivers to this reader, and has nothing more. The stream is idle. */
    CAUGHT_UP
  }

  /**
   * Passes up to {@code maxRecordCount} records and events to {@code handler}, on this thread, and
   * returns their count. Never blocks. If the handler throws, so does this method, and the next
   * poll starts with the same record.
   *
   * @throws OrderbusException {@code CLOSED}; {@code EXPIRED} if the next record is past the
   *     stream's retention; or {@code CORRUPT_DATA} if the next record repeatedly failed
   *     verification
   */
  int pollRecords(RecordHandler handler, int maxRecordCount);

  /**
   * Like {@link #pollRecords(RecordHandler, int)}, but waits up to {@code timeout} for a record.
   */
  int pollRecords(RecordHandler handler, int maxRecordCount, Duration timeout);

  /**
   * Returns the offset at which a new reader would continue this one. Polls also advance it past
   * the records that the filter omits. For the polling thread.
   */
  long getNextOffset();

  /**
   * Returns {@link #getNextOffset} as a position to save, for {@link ReaderOptions#fromPosition}.
   * In a handler, that is the position of the current record. For the polling thread.
   */
  ReaderPosition getPosition();

  /** Commits {@link #getNextOffset}; see {@link #commitPosition(long)}. */
  default void commitPosition() {
    commitPosition(getNextOffset());
  }

  /**
   * Stores durably that this {@linkplain ReaderOptions#withName named reader} has processed the
   * records below {@code offset}. An offset below the stored one changes nothing. For the polling
   * thread.
   *
   * @throws OrderbusException {@code PRECONDITION_FAILED} if another instance has opened the name
   *     since, or if it was set or deleted
   * @throws IllegalArgumentException if {@code offset} exceeds {@link #getNextOffset}
   * @throws IllegalStateException if the reader has no name
   */
  void commitPosition(long offset);

  default CompletableFuture<Void> commitPositionAsync() {
    return commitPositionAsync(getNextOffset());
  }

  CompletableFuture<Void> commitPositionAsync(long offset);

  /** Returns the tag of the record that a handler is handling. Call it from that handler. */
  long getCurrentTag();

  /**
   * The same for the epoch of the producer that wrote it. A {@link ProducerEvent} names its owner.
   */
  long getCurrentProducerEpoch();

  /** The same for that producer's name. Needs {@link ReaderOptions#withRecordMetadata}. */
  String getCurrentProducerName();

  /**
   * The same for the record's sequence, which is gapless for each producer name, from 1. Needs
   * {@link ReaderOptions#withRecordMetadata}.
   */
  long getCurrentSequence();

  /**
   * Returns whether this reader gets no further record of the current record's batch. A batch is
   * atomic, and holds one or more whole appends of a producer. Needs {@link
   * ReaderOptions#withRecordMetadata}.
   */
  boolean isCurrentBatchEnd();

  /**
   * Returns a timestamp that no later record or event of this reader precedes, unless an operator
   * resets the timestamps. It is {@link Long#MIN_VALUE} at first. On an idle stream, it advances
   * only with {@link ReaderOptions#withWatermarkInterval}. For the polling thread.
   */
  long getWatermarkMicros();

  /** Tells an idle stream from an outage, which it detects in about 1 s. For the polling thread. */
  State getState();

  /**
   * Returns whether the reader's broker holds back its next record for the client's replay quota.
   * The reader is then {@link State#BEHIND} without progress, although nothing has failed.
   */
  boolean isWaitingForQuota();

  /**
   * Returns the highest end offset that a broker has reported, without a request. Its distance from
   * {@link #getNextOffset} is the reader's lag. Thread-safe.
   */
  long getKnownEndOffset();

  /** Ends the subscription and wakes a waiting poll. Never blocks. Idempotent. */
  @Override
  void close();
}
