package io.orderbus.client;

import java.time.Duration;

/**
 * Reads the committed records of a stream in order, each once, across failovers. It prefetches a
 * few megabytes, so a reader that is not polled delays nothing else.
 *
 * <p>One thread at a time may poll. Any thread may close.
 */
public interface StreamReader extends AutoCloseable {
  /**
   * Passes up to {@code maxRecordCount} records to {@code handler}, on this thread, and returns
   * their count. Never blocks. If the handler throws, so does this method, and the next poll starts
   * with the same record.
   *
   * @throws OrderbusException {@code CLOSED}, or {@code CORRUPT_DATA} if the next record repeatedly
   *     failed verification
   */
  int pollRecords(RecordHandler handler, int maxRecordCount);

  /**
   * Like {@link #pollRecords(RecordHandler, int)}, but waits up to {@code timeout} for a record.
   */
  int pollRecords(RecordHandler handler, int maxRecordCount, Duration timeout);

  /** Returns the offset of the next record. For the polling thread. */
  long getNextOffset();

  /** Ends the subscription and wakes a waiting poll. Never blocks. Idempotent. */
  @Override
  void close();
}
