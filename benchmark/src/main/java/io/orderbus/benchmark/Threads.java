package io.orderbus.benchmark;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the blocking calls of a client library off the load generator's threads. */
public final class Threads {
  private Threads() {}

  /** Runs {@code call} on a new daemon thread. */
  public static <T> CompletableFuture<T> callAsync(Supplier<T> call) {
    return CompletableFuture.supplyAsync(call, task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Runs {@code loop} on a new daemon thread. An exception ends the process, and so the run. */
  public static void startLoop(String threadName, Runnable loop) {
    Thread.ofPlatform()
        .daemon()
        .name(threadName)
        .uncaughtExceptionHandler(
            (thread, exception) -> {
              thread.getThreadGroup().uncaughtException(thread, exception);
              Runtime.getRuntime().halt(1);
            })
        .start(loop);
  }
}
