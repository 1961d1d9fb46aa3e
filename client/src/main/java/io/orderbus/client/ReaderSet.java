package io.orderbus.client;

import java.time.Duration;

/**
 * Polls many readers of one client on one thread. A poll costs nothing for a reader without
 * records, and allocates nothing. One thread at a time may use a set.
 *
 * <pre>{@code
 * ReaderSet readers = client.createReaderSet(ReaderSet.Order.ARRIVAL);
 * for (String shard : shards) {
 *   readers.addReader(client.openReader(shard, ReaderOptions.fromEnd()), createHandler(shard));
 * }
 * while (!readers.isEmpty()) {
 *   readers.pollRecords(1000, Duration.ofSeconds(1));
 * }
 * }</pre>
 */
public interface ReaderSet {
  /** The order of the records of different streams. Each stream's own order always holds. */
  enum Order {
    /** The readers that have records take turns. */
    ARRIVAL,

    /**
     * By timestamp. A record waits until the {@linkplain StreamReader#getWatermarkMicros watermark}
     * of every other reader has reached it, so one unavailable stream stops all.
     */
    TIMESTAMP
  }

  /**
   * Adds {@code reader}, whose records go to {@code handler}. Do not poll it directly meanwhile.
   *
   * @throws IllegalArgumentException if it is in a set, belongs to another client, or lacks the
   *     {@linkplain ReaderOptions#withWatermarkInterval watermark interval} that {@link
   *     Order#TIMESTAMP} needs
   */
  void addReader(StreamReader reader, RecordHandler handler);

  /** Removes {@code reader} if it is in this set, and leaves it open. A handler may call this. */
  void removeReader(StreamReader reader);

  boolean isEmpty();

  /**
   * Passes up to {@code maxRecordCount} records and events to the readers' handlers, and returns
   * their count. Waits up to {@code timeout} for the first, unless the set is empty. If a handler
   * throws, so does this method, and its record is delivered again.
   *
   * <p>A reader that has failed or is closed leaves the set after its last record, and its handler
   * gets {@link RecordHandler#handleFailure}.
   */
  int pollRecords(int maxRecordCount, Duration timeout);
}
