package io.orderbus.archive.s3;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/**
 * Aborts a request whose body has made no progress for its timeout. The request must run on a
 * virtual thread, whose interruption closes its socket.
 */
final class TransferTimeout {
  /** A transfer that makes progress ends after this many timeouts, to leave a bad connection. */
  private static final int MAX_TIMEOUT_COUNT = 50;

  private final Thread thread = Thread.currentThread();
  private final Duration timeout;
  private final long startNanos = System.nanoTime();
  private volatile long progressNanos = startNanos;
  private CompletableFuture<Boolean> timer = new CompletableFuture<>();
  private boolean isEnded;
  private boolean isExpired;

  private TransferTimeout(Duration timeout) {
    this.timeout = timeout;
  }

  /** Runs {@code request}, which passes its body through {@link #trackProgress}. */
  static <T> T runRequest(Duration timeout, Function<TransferTimeout, T> request) {
    var transfer = new TransferTimeout(timeout);
    transfer.checkProgress();
    try {
      return request.apply(transfer);
    } catch (RuntimeException e) {
      throw transfer.stopTimer() ? ApiCallTimeoutException.create(timeout.toMillis()) : e;
    } finally {
      if (transfer.stopTimer()) {
        boolean _ = Thread.interrupted();
      }
    }
  }

  void recordProgress() {
    long nowNanos = System.nanoTime();
    if (nowNanos - startNanos < (MAX_TIMEOUT_COUNT - 1) * timeout.toNanos()) {
      progressNanos = nowNanos;
    }
  }

  InputStream trackProgress(InputStream body) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int byteCount = super.read(bytes, offset, length);
        recordProgress();
        return byteCount;
      }
    };
  }

  /** Returns whether the timeout has expired. */
  private synchronized boolean stopTimer() {
    isEnded = true;
    timer.cancel(/* mayInterruptIfRunning= */ false);
    return isExpired;
  }

  private synchronized void checkProgress() {
    if (isEnded) {
      return;
    }
    long remainingNanos = progressNanos + timeout.toNanos() - System.nanoTime();
    if (remainingNanos <= 0) {
      isExpired = true;
      thread.interrupt();
      return;
    }
    timer = new CompletableFuture<>();
    var _ =
        timer
            .completeOnTimeout(true, remainingNanos, TimeUnit.NANOSECONDS)
            .thenRun(this::checkProgress);
  }
}
