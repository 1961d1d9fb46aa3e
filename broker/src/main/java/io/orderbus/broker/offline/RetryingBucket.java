package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;

/** A {@link Bucket} that makes a few attempts at each request to a thread-safe {@code store}. */
public record RetryingBucket(ObjectStore store) implements Bucket {
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);

  @Override
  public Page listPage(String prefix, String startAfter) {
    return runRequest(
        "list " + prefix,
        result ->
            store.list(
                prefix,
                startAfter,
                ObjectStore.ALL_KEYS,
                result::complete,
                result::completeExceptionally));
  }

  @Override
  public <T> T readObject(Summary object, Function<ByteBuf, T> decoder) {
    return runRequest(
        "read " + object.key(),
        result -> store.get(object, decoder, result::complete, result::completeExceptionally));
  }

  @Override
  public void writeObject(String key, ByteBuf content) {
    RetryingBucket.<String>runRequest(
        "write " + key,
        result ->
            store.put(
                key,
                content::retainedSlice,
                () -> result.complete(key),
                result::completeExceptionally));
  }

  private static <T> T runRequest(String description, Consumer<CompletableFuture<T>> request) {
    for (int attemptCount = 1; ; attemptCount++) {
      CompletableFuture<T> result = new CompletableFuture<>();
      request.accept(result);
      try {
        return result.join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof RuntimeException failure
            && ObjectStore.isObjectFailure(failure)) {
          throw failure;
        } else if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new UnavailableException(description, result.exceptionNow());
        }
        LockSupport.parkNanos(FIRST_RETRY_DELAY.toNanos() << (attemptCount - 1));
      }
    }
  }
}
