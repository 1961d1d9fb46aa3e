package io.orderbus.archive.s3;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.s3.RequestPool.Payload;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/**
 * Runs listings, and tells a slow one from an unresponsive server. In a versioned bucket, a listing
 * scans each delete marker that it passes, so no fixed timeout suits it. One that outlasts the
 * timeout therefore continues while the server answers other listings. It leaves the pool, so it
 * delays none of them. See journal/bugs/delete-markers-stop-offload.md.
 */
final class ListingRunner implements AutoCloseable {
  private static final int THREAD_COUNT = 288;
  private static final int MAX_SLOW_COUNT = 64;

  /** A slow listing has at most two requests, and one more is the probe. */
  static final int MAX_CONNECTION_COUNT = THREAD_COUNT + 2 * MAX_SLOW_COUNT + 1;

  /** A slow listing fails once the server has answered none for this many timeouts. */
  private static final int MAX_SILENT_TIMEOUT_COUNT = 3;

  private final long timeoutNanos;
  private final Executor callbackExecutor;
  private final RequestPool pool;
  private final ExecutorService threads =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("s3-scan-", 0).factory());
  private final Semaphore slowPermits = new Semaphore(MAX_SLOW_COUNT, /* fair= */ true);
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private volatile long responseNanos;

  ListingRunner(Duration timeout, Executor callbackExecutor) {
    this.timeoutNanos = timeout.toNanos();
    this.callbackExecutor = callbackExecutor;
    this.pool = new RequestPool("s3-list-", THREAD_COUNT, Payload.KEYS, Runnable::run);
    this.responseNanos = System.nanoTime();
  }

  /**
   * Runs {@code request}, maybe several times at once. It must end when its thread is interrupted.
   *
   * @param probe a listing that has nothing to scan
   */
  void submitListing(
      Supplier<Page> request,
      Supplier<Page> probe,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    var listing = new Listing(request, probe, onPage, onFailure);
    pool.submitRequest(listing::startAttempt, Runnable::run, listing::reportFailure);
  }

  /** Interrupts the requests, and drops their callbacks. */
  @Override
  public void close() {
    pool.close();
    threads.shutdownNow();
  }

  /** Does nothing once this runner is closed. */
  private void startTask(Runnable task) {
    try {
      threads.execute(task);
    } catch (RejectedExecutionException _) {
      // The store is closed.
    }
  }

  private Future<Page> sendRequest(Supplier<Page> request) {
    return threads.submit(
        () -> {
          Page page = request.get();
          responseNanos = System.nanoTime();
          return page;
        });
  }

  /** Returns empty if the request fails or times out. */
  private Optional<Page> tryRequest(Supplier<Page> request) {
    Future<Page> attempt = sendRequest(request);
    try {
      return awaitSuccess(attempt, timeoutNanos);
    } finally {
      attempt.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  /** Like {@link #awaitPage}, but also returns empty if {@code attempt} has failed. */
  private static Optional<Page> awaitSuccess(Future<Page> attempt, long durationNanos) {
    try {
      return awaitPage(attempt, durationNanos);
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }

  private static Optional<Page> awaitPage(Future<Page> attempt, long durationNanos) {
    try {
      return Optional.of(attempt.get(durationNanos, TimeUnit.NANOSECONDS));
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("the store is closed", e);
    }
  }

  private final class Listing {
    private final Supplier<Page> request;
    private final Supplier<Page> probe;
    private final Consumer<Page> onPage;
    private final Consumer<RuntimeException> onFailure;

    Listing(
        Supplier<Page> request,
        Supplier<Page> probe,
        Consumer<Page> onPage,
        Consumer<RuntimeException> onFailure) {
      this.request = request;
      this.probe = probe;
      this.onPage = onPage;
      this.onFailure = onFailure;
    }

    /** Blocks for at most the timeout, and returns the next step, which does not block. */
    Runnable startAttempt() {
      Future<Page> attempt = sendRequest(request);
      Optional<Page> page = awaitWithProbe(attempt, /* maxSilenceNanos= */ timeoutNanos / 2);
      if (page.isPresent()) {
        return () -> runCallback(() -> onPage.accept(page.get()));
      }
      if (slowPermits.tryAcquire()) {
        return () -> startTask(() -> finishSlowAttempt(attempt));
      }
      attempt.cancel(/* mayInterruptIfRunning= */ true);
      return () -> startTask(this::restartWithPermit);
    }

    void reportFailure(RuntimeException failure) {
      runCallback(() -> onFailure.accept(failure));
    }

    private void restartWithPermit() {
      try {
        slowPermits.acquire();
        finishSlowAttempt(sendRequest(request));
      } catch (InterruptedException | RejectedExecutionException _) {
        // The store is closed.
      }
    }

    /**
     * A connection that a NAT device has dropped looks like a slow scan, so a repetition races
     * {@code attempt}. It is replaced at doubling intervals, so that one outlasts any scan.
     */
    private void finishSlowAttempt(Future<Page> attempt) {
      Future<Page> repetition = new CompletableFuture<>();
      try {
        Optional<Page> page = Optional.empty();
        for (long round = 1; page.isEmpty(); round++) {
          page = awaitSuccess(repetition, /* durationNanos= */ 0);
          if (page.isEmpty() && Long.bitCount(round) == 1) {
            repetition.cancel(/* mayInterruptIfRunning= */ true);
            repetition = sendRequest(request);
            page = awaitSuccess(repetition, timeoutNanos);
          }
          page = page.or(() -> awaitWithProbe(attempt, MAX_SILENT_TIMEOUT_COUNT * timeoutNanos));
        }
        Page result = page.get();
        runCallback(() -> onPage.accept(result));
      } catch (RuntimeException e) {
        reportFailure(e);
      } finally {
        attempt.cancel(/* mayInterruptIfRunning= */ true);
        repetition.cancel(/* mayInterruptIfRunning= */ true);
        slowPermits.release();
      }
    }

    /**
     * Waits for one timeout. Aborts {@code attempt} if the server has then been silent too long.
     */
    private Optional<Page> awaitWithProbe(Future<Page> attempt, long maxSilenceNanos) {
      Optional<Page> page = awaitPage(attempt, timeoutNanos / 2);
      if (page.isPresent()) {
        return page;
      }
      long deadlineNanos = System.nanoTime() + timeoutNanos / 2;
      startProbe();
      page = awaitPage(attempt, deadlineNanos - System.nanoTime());
      if (page.isEmpty() && deadlineNanos - responseNanos > maxSilenceNanos) {
        attempt.cancel(/* mayInterruptIfRunning= */ true);
        throw ApiCallTimeoutException.create(TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
      }
      return page;
    }

    private void startProbe() {
      if (isProbing.compareAndSet(false, true)) {
        startTask(
            () -> {
              try {
                Optional<Page> _ = tryRequest(probe);
              } catch (RejectedExecutionException _) {
                // The store is closed.
              } finally {
                isProbing.set(false);
              }
            });
      }
    }

    private void runCallback(Runnable callback) {
      if (!threads.isShutdown()) {
        callbackExecutor.execute(callback);
      }
    }
  }
}
