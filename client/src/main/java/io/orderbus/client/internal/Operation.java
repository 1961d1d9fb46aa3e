package io.orderbus.client.internal;

import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call of the application: successive requests under one deadline, and a future. Once that is
 * complete, by a cancellation for example, nothing more is sent.
 */
final class Operation<T> {
  private final EventLoop eventLoop;
  private final long deadlineNanos;
  private final Consumer<Operation<?>> completionHandler;
  private final CompletableFuture<T> future;
  private Cancellable request = Cancellable.NONE;
  private @Nullable Runnable deletionHandler;
  private Runnable finishHandler = () -> {};

  Operation(
      EventLoop eventLoop,
      CompletableFuture<T> future,
      long deadlineNanos,
      Consumer<Operation<?>> completionHandler) {
    this.eventLoop = eventLoop;
    this.future = future;
    this.deadlineNanos = deadlineNanos;
    this.completionHandler = completionHandler;
  }

  CompletableFuture<T> getFuture() {
    return future;
  }

  /** Sends {@code command}, and passes any result to {@code callback}. */
  void call(Supplier<List<BrokerLink>> brokers, Command command, Consumer<Result> callback) {
    callWithin(getRemainingNanos(), brokers, command, callback);
  }

  /** The same, with a timeout that is at most {@link #getRemainingNanos}. */
  void callWithin(
      long timeoutNanos,
      Supplier<List<BrokerLink>> brokers,
      Command command,
      Consumer<Result> callback) {
    request =
        RetriedRequest.start(
            eventLoop,
            brokers,
            command,
            eventLoop.getTimeNanos() + timeoutNanos,
            future::isDone,
            callback);
  }

  /**
   * Sends a command whose effect {@code callback} must undo if the application no longer wants it.
   * So the request outlasts the client's close, until the caller cancels it.
   */
  Cancellable callDetached(
      Supplier<List<BrokerLink>> brokers, Command command, Consumer<Result> callback) {
    return RetriedRequest.start(
        eventLoop, brokers, command, deadlineNanos, future::isDone, callback);
  }

  long getRemainingNanos() {
    return deadlineNanos - eventLoop.getTimeNanos();
  }

  /** Makes the next {@link ErrorCode#STREAM_NOT_FOUND} run {@code handler} instead of failing. */
  void recoverFromDeletion(Runnable handler) {
    deletionHandler = handler;
  }

  /** Replaces the handler that runs once, when this operation completes or fails. */
  void setFinishHandler(Runnable handler) {
    finishHandler = handler;
  }

  /** Sends {@code command}, and fails this operation unless the result has {@code resultType}. */
  <R extends Result> void call(
      Supplier<List<BrokerLink>> brokers,
      Command command,
      Class<R> resultType,
      Consumer<R> callback) {
    call(
        brokers,
        command,
        result -> {
          if (resultType.isInstance(result)) {
            callback.accept(resultType.cast(result));
          } else {
            fail(result);
          }
        });
  }

  /** Returns false if the application has cancelled the future, and so will not get the value. */
  boolean complete(@Nullable T value) {
    finish();
    return future.complete(value);
  }

  /** Fails with a {@link Result.Failure}, or with a result of an unexpected type. */
  void fail(Result result) {
    Runnable handler = deletionHandler;
    if (handler != null
        && result instanceof Result.Failure failure
        && failure.code() == ErrorCode.STREAM_NOT_FOUND) {
      deletionHandler = null;
      handler.run();
    } else {
      fail(toException(result));
    }
  }

  void fail(Code code, String message) {
    fail(new OrderbusException(code, message));
  }

  void fail(Throwable failure) {
    finish();
    future.completeExceptionally(failure);
  }

  /** Returns the exception for a {@link Result.Failure}, or for a result of an unexpected type. */
  static OrderbusException toException(Result result) {
    return result instanceof Result.Failure failure
        ? new OrderbusException(toCode(failure.code()), failure.message())
        : new OrderbusException(
            Code.CORRUPT_DATA, "unexpected result " + result.getClass().getSimpleName());
  }

  private void finish() {
    request.cancel();
    completionHandler.accept(this);
    Runnable handler = finishHandler;
    finishHandler = () -> {};
    handler.run();
  }

  private static Code toCode(ErrorCode code) {
    return switch (code) {
      case INVALID_ARGUMENT -> Code.INVALID_ARGUMENT;
      case STREAM_NOT_FOUND -> Code.STREAM_NOT_FOUND;
      case STREAM_EXISTS -> Code.STREAM_EXISTS;
      case NODE_NOT_FOUND -> Code.NODE_NOT_FOUND;
      case PRECONDITION_FAILED, PRODUCER_FENCED -> Code.PRECONDITION_FAILED;
      case LIMIT_EXCEEDED -> Code.LIMIT_EXCEEDED;
      case PERMISSION_DENIED -> Code.PERMISSION_DENIED;
      case EXPIRED -> Code.EXPIRED;
      case DATA_LOST -> Code.DATA_LOST;
      case UNREADABLE -> Code.UNREADABLE;
      default -> Code.UNAVAILABLE;
    };
  }
}
