package io.orderbus.client.internal.snapshot;

import io.netty.buffer.ByteBuf;
import io.orderbus.client.OrderbusException;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.client.Producer;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.AbortSnapshot;
import io.orderbus.protocol.message.Command.BeginSnapshot;
import io.orderbus.protocol.message.Command.CommitSnapshot;
import io.orderbus.protocol.message.Command.StoreSnapshotPart;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.SnapshotBegun;
import io.orderbus.protocol.message.Result.SnapshotCommitted;
import io.orderbus.protocol.message.Result.SnapshotPartStored;
import io.orderbus.protocol.metadata.Snapshot;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores one snapshot. Call a method only when the future of the previous call is done, except
 * {@link #abort}.
 */
final class Upload {
  /** An upload that stays in progress delays nothing but its deletion, so an abort is brief. */
  private static final long ABORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClientServices client;
  private final BrokerChannel channel;
  private final Timeouts timeouts;
  private final Producer producer;
  private final int streamId;
  private final String producerName;
  private final PartWindow window = new PartWindow();

  /** Completes when the next part is stored. After a failure, it stays failed. */
  private CompletableFuture<Void> nextResponse = new CompletableFuture<>();

  private long snapshotId;
  private int nextPartIndex;
  private int inFlightCount;

  Upload(ClientServices client, BrokerChannel channel, Timeouts timeouts, Producer producer) {
    this.client = client;
    this.channel = channel;
    this.timeouts = timeouts;
    this.producer = producer;
    this.streamId = producer.getStreamId();
    this.producerName = client.identifyProducer(producer).producerName();
  }

  /** Begins the upload, and returns the encoder for its parts. */
  CompletableFuture<PartEncoder> begin(long uploadNumber, long offset) {
    long instanceEpoch = producer.getInitialPosition().producerEpoch();
    return channel
        .call(
            () ->
                new BeginSnapshot(
                    streamId,
                    producerName,
                    getProducerEpoch(),
                    instanceEpoch,
                    uploadNumber,
                    offset),
            this::mayBeReopening,
            SnapshotBegun.class,
            timeouts.requestNanos())
        .thenApply(
            begun -> {
              snapshotId = begun.snapshotId();
              return new PartEncoder(streamId, snapshotId);
            });
  }

  /** Sends {@code part}. The future completes when the window has capacity for another. */
  CompletableFuture<Void> sendPart(ByteBuf part) {
    if (nextResponse.isDone()) {
      return nextResponse;
    }
    inFlightCount++;
    channel
        .call(
            new StoreSnapshotPart(streamId, producerName, snapshotId, nextPartIndex++, part),
            SnapshotPartStored.class,
            timeouts.getTransferNanos())
        .whenComplete(this::handleResponse);
    return waitUntil(() -> inFlightCount < window.getPartCount());
  }

  /** Sends the last part of {@code encoder}, commits the snapshot, and closes the channel. */
  CompletableFuture<Snapshot> commit(PartEncoder encoder) {
    ByteBuf lastPart = encoder.finishPart();
    if (lastPart != null) {
      sendPart(lastPart);
    }
    Supplier<Command> commands =
        () ->
            new CommitSnapshot(
                streamId,
                producerName,
                getProducerEpoch(),
                snapshotId,
                encoder.getSizeBytes(),
                encoder.getChecksum());

    return waitUntil(() -> inFlightCount == 0)
        .thenCompose(
            unused ->
                channel
                    .call(
                        commands,
                        this::mayBeReopening,
                        SnapshotCommitted.class,
                        timeouts.getTransferNanos())
                    .exceptionallyCompose(failure -> confirmRefusal(commands.get(), failure)))
        .thenApply(
            committed -> {
              channel.close();
              return committed.snapshot();
            });
  }

  /** Ends the upload unless it is committed, and closes the channel. The future never fails. */
  CompletableFuture<Void> abort() {
    channel.failCalls(new OrderbusException(Code.CLOSED, "the upload is aborted"));
    CompletableFuture<?> request =
        snapshotId == 0
            ? CompletableFuture.completedFuture(null)
            : channel.call(
                new AbortSnapshot(streamId, producerName, snapshotId),
                Result.Done.class,
                ABORT_TIMEOUT_NANOS);
    return request.exceptionally(failure -> null).thenRun(channel::close);
  }

  /**
   * An earlier attempt of a refused commit can still be running on another broker. After an abort
   * it cannot take effect, so another attempt then gives the final outcome.
   */
  private CompletableFuture<SnapshotCommitted> confirmRefusal(Command commit, Throwable failure) {
    if (failure instanceof OrderbusException cause && cause.getCode() == Code.UNAVAILABLE) {
      return CompletableFuture.failedFuture(failure);
    }
    return channel
        .call(
            new AbortSnapshot(streamId, producerName, snapshotId),
            Result.Done.class,
            timeouts.requestNanos())
        .thenCompose(done -> channel.call(commit, SnapshotCommitted.class, timeouts.requestNanos()))
        .exceptionallyCompose(
            error -> CompletableFuture.failedFuture(selectFailure(failure, error)));
  }

  /** Returns {@code refusal} only if {@code error}, which ended its confirmation, confirms it. */
  private static Throwable selectFailure(Throwable refusal, Throwable error) {
    if (!(error.getCause() instanceof OrderbusException cause)) {
      return error;
    }
    return switch (cause.getCode()) {
      case PRECONDITION_FAILED -> refusal;
      case UNAVAILABLE, CLOSED, STREAM_NOT_FOUND, LIMIT_EXCEEDED -> cause;
      default ->
          new OrderbusException(
              Code.UNAVAILABLE, "the snapshot may have been committed: " + cause.getMessage());
    };
  }

  private long getProducerEpoch() {
    return client.identifyProducer(producer).producerEpoch();
  }

  /** The newer epoch that a broker has seen can be one that this instance is opening itself. */
  private boolean mayBeReopening(ErrorCode code) {
    Producer.State state = producer.getState();
    return code == ErrorCode.PRODUCER_FENCED
        && state != Producer.State.FENCED
        && state != Producer.State.CLOSED;
  }

  private void handleResponse(SnapshotPartStored stored, @Nullable Throwable failure) {
    CompletableFuture<Void> response = nextResponse;
    if (failure != null) {
      response.completeExceptionally(failure);
    } else if (!response.isDone()) {
      inFlightCount--;
      window.applyGrant(stored.windowPartCount());
      nextResponse = new CompletableFuture<>();
      response.complete(null);
    }
  }

  private CompletableFuture<Void> waitUntil(BooleanSupplier condition) {
    return !nextResponse.isDone() && condition.getAsBoolean()
        ? CompletableFuture.completedFuture(null)
        : nextResponse.thenCompose(unused -> waitUntil(condition));
  }
}
