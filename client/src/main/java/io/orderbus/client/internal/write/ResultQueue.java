package io.orderbus.client.internal.write;

import io.netty.buffer.ByteBuf;
import io.orderbus.client.AppendListener;
import io.orderbus.transport.ApplicationCallback;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Holds a producer's results until the end of the iteration, and then passes them on in order.
 * While the listener is blocked, its results wait and those of futures pass them, since it may be
 * waiting for one of those.
 */
final class ResultQueue {
  enum ResultType {
    TRANSMITTED,
    COMMITTED,
    REJECTED,
    UNKNOWN,
    EXPIRED
  }

  /** Calls the application. {@code value} is a sequence, an offset or the ordinal of a reason. */
  interface Receiver {
    /** Must not throw, or use the event loop's state. */
    void callListener(ResultType type, long correlationId, long producerEpoch, long value);

    /** Returns the task that completes the write's future. */
    Runnable createCompletion(ResultType type, long futureId, long producerEpoch, long value);

    /** The listener has returned from every {@link ResultType#TRANSMITTED} call. */
    void handleTransmitsReported();

    /** No result follows. */
    void handleEnd();
  }

  /** Type, whether it is for a future, correlation id, producer epoch and value. */
  private static final int RESULT_BYTES = 2 + 3 * Long.BYTES;

  /** Bounds the memory for a listener that never returns, at 1.7 MB plus the accepted writes. */
  private static final int MAX_HELD_COUNT = 1 << 16;

  private static final ResultType[] TYPES = ResultType.values();

  private final EventLoop eventLoop;
  private final CallbackDispatcher dispatcher;
  private final @Nullable AppendListener listener;
  private final Receiver receiver;
  private final DeferredTask dispatchTask;
  private final ChunkQueue results;

  /** The listener's results from a time when it was blocked. They precede {@link #results}. */
  private final ChunkQueue heldResults;

  private final ListenerCall listenerCall = new ListenerCall();
  private volatile boolean full;
  private int heldCount;
  private int pendingTransmitCount;
  private boolean calling;
  private boolean ending;

  ResultQueue(
      EventLoop eventLoop,
      CallbackDispatcher dispatcher,
      @Nullable AppendListener listener,
      Receiver receiver) {
    this.eventLoop = eventLoop;
    this.dispatcher = dispatcher;
    this.listener = listener;
    this.receiver = receiver;
    this.dispatchTask = new DeferredTask(eventLoop, this::dispatchResults);
    this.results = new ChunkQueue(eventLoop.getAllocator());
    this.heldResults = new ChunkQueue(eventLoop.getAllocator());
    dispatcher.addQueue(this);
  }

  void addResult(
      ResultType type, boolean hasFuture, long correlationId, long producerEpoch, long value) {
    results
        .reserve(RESULT_BYTES)
        .writeByte(type.ordinal())
        .writeBoolean(hasFuture)
        .writeLong(correlationId)
        .writeLong(producerEpoch)
        .writeLong(value);
    pendingTransmitCount += type == ResultType.TRANSMITTED ? 1 : 0;
    dispatchTask.request();
  }

  boolean hasPendingTransmit() {
    return pendingTransmitCount > 0;
  }

  /** Returns whether too many results wait for a blocked listener. Thread-safe. */
  boolean isFull() {
    return full;
  }

  /** Ends the queue after its last result. */
  void close() {
    ending = true;
    dispatchTask.request();
  }

  void releaseMemoryIfEmpty() {
    if (results.isEmpty() && heldResults.isEmpty()) {
      results.clear();
      heldResults.clear();
    }
  }

  void resumeListener() {
    if (ending || !heldResults.isEmpty()) {
      dispatchTask.request();
    }
  }

  /** Ends the queue after the event loop has stopped. A blocked listener gets no more results. */
  void flush() {
    ending = false;
    dispatchResults();
    finish();
  }

  private void dispatchResults() {
    while (true) {
      boolean isBlocked = listener != null && dispatcher.isBlocked(listener);
      if (!isBlocked && !heldResults.isEmpty()) {
        full = --heldCount >= MAX_HELD_COUNT;
        dispatchFirst(heldResults);
      } else if (results.isEmpty()) {
        break;
      } else if (isBlocked && !hasFuture(results.getFirstChunk())) {
        ByteBuf chunk = results.getFirstChunk();
        heldResults.reserve(RESULT_BYTES).writeBytes(chunk, chunk.readerIndex(), RESULT_BYTES);
        results.removeBytes(RESULT_BYTES);
        full = ++heldCount >= MAX_HELD_COUNT;
      } else {
        dispatchFirst(results);
      }
    }
    if (ending && !calling && heldResults.isEmpty()) {
      ending = false;
      finish();
    }
  }

  private void dispatchFirst(ChunkQueue queue) {
    ByteBuf chunk = queue.getFirstChunk();
    int index = chunk.readerIndex();
    ResultType type = TYPES[chunk.getByte(index)];
    boolean hasFuture = hasFuture(chunk);
    long correlationId = chunk.getLong(index + 2);
    long producerEpoch = chunk.getLong(index + 2 + Long.BYTES);
    long value = chunk.getLong(index + 2 + 2 * Long.BYTES);
    queue.removeBytes(RESULT_BYTES);
    if (hasFuture) {
      dispatcher.runCompletion(
          receiver.createCompletion(type, correlationId, producerEpoch, value), dispatchTask);
    } else {
      listenerCall.type = type;
      listenerCall.correlationId = correlationId;
      listenerCall.producerEpoch = producerEpoch;
      listenerCall.value = value;
      calling = true;
      eventLoop.runCallback(listenerCall);
      finishCall();
    }
  }

  private void finishCall() {
    calling = false;
    if (listenerCall.type == ResultType.TRANSMITTED && --pendingTransmitCount == 0) {
      receiver.handleTransmitsReported();
    }
  }

  private void finish() {
    results.clear();
    heldResults.clear();
    dispatcher.removeQueue(this);
    receiver.handleEnd();
  }

  private static boolean hasFuture(ByteBuf chunk) {
    return chunk.getBoolean(chunk.readerIndex() + 1);
  }

  /** Reused, since the listener has one call at a time. */
  private final class ListenerCall implements ApplicationCallback {
    ResultType type = ResultType.COMMITTED;
    long correlationId;
    long producerEpoch;
    long value;

    @Override
    public void run() {
      receiver.callListener(type, correlationId, producerEpoch, value);
    }

    @Override
    public void handleBlock(Thread thread) {
      dispatcher.markBlocked(Objects.requireNonNull(listener), thread);
      dispatchTask.request();
    }

    @Override
    public void handleUnblock() {
      finishCall();
      dispatcher.markUnblocked(Objects.requireNonNull(listener));
    }
  }
}
