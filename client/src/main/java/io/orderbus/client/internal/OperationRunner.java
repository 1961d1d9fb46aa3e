package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.EventLoopFuture;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts operations on the event loop for any thread, and waits for them. Thread-safe. */
final class OperationRunner {
  private static final long BLOCKED_LOOP_TIMEOUT_SECONDS = 10;

  private final EventLoop eventLoop;
  private final Thread eventLoopThread = Thread.currentThread();
  private final long timeoutNanos;
  private final Queue<Runnable> submitted = new ConcurrentLinkedQueue<>();
  private final Set<Operation<?>> running = new LinkedHashSet<>();
  private final Set<Operation<?>> clusterOperations = new LinkedHashSet<>();
  private volatile @Nullable String closeMessage;

  /** Call this on the event loop's thread. */
  OperationRunner(EventLoop eventLoop, long timeoutNanos) {
    this.eventLoop = eventLoop;
    this.timeoutNanos = timeoutNanos;
  }

  /** Returns a future that the event loop will complete. */
  <T> CompletableFuture<T> createFuture() {
    return new EventLoopFuture<>(eventLoopThread);
  }

  /** Runs {@code action} on the event loop, and returns the future of its operation. */
  <T> CompletableFuture<T> submit(Consumer<Operation<T>> action) {
    Operation<T> operation =
        new Operation<>(
            eventLoop,
            createFuture(),
            eventLoop.getTimeNanos() + timeoutNanos,
            this::removeOperation);
    submitted.add(() -> startOperation(operation, action));
    // A stopped loop drops tasks. Either close() sees the queued operation, or this sees the
    // message.
    if (closeMessage == null) {
      eventLoop.execute(this::startSubmitted);
    } else {
      startSubmitted();
    }
    return operation.getFuture();
  }

  /** The same for an operation that must not continue in another cluster. */
  <T> CompletableFuture<T> submitToCluster(Consumer<Operation<T>> action) {
    return submit(
        operation -> {
          clusterOperations.add(operation);
          action.accept(operation);
        });
  }

  /** Fails those operations, after the client has moved to another cluster. */
  void failClusterOperations() {
    for (Operation<?> operation : List.copyOf(clusterOperations)) {
      operation.fail(
          Code.UNAVAILABLE,
          "another cluster has become the primary; the command may have taken effect");
    }
  }

  /** Starts an operation and returns its result, or throws its exception. */
  <T> T awaitResult(Supplier<CompletableFuture<T>> starter) {
    checkBlockingAllowed();
    if (Thread.currentThread().isInterrupted()) {
      throw new OrderbusException(Code.INTERRUPTED, "interrupted before the request was sent");
    }
    return awaitFuture(starter.get());
  }

  /** Returns the result of a started operation. An interrupt cancels it. */
  <T> T awaitFuture(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof OrderbusException cause) {
        // A new exception carries the caller's stack trace instead of the event loop's.
        throw new OrderbusException(cause.getCode(), String.valueOf(cause.getMessage()));
      }
      throw new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      future.cancel(false);
      if (!future.isCompletedExceptionally()) {
        // The result may be a producer or a reader, which only the caller can close.
        return future.join();
      }
      throw new OrderbusException(Code.INTERRUPTED, "interrupted while waiting for a request");
    }
  }

  /**
   * Waits for {@code termination} for as long as the event loop runs tasks.
   *
   * @throws IllegalStateException if a callback blocks the loop. Its cause has the loop's stack.
   */
  void awaitClose(CompletableFuture<Void> termination) {
    while (!termination.isDone()) {
      CompletableFuture<Void> probe = CompletableFuture.runAsync(() -> {}, eventLoop::execute);
      termination
          .copy()
          .completeOnTimeout(null, BLOCKED_LOOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
      if (!termination.isDone() && !probe.isDone()) {
        Throwable loopStack = new Throwable("stack of thread " + eventLoopThread.getName());
        loopStack.setStackTrace(eventLoopThread.getStackTrace());
        throw new IllegalStateException(
            "cannot close: a callback has blocked the client's event loop for %d s"
                .formatted(BLOCKED_LOOP_TIMEOUT_SECONDS),
            loopStack);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isEventLoopThread() {
    return Thread.currentThread() == eventLoopThread;
  }

  void checkBlockingAllowed() {
    if (isEventLoopThread()) {
      throw new IllegalStateException(
          "a blocking method was called on the client's event loop: use the non-blocking variant");
    }
  }

  /** Fails all present and future operations with {@code message}. Call it on the event loop. */
  void close(String message) {
    closeMessage = message;
    startSubmitted();
    List.copyOf(running).forEach(operation -> operation.fail(Code.CLOSED, message));
  }

  private void removeOperation(Operation<?> operation) {
    running.remove(operation);
    clusterOperations.remove(operation);
  }

  private void startSubmitted() {
    for (Runnable starter = submitted.poll(); starter != null; starter = submitted.poll()) {
      starter.run();
    }
  }

  /** Runs on the event loop until {@link #close}, and on any thread after it. */
  private <T> void startOperation(Operation<T> operation, Consumer<Operation<T>> action) {
    String message = closeMessage;
    if (message == null) {
      running.add(operation);
      action.accept(operation);
    } else {
      operation.getFuture().completeExceptionally(new OrderbusException(Code.CLOSED, message));
    }
  }
}
