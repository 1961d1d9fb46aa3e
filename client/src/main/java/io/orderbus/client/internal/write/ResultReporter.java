package io.orderbus.client.internal.write;

import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendResult;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import io.orderbus.transport.EventLoopFuture;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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

  private final String streamName;
  private final int streamId;
  private final String producerName;
  private final @Nullable AppendListener listener;
  private final AtomicLong lastFutureId = new AtomicLong();
  private final Map<Long, CompletableFuture<AppendResult>> futures = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<AppendResult.Outcome>> unknownOutcomes =
      new LinkedHashMap<>();
  private final CompletableFuture<Void> termination = new EventLoopFuture<>(Thread.currentThread());
  private long listenerErrorCount;

  /** Call this on the event loop's thread. */
  public ResultReporter(
      String streamName, int streamId, String producerName, @Nullable AppendListener listener) {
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

  void reportTransmit(long correlationId, int flags, long producerEpoch, long sequence) {
    if (!hasFuture(flags)) {
      try {
        getListener().handleTransmit(correlationId, producerEpoch, sequence);
      } catch (Throwable error) {
        logListenerError(error);
      }
    }
  }

  void reportCommitted(long correlationId, int flags, long offset) {
    if (hasFuture(flags)) {
      completeFuture(correlationId, new AppendResult.Committed(offset));
      return;
    }
    try {
      getListener().handleCommitted(correlationId, offset);
    } catch (Throwable error) {
      logListenerError(error);
    }
  }

  public void reportRejected(long correlationId, int flags, RejectReason reason) {
    if (hasFuture(flags)) {
      completeFuture(correlationId, new AppendResult.Rejected(reason));
      return;
    }
    try {
      getListener().handleRejected(correlationId, reason);
    } catch (Throwable error) {
      logListenerError(error);
    }
  }

  public void reportUnknown(long correlationId, int flags, long producerEpoch, long sequence) {
    WriteId writeId = new WriteId(streamName, streamId, producerName, producerEpoch, sequence);
    if (hasFuture(flags)) {
      CompletableFuture<AppendResult.Outcome> outcome =
          new EventLoopFuture<>(Thread.currentThread());
      unknownOutcomes.put(correlationId, outcome);
      takeFuture(correlationId).complete(new AppendResult.Unknown(writeId, outcome));
      return;
    }
    try {
      getListener().handleUnknown(correlationId, writeId);
    } catch (Throwable error) {
      logListenerError(error);
    }
  }

  /** Reports that an unknown write gets no final outcome. */
  void reportExpired(long correlationId, int flags) {
    if (hasFuture(flags)) {
      Objects.requireNonNull(unknownOutcomes.remove(correlationId))
          .completeExceptionally(
              new OrderbusException(
                  Code.EXPIRED,
                  this + " has an unknown write that may have expired: use getAppendOutcome"));
      return;
    }
    try {
      getListener().handleExpired(correlationId);
    } catch (Throwable error) {
      logListenerError(error);
    }
  }

  /** Reports that no result follows. */
  public void reportTermination() {
    for (CompletableFuture<AppendResult.Outcome> outcome : unknownOutcomes.values()) {
      outcome.completeExceptionally(
          new OrderbusException(
              Code.CLOSED, this + " was closed with an unknown write: use getAppendOutcome"));
    }
    unknownOutcomes.clear();
    termination.complete(null);
  }

  @Override
  public String toString() {
    return "producer \"%s\" of stream \"%s\"".formatted(producerName, streamName);
  }

  private void completeFuture(long futureId, AppendResult.Outcome outcome) {
    CompletableFuture<AppendResult.Outcome> unknownOutcome = unknownOutcomes.remove(futureId);
    if (unknownOutcome == null) {
      takeFuture(futureId).complete(outcome);
    } else {
      unknownOutcome.complete(outcome);
    }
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
}
