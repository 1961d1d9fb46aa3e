package io.orderbus.client.internal;

import io.orderbus.protocol.message.ClientMessage.AppendProgress;
import java.util.concurrent.TimeUnit;

/** Follows the appends of one connection, in bytes of batches, from the broker's reports. */
final class UploadMonitor {
  /** An upload without a report for this long has stalled or ended. */
  private static final long MAX_REPORT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private long sentBytes;
  private long completeBytes;
  private long receivedBytes;
  private long reportNanos;

  // The first report of the current upload. The bytes are 0 before any report.
  private long startBytes;
  private long startNanos;

  void recordSend(int batchBytes) {
    sentBytes += batchBytes;
  }

  long getSentBytes() {
    return sentBytes;
  }

  void handleProgress(AppendProgress progress, long nowNanos) {
    completeBytes = progress.appendBytes();
    receivedBytes = completeBytes + progress.partialBytes();
    if (!isUploading(nowNanos)) {
      startBytes = receivedBytes;
      startNanos = nowNanos;
    }
    reportNanos = nowNanos;
  }

  /**
   * Returns whether the bytes up to {@code endBytes} are still arriving, at a rate that takes them
   * to the broker within {@code remainingNanos}.
   */
  boolean isArrivingWithin(long endBytes, long remainingNanos, long nowNanos) {
    if (!isUploading(nowNanos) || completeBytes >= endBytes || receivedBytes <= startBytes) {
      return false;
    }
    double nanosPerByte = (double) (reportNanos - startNanos) / (receivedBytes - startBytes);
    return (endBytes - receivedBytes) * nanosPerByte - (nowNanos - reportNanos) < remainingNanos;
  }

  private boolean isUploading(long nowNanos) {
    return startBytes > 0 && nowNanos - reportNanos < MAX_REPORT_AGE_NANOS;
  }
}
