package io.orderbus.client.internal;

import io.orderbus.client.AppendResult;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.internal.snapshot.ClientServices;
import io.orderbus.client.internal.write.ProducerGate;
import io.orderbus.client.internal.write.QuotaLimit;
import io.orderbus.client.internal.write.ResultReporter;
import io.orderbus.client.internal.write.WriteFormat;
import io.orderbus.client.internal.write.WriteRing;
import io.orderbus.protocol.health.ControllerReport.State;
import io.orderbus.protocol.log.BatchFormat;
import io.orderbus.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ConcurrentModificationException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/** The {@link Producer} that an application holds: copies writes into the ring. Thread-safe. */
final class ProducerHandle implements Producer {
  /** Copies exactly {@code recordBytes} of records into the write at {@code index}. */
  private interface RecordEncoder<T> {
    void putRecords(
        ByteBuffer target, int index, T source, long tag, int recordBytes, int recordCount);
  }

  private static final long BACKPRESSURE_PARK_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  private final EventLoop eventLoop;
  private final OperationRunner operations;
  private final WriteRing ring;
  private final long writeTimeoutNanos;
  private final int producerId;
  private final ProducerPosition initialPosition;
  private final ProducerGate gate;
  private final QuotaLimit quota;
  private final ResultReporter reporter;
  private final ApplicationLiveness liveness;
  private final Runnable closeTask;

  /** Call this on the event loop, where {@code closeTask} will run too. */
  ProducerHandle(
      ClientContext context,
      int producerId,
      ProducerPosition initialPosition,
      ProducerGate gate,
      ResultReporter reporter,
      ApplicationLiveness liveness,
      Runnable closeTask) {
    this.eventLoop = context.getEventLoop();
    this.operations = context.getOperations();
    this.ring = context.getWriteRing();
    this.writeTimeoutNanos = context.getConfig().writeTimeout().toNanos();
    this.producerId = producerId;
    this.initialPosition = initialPosition;
    this.gate = gate;
    this.quota = context.getSessions().getQuota();
    this.reporter = reporter;
    this.liveness = liveness;
    this.closeTask = closeTask;
  }

  @Override
  public ProducerPosition getInitialPosition() {
    return initialPosition;
  }

  @Override
  public int getStreamId() {
    return reporter.getStreamId();
  }

  @Override
  public State getState() {
    return gate.getState();
  }

  @Override
  public AppendStatus tryAppendRecord(long tag, ByteBuffer payload, long correlationId) {
    reporter.checkHasListener();
    return offerRecord(tag, payload, correlationId, 0);
  }

  @Override
  public AppendStatus tryAppendBatch(RecordBatch batch, long correlationId) {
    reporter.checkHasListener();
    return offerBatch(batch, correlationId, 0);
  }

  @Override
  public CompletableFuture<AppendResult> appendRecordAsync(long tag, ByteBuffer payload) {
    return appendAsync(futureId -> offerRecord(tag, payload, futureId, WriteFormat.FUTURE_FLAG));
  }

  @Override
  public CompletableFuture<AppendResult> appendBatchAsync(RecordBatch batch) {
    return appendAsync(futureId -> offerBatch(batch, futureId, WriteFormat.FUTURE_FLAG));
  }

  @Override
  public Optional<ProducerPosition> tryResume() {
    if (getState() == State.RECOVERING) {
      // The application waits for the next epoch, which only a live application gets.
      liveness.confirmLiveness();
    }
    return gate.tryResume();
  }

  @Override
  public void enableHalting() {
    gate.enableHalting();
  }

  @Override
  public void confirmLiveness() {
    liveness.confirmLiveness();
  }

  @Override
  public void close() {
    CompletableFuture<Void> closed = closeAsync();
    if (!operations.isEventLoopThread()) {
      operations.awaitClose(closed);
    }
  }

  @Override
  public CompletableFuture<Void> closeAsync() {
    gate.close();
    eventLoop.execute(closeTask);
    return reporter.getTermination().copy();
  }

  boolean isOpenedBy(OperationRunner clientOperations) {
    return operations.equals(clientOperations);
  }

  ClientServices.ProducerIdentity getIdentity() {
    return new ClientServices.ProducerIdentity(
        reporter.getStreamName(), reporter.getProducerName(), gate.getProducerEpoch());
  }

  private CompletableFuture<AppendResult> appendAsync(LongFunction<AppendStatus> offer) {
    CompletableFuture<AppendResult> future = operations.createFuture();
    long futureId = reporter.addFuture(future);
    try {
      long startNanos = eventLoop.getTimeNanos();
      int failureCount = gate.getFailureCount();
      AppendStatus status = offer.apply(futureId);
      while (status == AppendStatus.BACKPRESSURE && canWait(startNanos)) {
        LockSupport.parkNanos(BACKPRESSURE_PARK_NANOS);
        // The space of failed writes would only start a second timeout in the same outage.
        if (gate.getFailureCount() != failureCount && !gate.isClosed()) {
          break;
        }
        status = offer.apply(futureId);
      }
      return switch (status) {
        case ACCEPTED -> future;
        case BACKPRESSURE ->
            throw new OrderbusException(
                Code.BACKPRESSURE,
                reporter
                    + (quota.hasCapacity(eventLoop)
                        ? " has a full queue, or its stream is overloaded"
                        : " has used up its client's append quota"));
        case CLOSED -> throw new OrderbusException(Code.CLOSED, reporter + " is closed");
      };
    } catch (RuntimeException | Error e) {
      reporter.removeFuture(futureId);
      throw e;
    }
  }

  private boolean canWait(long startNanos) {
    return !operations.isEventLoopThread()
        && !Thread.currentThread().isInterrupted()
        && eventLoop.getTimeNanos() - startNanos < writeTimeoutNanos;
  }

  private AppendStatus offerRecord(long tag, ByteBuffer payload, long correlationId, int flags) {
    int payloadLength = payload.remaining();
    if (payloadLength > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record length=%d exceeds the limit of %d bytes"
              .formatted(payloadLength, MAX_RECORD_BYTES));
    }
    int recordBytes = BatchFormat.getRecordBytes(tag, payloadLength);
    return offerWrite(
        ProducerHandle::putRecord, payload, tag, recordBytes, 1, correlationId, flags);
  }

  private AppendStatus offerBatch(RecordBatch batch, long correlationId, int flags) {
    int recordCount = batch.getRecordCount();
    if (recordCount == 0) {
      throw new IllegalArgumentException("batch has no record");
    }
    int cursorFlag = batch.hasCursor() ? WriteFormat.CURSOR_FLAG : 0;
    return offerWrite(
        ProducerHandle::putBatch,
        batch,
        NO_TAG,
        batch.getByteCount(),
        recordCount,
        correlationId,
        flags | cursorFlag);
  }

  /** If the copy of {@code source} throws, the write leaves nothing reserved. */
  private <T> AppendStatus offerWrite(
      RecordEncoder<T> encoder,
      T source,
      long tag,
      int recordBytes,
      int recordCount,
      long correlationId,
      int flags) {
    int length = WriteFormat.HEADER_BYTES + recordBytes;
    if (!quota.hasCapacity(eventLoop) || !gate.tryReserve(length)) {
      return gate.isClosed() ? AppendStatus.CLOSED : AppendStatus.BACKPRESSURE;
    }
    int index = ring.tryClaim(length);
    if (index == WriteRing.FULL && mustWaitForRing(flags, length)) {
      gate.releaseBytes(length);
      return AppendStatus.BACKPRESSURE;
    }
    quota.chargeBytes(recordBytes, eventLoop);
    try {
      if (index == WriteRing.FULL) {
        ring.addToOverflow(
            length,
            target -> {
              encoder.putRecords(target, 0, source, tag, recordBytes, recordCount);
              putHeader(target, 0, correlationId, flags, recordCount);
            });
        return AppendStatus.ACCEPTED;
      }
      encoder.putRecords(ring.getBuffer(), index, source, tag, recordBytes, recordCount);
      putHeader(ring.getBuffer(), index, correlationId, flags, recordCount);
    } catch (RuntimeException | Error e) {
      if (index != WriteRing.FULL) {
        ring.discardRange(index, length);
      }
      gate.releaseBytes(length);
      throw e;
    }
    ring.publish(index, length);
    return AppendStatus.ACCEPTED;
  }

  /**
   * Returns whether a write waits for the ring instead of using the overflow queue. No budget
   * counts a future's heap, so the ring bounds the futures that accumulate behind slow callbacks.
   */
  private boolean mustWaitForRing(int flags, int length) {
    return (flags & WriteFormat.FUTURE_FLAG) != 0
        && !operations.isEventLoopThread()
        && ring.canHold(length);
  }

  private static void putRecord(
      ByteBuffer target,
      int index,
      ByteBuffer payload,
      long tag,
      int recordBytes,
      int unusedRecordCount) {
    int payloadLength = recordBytes - BatchFormat.getRecordBytes(tag, 0);
    BatchFormat.putRecord(target, index + WriteFormat.HEADER_BYTES, tag, payload, payloadLength);
  }

  private static void putBatch(
      ByteBuffer target,
      int index,
      RecordBatch batch,
      long unusedTag,
      int recordBytes,
      int recordCount) {
    batch.copyRecordsTo(target, index + WriteFormat.HEADER_BYTES, recordBytes);
    target.putLong(index + WriteFormat.CURSOR, batch.getCursor());
    if (batch.getByteCount() != recordBytes || batch.getRecordCount() != recordCount) {
      throw new ConcurrentModificationException(
          "another thread changed the batch during its append");
    }
  }

  private void putHeader(
      ByteBuffer target, int index, long correlationId, int flags, int recordCount) {
    int generation = gate.getGeneration((flags & WriteFormat.CURSOR_FLAG) != 0);
    target
        .putInt(index + WriteFormat.PRODUCER_ID, producerId)
        .putLong(index + WriteFormat.CORRELATION_ID, correlationId)
        .putLong(index + WriteFormat.DEADLINE, eventLoop.getTimeNanos() + writeTimeoutNanos)
        .putInt(index + WriteFormat.GENERATION, generation)
        .putShort(index + WriteFormat.FLAGS, (short) flags)
        .putShort(index + WriteFormat.RECORD_COUNT, (short) recordCount);
  }
}
