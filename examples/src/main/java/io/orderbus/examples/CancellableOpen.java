package io.orderbus.examples;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * An open that has several steps. Cancelling a stage of a {@link CompletableFuture} does not reach
 * the stages before it, so an abandoned open would continue, and could fence a running instance.
 */
final class CancellableOpen {
  private final CompletableFuture<Void> abandoned = new CompletableFuture<>();

  /** Returns {@code step}. If the open fails or is cancelled, that step is cancelled or closed. */
  <T> CompletableFuture<T> addStep(CompletableFuture<T> step, Consumer<T> closer) {
    var _ =
        abandoned.thenRun(
            () -> {
              step.cancel(false);
              var _ = step.thenAccept(closer);
            });
    return step;
  }

  /** Returns {@code lastStage}, whose failure or cancellation abandons all steps. */
  <T> CompletableFuture<T> finishWith(CompletableFuture<T> lastStage) {
    var _ =
        lastStage.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                abandoned.complete(null);
              }
            });
    return lastStage;
  }
}
