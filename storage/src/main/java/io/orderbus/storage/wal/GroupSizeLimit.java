package io.orderbus.storage.wal;

import java.util.concurrent.TimeUnit;

/**
 * The size at which a group is complete, from the recent writes. On a disk with little throughput,
 * a backlog then becomes several short writes, so its oldest entries do not wait for its newest. On
 * a disk with a high latency, the size doubles with each write. See journal/overload.md.
 */
final class GroupSizeLimit {
  private static final int MIN_BYTES = 256 << 10;
  private static final long TARGET_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int WINDOW_WRITE_COUNT = 16;

  // The best values of the current window of writes, and of the previous one.
  private double bytesPerNano;
  private double previousBytesPerNano;
  private long latencyNanos = Long.MAX_VALUE;
  private long previousLatencyNanos = Long.MAX_VALUE;
  private int writeCount;
  private int lastByteCount;
  private double lastBytesPerNano;

  /** The throughput of a disk whose recent writes took time in proportion to their size, or 0. */
  private double saturatedBytesPerNano;

  void recordWrite(int byteCount, long durationNanos) {
    updateSaturation(byteCount, durationNanos);
    if (++writeCount == WINDOW_WRITE_COUNT) {
      writeCount = 0;
      previousBytesPerNano = bytesPerNano;
      previousLatencyNanos = latencyNanos;
      bytesPerNano = 0;
      latencyNanos = Long.MAX_VALUE;
    }
    bytesPerNano = Math.max(bytesPerNano, (double) byteCount / durationNanos);
    latencyNanos = Math.min(latencyNanos, durationNanos);
  }

  boolean isReachedBy(int groupBytes) {
    double writeNanos =
        Math.max(
            (double) TARGET_WRITE_NANOS, 2 * (double) Math.min(latencyNanos, previousLatencyNanos));
    double limitBytes =
        saturatedBytesPerNano > 0
            ? saturatedBytesPerNano * TARGET_WRITE_NANOS
            : Math.max(bytesPerNano, previousBytesPerNano) * writeNanos;
    return groupBytes >= MIN_BYTES && groupBytes >= limitBytes;
  }

  /**
   * The best values outlast a loss of throughput by up to 32 writes, each longer than the last. A
   * larger write that is no faster shows the loss at once. Any write at another rate refutes it.
   */
  private void updateSaturation(int byteCount, long durationNanos) {
    double rate = (double) byteCount / durationNanos;
    if (durationNanos >= TARGET_WRITE_NANOS / 2
        && byteCount >= 1.5 * lastByteCount
        && isSimilarRate(rate, lastBytesPerNano)) {
      saturatedBytesPerNano = rate;
    } else if (!isSimilarRate(rate, saturatedBytesPerNano)) {
      saturatedBytesPerNano = 0;
    }
    lastByteCount = byteCount;
    lastBytesPerNano = rate;
  }

  private static boolean isSimilarRate(double first, double second) {
    return Math.max(first, second) <= 1.25 * Math.min(first, second);
  }
}
