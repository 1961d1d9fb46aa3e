package io.orderbus.rig.load;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that is repeated until it succeeds; the session's timeouts bound the repetition. */
final class RetriedRequest<T> {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetriedRequest.class);
  private static final long MIN_ATTEMPT_INTERVAL_NANOS = 100_000_000;

  private final String description;
  private final Supplier<CompletableFuture<T>> sender;
  private @Nullable CompletableFuture<T> attempt;
  private long attemptNanoTime;

  RetriedRequest(String description, Supplier<CompletableFuture<T>> sender) {
    this.description = description;
    this.sender = sender;
  }

  /** Returns the result, or null if there is none yet. The first call sends the request. */
  @Nullable T pollResult() {
    if (attempt != null
        && attempt.isCompletedExceptionally()
        && System.nanoTime() - attemptNanoTime >= MIN_ATTEMPT_INTERVAL_NANOS) {
      LOGGER.warn("Retrying {}: {}", description, attempt.exceptionNow().toString());
      attempt = null;
    }
    if (attempt == null) {
      attemptNanoTime = System.nanoTime();
      attempt = sender.get();
    }
    return attempt.isDone() && !attempt.isCompletedExceptionally() ? attempt.resultNow() : null;
  }
}
