package io.orderbus.archive.s3;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/**
 * Runs blocking requests on a bounded number of threads. A timeout halves that number, and a
 * success adds one if the link has room for it. Otherwise, requests that share a slow link would
 * all time out again and again: buffers on the path can hide the progress of a whole upload.
 */
final class RequestPool implements AutoCloseable {
  /** What the requests of a pool send or receive. */
  enum Payload {
    /** The content of objects, so a slow request can mean that the link is full. */
    OBJECTS,
    /** Only keys, so a slow request means a slow server, and each success adds a thread. */
    KEYS
  }

  /** A request that waited this long fails unsent, so an outage leaves no backlog of stale ones. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);

  /** The pool grows while a request would take less than this. It is below the shortest timeout. */
  private static final Duration TARGET_LATENCY = Duration.ofSeconds(3);

  /** Beyond that, it grows once in this many rounds, since latency may be the bottleneck. */
  private static final int SLOW_ROUND_COUNT = 4;

  private final int maxThreadCount;
  private final Payload payload;
  private final Executor callbackExecutor;
  private final ThreadPoolExecutor threads;
  private final AtomicInteger activeCount = new AtomicInteger();
  private int slowSuccessCount;

  RequestPool(
      String threadNamePrefix, int maxThreadCount, Payload payload, Executor callbackExecutor) {
    this.payload = payload;
    this.maxThreadCount = maxThreadCount;
    this.callbackExecutor = callbackExecutor;
    // Virtual threads, because starting a platform thread would stall the calling event loop.
    this.threads =
        new ThreadPoolExecutor(
            maxThreadCount,
            maxThreadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofVirtual().name(threadNamePrefix, 0).factory());
    // The first virtual thread takes about 10 ms to start, which would stall a new owner.
    threads.prestartCoreThread();
  }

  <T> void submitRequest(
      Supplier<T> request, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    long deadlineNanos = System.nanoTime() + QUEUE_TIMEOUT.toNanos();
    threads.execute(
        () -> {
          Runnable callback;
          try {
            T result = runRequest(request, deadlineNanos);
            callback = () -> onSuccess.accept(result);
          } catch (RuntimeException e) {
            callback = () -> onFailure.accept(e);
          }
          if (!threads.isShutdown()) {
            callbackExecutor.execute(callback);
          }
        });
  }

  /** Interrupts the requests, and drops their callbacks. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** Waits briefly after {@link #close}, and returns whether all requests have ended. */
  boolean awaitTermination() {
    try {
      return threads.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  private <T> T runRequest(Supplier<T> request, long deadlineNanos) {
    if (System.nanoTime() - deadlineNanos >= 0) {
      throw new IllegalStateException(
          "request waited over %ds behind others".formatted(QUEUE_TIMEOUT.toSeconds()));
    }
    long startNanos = System.nanoTime();
    int countAtStart = activeCount.incrementAndGet();
    try {
      T result = request.get();
      addThread((System.nanoTime() - startNanos) / Math.max(countAtStart, activeCount.get()));
      return result;
    } catch (ApiCallTimeoutException e) {
      halveThreadCount();
      throw e;
    } finally {
      activeCount.decrementAndGet();
    }
  }

  /** {@code exclusiveNanos} is what a request takes alone, if the link is the bottleneck. */
  private synchronized void addThread(long exclusiveNanos) {
    if (payload == Payload.OBJECTS
        && exclusiveNanos * (threads.getCorePoolSize() + 1) > TARGET_LATENCY.toNanos()
        && ++slowSuccessCount < SLOW_ROUND_COUNT * threads.getCorePoolSize()) {
      return;
    }
    slowSuccessCount = 0;
    int threadCount = Math.min(maxThreadCount, threads.getCorePoolSize() + 1);
    threads.setMaximumPoolSize(threadCount);
    threads.setCorePoolSize(threadCount);
  }

  private synchronized void halveThreadCount() {
    int threadCount = Math.max(1, threads.getCorePoolSize() / 2);
    threads.setCorePoolSize(threadCount);
    threads.setMaximumPoolSize(threadCount);
  }
}
