package io.orderbus.client.internal.write;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import io.orderbus.client.internal.write.ResultQueue.ResultType;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.EventLoopFuture;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes a producer's results to the application: to a write's future if it has one, and otherwise
 * to the listener, whose exceptions it contains. Futures are added and removed on any thread.
 */
public final class ResultReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResultReporter.class);

  private static final RejectReason[] REASONS = RejectReason.values();

  private final EventLoop eventLoop;
  private final CallbackDispatcher dispatcher;
  private final ResultQueue results;
  private final boolean handlesTransmit;
  private final Runnable onTransmitsReported;
  private final String streamName;
  private final int streamId;
  private final String producerName;
  private final @Nullable AppendListener listener;
  private final AtomicLong lastFutureId = new AtomicLong();
  private final Map<Long, CompletableFuture<AppendResult>> futures = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<AppendResult.Outcome>> unknownOutcomes =
      new LinkedHashMap<>();
  private final CompletableFuture<Void> termination;
  private long listenerErrorCount;

  /** {@code onTransmitsReported} runs whenever {@link #hasPendingTransmit} becomes false. */
  public ResultReporter(
      EventLoop eventLoop,
      CallbackDispatcher dispatcher,
      String streamName,
      int streamId,
      String producerName,
      @Nullable AppendListener listener,
      Runnable onTransmitsReported) {
    this.eventLoop = eventLoop;
    this.dispatcher = dispatcher;
    this.results = new ResultQueue(eventLoop, dispatcher, listener, new Receiver());
    this.handlesTransmit = listener != null && overridesHandleTransmit(listener);
    this.onTransmitsReported = onTransmitsReported;
    this.termination = new EventLoopFuture<>(eventLoop);
    this.streamName = streamName;
    this.streamId = streamId;
    this.producerName = producerName;
    this.listener = listener;
  }

  public String getStreamName() {
    return streamName;
  }

  public String getProducerName() {
    return producerName;
  }

  public int getStreamId() {
    return streamId;
  }

  public void checkHasListener() {
    if (listener == null) {
      throw new IllegalStateException(this + " was opened without an AppendListener");
    }
  }

  /** Returns the correlation id of {@code future}. */
  public long addFuture(CompletableFuture<AppendResult> future) {
    long futureId = lastFutureId.incrementAndGet();
    futures.put(futureId, future);
    return futureId;
  }

  public void removeFuture(long futureId) {
    futures.remove(futureId);
  }

  /** Returns a future that completes after the last result. */
  public CompletableFuture<Void> getTermination() {
    return termination;
  }

  /** Returns the thread that the listener blocks. Thread-safe. */
  public Optional<Thread> findBlockedThread() {
    return listener == null ? Optional.empty() : dispatcher.findBlockedThread(listener);
  }

  /** Returns whether a blocked listener has too many results waiting. Thread-safe. */
  public boolean isListenerFull() {
    return results.isFull();
  }

  /** Returns whether a write must not leave the process, since the listener has not seen its id. */
  public boolean hasPendingTransmit() {
    return results.hasPendingTransmit();
  }

  public void releaseMemoryIfIdle() {
    results.releaseMemoryIfEmpty();
  }

  void reportTransmit(long correlationId, int flags, long producerEpoch, long sequence) {
    if (handlesTransmit && !hasFuture(flags)) {
      results.addResult(ResultType.TRANSMITTED, false, correlationId, producerEpoch, sequence);
    }
  }

  void reportCommitted(long correlationId, int flags, long offset) {
    results.addResult(ResultType.COMMITTED, hasFuture(flags), correlationId, 0, offset);
  }

  public void reportRejected(long correlationId, int flags, RejectReason reason) {
    results.addResult(ResultType.REJECTED, hasFuture(flags), correlationId, 0, reason.ordinal());
  }

  public void reportUnknown(long correlationId, int flags, long producerEpoch, long sequence) {
    results.addResult(ResultType.UNKNOWN, hasFuture(flags), correlationId, producerEpoch, sequence);
  }

  /** Reports that an unknown write gets no final outcome. */
  void reportExpired(long correlationId, int flags) {
    results.addResult(ResultType.EXPIRED, hasFuture(flags), correlationId, 0, 0);
  }

  /** Reports that no result follows. */
  public void reportTermination() {
    results.close();
  }

  @Override
  public String toString() {
    return "producer \"%s\" of stream \"%s\"".formatted(producerName, streamName);
  }

  private Runnable createOutcomeCompletion(long futureId, AppendResult.Outcome outcome) {
    CompletableFuture<? super AppendResult.Outcome> future =
        unknownOutcomes.containsKey(futureId) ? takeOutcome(futureId) : takeFuture(futureId);
    return () -> future.complete(outcome);
  }

  private Runnable createUnknownCompletion(long futureId, WriteId writeId) {
    CompletableFuture<AppendResult.Outcome> outcome = new EventLoopFuture<>(eventLoop);
    unknownOutcomes.put(futureId, outcome);
    CompletableFuture<AppendResult> future = takeFuture(futureId);
    return () -> future.complete(new AppendResult.Unknown(writeId, outcome));
  }

  private Runnable createFailure(CompletableFuture<?> outcome, Code code, String description) {
    return () ->
        outcome.completeExceptionally(
            new OrderbusException(code, this + " " + description + ": use getAppendOutcome"));
  }

  private WriteId createWriteId(long producerEpoch, long sequence) {
    return new WriteId(streamName, streamId, producerName, producerEpoch, sequence);
  }

  private CompletableFuture<AppendResult.Outcome> takeOutcome(long futureId) {
    return Objects.requireNonNull(unknownOutcomes.remove(futureId));
  }

  private CompletableFuture<AppendResult> takeFuture(long futureId) {
    return Objects.requireNonNull(futures.remove(futureId), "write already has a result");
  }

  private AppendListener getListener() {
    return Objects.requireNonNull(listener);
  }

  private void logListenerError(Throwable error) {
    // A listener that throws for every write must not flood the log.
    if (Long.bitCount(++listenerErrorCount) == 1) {
      LOGGER.error("listener of {} threw: errorCount={}", this, listenerErrorCount, error);
    }
  }

  private static boolean hasFuture(int flags) {
    return (flags & WriteFormat.FUTURE_FLAG) != 0;
  }

  /** The writes of a listener that keeps the empty default need not wait for its call. */
  private static boolean overridesHandleTransmit(AppendListener listener) {
    try {
      return !listener
          .getClass()
          .getMethod("handleTransmit", long.class, long.class, long.class)
          .getDeclaringClass()
          .equals(AppendListener.class);
    } catch (NoSuchMethodException e) {
      throw new AssertionError(e);
    }
  }

  private final class Receiver implements ResultQueue.Receiver {
    @Override
    public void callListener(ResultType type, long correlationId, long producerEpoch, long value) {
      try {
        switch (type) {
          case TRANSMITTED -> getListener().handleTransmit(correlationId, producerEpoch, value);
          case COMMITTED -> getListener().handleCommitted(correlationId, value);
          case REJECTED -> getListener().handleRejected(correlationId, REASONS[(int) value]);
          case UNKNOWN ->
              getListener().handleUnknown(correlationId, createWriteId(producerEpoch, value));
          case EXPIRED -> getListener().handleExpired(correlationId);
        }
      } catch (Throwable error) {
        logListenerError(error);
      }
    }

    @Override
    public Runnable createCompletion(
        ResultType type, long futureId, long producerEpoch, long value) {
      return switch (type) {
        case TRANSMITTED -> throw new IllegalArgumentException("a future has no transmit call");
        case COMMITTED -> createOutcomeCompletion(futureId, new AppendResult.Committed(value));
        case REJECTED ->
            createOutcomeCompletion(futureId, new AppendResult.Rejected(REASONS[(int) value]));
        case UNKNOWN -> createUnknownCompletion(futureId, createWriteId(producerEpoch, value));
        case EXPIRED ->
            createFailure(
                takeOutcome(futureId), Code.EXPIRED, "has an unknown write that may have expired");
      };
    }

    @Override
    public void handleTransmitsReported() {
      onTransmitsReported.run();
    }

    @Override
    public void handleEnd() {
      for (CompletableFuture<AppendResult.Outcome> outcome : unknownOutcomes.values()) {
        dispatcher.addCompletion(
            createFailure(outcome, Code.CLOSED, "was closed with an unknown write"));
      }
      unknownOutcomes.clear();
      dispatcher.addCompletion(() -> termination.complete(null));
    }
  }
}
