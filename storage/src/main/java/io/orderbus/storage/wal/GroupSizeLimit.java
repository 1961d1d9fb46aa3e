package io.orderbus.storage.wal;

import java.util.concurrent.TimeUnit;

/**
 * The size at which a group is complete, from the recent writes. On a disk with little throughput,
 * a backlog then becomes several short writes, so its oldest entries do not wait for its newest. On
 * a disk with a high latency, groups stay large. See journal/credits.md.
 */
final class GroupSizeLimit {
  private static final int MIN_BYTES = 128 << 10;
  private static final long TARGET_TRANSFER_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int WINDOW_WRITE_COUNT = 16;

  /** No disk is assumed to write less than 1 MB/s. */
  private static final long MAX_NANOS_PER_BYTE = 1000;

  // The best values of the current window of writes, and of the previous one.
  private double bytesPerNano;
  private double previousBytesPerNano;
  private int writeCount;
  private long baseLatencyNanos;
  private long limitBytes = MIN_BYTES;
  private boolean emptyWriteDue;

  void recordWrite(int byteCount, long durationNanos) {
    if (++writeCount == WINDOW_WRITE_COUNT) {
      writeCount = 0;
      previousBytesPerNano = bytesPerNano;
      bytesPerNano = 0;
    }
    baseLatencyNanos = Math.clamp(baseLatencyNanos, durationNanos - byteCount * MAX_NANOS_PER_BYTE, durationNanos);
    long targetNanos = Math.max(TARGET_TRANSFER_NANOS, 2 * baseLatencyNanos);
    // The transfer time of a short write is within the error of baseLatencyNanos.
    long transferNanos = byteCount < MIN_BYTES ? durationNanos : Math.max(durationNanos - baseLatencyNanos, durationNanos / 16);
    boolean isEstimateStale = transferNanos > 2 * targetNanos;
    if (isEstimateStale) {
      bytesPerNano = 0;
      previousBytesPerNano = 0;
    }
    emptyWriteDue = isEstimateStale || (transferNanos > targetNanos && writeCount % 4 == 0);
    bytesPerNano = Math.max(bytesPerNano, (double) byteCount / transferNanos);
    limitBytes = Math.clamp((long) (Math.max(bytesPerNano, previousBytesPerNano) * targetNanos), MIN_BYTES, Integer.MAX_VALUE);
  }

  boolean isReachedBy(int groupBytes) {
    return groupBytes >= limitBytes;
  }

  /** Returns the limit, which can exceed the capacity of a group. */
  long getLimitBytes() {
    return limitBytes;
  }

  /** Returns the part of a write's duration that does not depend on its size. */
  long getBaseLatencyNanos() {
    return baseLatencyNanos;
  }

  /** Returns whether a write was slow, and only an empty one can show whether its size was why. */
  boolean isEmptyWriteDue() {
    return emptyWriteDue;
  }
}
