package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Lets one polling thread wait, without allocation, until another thread signals new input. */
final class PollWaiter {
  private final EventLoop eventLoop;
  private final OperationRunner operations;
  private final AtomicReference<@Nullable Thread> waitingThread = new AtomicReference<>();
  private volatile boolean signaled;
  private long startNanos;
  private long timeoutNanos;

  PollWaiter(ClientContext context) {
    this.eventLoop = context.getEventLoop();
    this.operations = context.getOperations();
  }

  static void checkMaxRecordCount(int maxRecordCount) {
    if (maxRecordCount < 1) {
      throw new IllegalArgumentException("maxRecordCount=%d is below 1".formatted(maxRecordCount));
    }
  }

  /** Starts a poll that may wait for {@code timeout}. */
  void startTimeout(Duration timeout) {
    timeoutNanos = Math.max(0, TimeUnit.NANOSECONDS.convert(timeout));
    startNanos = eventLoop.getTimeNanos();
  }

  /** Returns false if the timeout has passed. Otherwise the caller must look for input again. */
  boolean awaitSignal() {
    long remainingNanos = timeoutNanos - (eventLoop.getTimeNanos() - startNanos);
    if (remainingNanos <= 0) {
      return false;
    }
    operations.checkBlockingAllowed();
    if (Thread.currentThread().isInterrupted()) {
      throw new OrderbusException(
          OrderbusException.Code.INTERRUPTED, "interrupted while waiting for a record");
    }
    waitingThread.set(Thread.currentThread());
    if (!signaled) {
      LockSupport.parkNanos(this, remainingNanos);
    }
    waitingThread.set(null);
    signaled = false;
    return true;
  }

  /** Call it after the input is visible. Thread-safe. */
  void signal() {
    signaled = true;
    if (waitingThread.get() != null) {
      LockSupport.unpark(waitingThread.getAndSet(null));
    }
  }
}
