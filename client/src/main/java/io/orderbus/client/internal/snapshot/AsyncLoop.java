package io.orderbus.client.internal.snapshot;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Repeats an asynchronous step. Nested {@code thenCompose} calls would retain a future for each
 * repetition.
 */
final class AsyncLoop {
  private AsyncLoop() {}

  /**
   * Runs {@code step} while {@code condition} holds. The future fails with the first step that
   * does.
   */
  static CompletableFuture<Void> repeatWhile(
      BooleanSupplier condition, Supplier<CompletableFuture<?>> step) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    runStep(condition, step, completion);
    return completion;
  }

  private static void runStep(
      BooleanSupplier condition,
      Supplier<CompletableFuture<?>> step,
      CompletableFuture<Void> completion) {
    if (!condition.getAsBoolean()) {
      completion.complete(null);
      return;
    }
    step.get()
        .thenRun(() -> runStep(condition, step, completion))
        .exceptionally(
            failure -> {
              completion.completeExceptionally(failure);
              return null;
            });
  }
}
