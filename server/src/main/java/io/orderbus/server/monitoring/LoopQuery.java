package io.orderbus.server.monitoring;

import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets a value from an event loop for other threads. Concurrent callers share one run, so however
 * many there are, and however long the loop stalls, the loop has at most one task queued.
 */
final class LoopQuery<T> {
  /** Starts on the loop, and passes the result to {@code callback}, at once or in a later task. */
  interface Task<T> {
    void run(Consumer<T> callback);
  }

  static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final EventLoop loop;
  private final Task<T> task;
  private @Nullable CompletableFuture<T> lastRun;

  LoopQuery(EventLoop loop, Task<T> task) {
    this.loop = loop;
    this.task = task;
  }

  static <T> LoopQuery<T> of(EventLoop loop, Supplier<T> supplier) {
    return new LoopQuery<>(loop, callback -> callback.accept(supplier.get()));
  }

  /** Blocks for up to {@link #TIMEOUT}. */
  T getResult() throws UnavailableException {
    try {
      return getOrStartRun().get(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException _) {
      throw new UnavailableException(
          "the event loop has not answered within %d s".formatted(TIMEOUT.toSeconds()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("the server is stopping");
    }
  }

  private synchronized CompletableFuture<T> getOrStartRun() {
    if (lastRun == null || lastRun.isDone()) {
      CompletableFuture<T> run = new CompletableFuture<>();
      lastRun = run;
      loop.execute(() -> task.run(run::complete));
    }
    return lastRun;
  }
}
