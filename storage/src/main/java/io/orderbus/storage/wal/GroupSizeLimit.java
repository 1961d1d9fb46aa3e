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

  void recordWrite(int byteCount, long durationNanos) {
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
    return groupBytes >= MIN_BYTES
        && groupBytes >= Math.max(bytesPerNano, previousBytesPerNano) * writeNanos;
  }
}
