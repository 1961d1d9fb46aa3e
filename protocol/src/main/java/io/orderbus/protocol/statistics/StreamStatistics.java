package io.orderbus.protocol.statistics;

import io.orderbus.protocol.codec.Since;
import java.util.List;

/**
 * One broker's measurements of one stream.
 *
 * @param available whether the broker reaches an owner that commits new records
 * @param endOffset the offset after the last committed record in this broker's copy
 * @param offloadLag behind {@code endOffset}, of the watermark
 * @param readerLag behind {@code endOffset}, of the slowest reader of this broker
 * @param namedReaders empty unless {@code owned}
 */
public record StreamStatistics(
    int streamId,
    String name,
    boolean owned,
    boolean available,
    long endOffset,
    Lag offloadLag,
    int producerCount,
    Acknowledgements acknowledgements,
    int readerCount,
    Lag readerLag,
    @Since(4) List<ReaderStatistics> namedReaders) {

  /** A number of committed records that are still to be processed, and the age of the oldest. */
  public record Lag(long recordCount, long ageMicros) {
    public static final Lag NONE = new Lag(0, 0);
  }

  /**
   * The records that arrived at this broker and were acknowledged by it.
   *
   * @param slowCount those that took longer than {@link #SLOW_MICROS}
   */
  public record Acknowledgements(long recordCount, long slowCount, long latencySumMicros) {
    public static final long SLOW_MICROS = 10_000;
  }
}
