package io.orderbus.transport;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future that an event loop completes. A wait for it, or for a dependent stage, on that loop's
 * thread would deadlock, so it throws {@link IllegalStateException} instead.
 */
public final class EventLoopFuture<T> extends CompletableFuture<T> {
  private final Thread eventLoopThread;

  public EventLoopFuture(Thread eventLoopThread) {
    this.eventLoopThread = eventLoopThread;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new EventLoopFuture<>(eventLoopThread);
  }

  @Override
  public T join() {
    checkBlockingAllowed();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkBlockingAllowed();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkBlockingAllowed();
    return super.get(timeout, unit);
  }

  @SuppressWarnings("ReferenceEquality")
  private void checkBlockingAllowed() {
    if (Thread.currentThread() == eventLoopThread && !isDone()) {
      throw new IllegalStateException(
          "join() or get() was called on the event loop that completes the future:"
              + " use thenAccept(), or wait on another thread");
    }
  }
}
