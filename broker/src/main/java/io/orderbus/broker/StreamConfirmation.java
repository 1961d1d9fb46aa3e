package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Confirms that this broker has not missed a stream's deletion or accepted loss. Either of two
 * proofs suffices, so an outage of the controllers or of the stream alone stops no reader: a
 * linearizable read of the metadata, or a barrier that the same generation commits.
 */
final class StreamConfirmation {
  /** A barrier costs a synced entry, so it is only for controllers that are late. */
  private static final long BARRIER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final BrokerContext broker;
  private final StreamRegistry streams;
  private final StreamMetadata stream;
  private final Runnable onConfirmed;
  private final Consumer<Result> onFailure;
  private Cancellable barrierTimer = Cancellable.NONE;
  private int pendingProofCount = 2;

  /**
   * Prepares a confirmation, which calls one of its callbacks once.
   *
   * @param onConfirmed runs while the broker's metadata is current for the name of {@code stream}
   */
  StreamConfirmation(
      BrokerContext broker,
      StreamRegistry streams,
      StreamMetadata stream,
      Runnable onConfirmed,
      Consumer<Result> onFailure) {
    this.broker = broker;
    this.streams = streams;
    this.stream = stream;
    this.onConfirmed = onConfirmed;
    this.onFailure = onFailure;
  }

  void start() {
    barrierTimer = broker.eventLoop().schedule(BARRIER_DELAY_NANOS, this::requestBarrier);
    broker.controllers().refreshMetadata(result -> handleProof(!(result instanceof Failure)));
  }

  private void requestBarrier() {
    if (!isStreamUnchanged()) {
      handleProof(false);
      return;
    }
    streams
        .getOrCreateStream(stream.streamId())
        .getRole()
        .execute(
            new GetEndOffset(stream.streamId()),
            result ->
                handleProof(
                    result instanceof EndOffset end
                        && end.generation() == stream.getGeneration()
                        && isStreamUnchanged()));
  }

  private boolean isStreamUnchanged() {
    return broker
        .metadata()
        .findStream(stream.streamId())
        .filter(current -> current.getGeneration() == stream.getGeneration())
        .isPresent();
  }

  private void handleProof(boolean isValid) {
    if (pendingProofCount == 0) {
      return;
    }
    pendingProofCount = isValid ? 0 : pendingProofCount - 1;
    if (isValid) {
      barrierTimer.cancel();
      onConfirmed.run();
    } else if (pendingProofCount == 0) {
      onFailure.accept(
          Failure.createUnavailable(
              "broker %s reaches no quorum of controllers, and none of stream %s"
                  .formatted(broker.self().nodeId(), stream.name())));
    }
  }
}
