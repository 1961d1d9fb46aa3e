package io.orderbus.broker.snapshot;

import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.message.Command.DescribeProducer;
import io.orderbus.protocol.message.Command.RemoveSnapshot;
import io.orderbus.protocol.message.Command.SnapshotChange;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.ClusterDescribed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.ProducerInfo;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The steps of one client request. A step that fails answers the client, and calls no continuation.
 */
final class SnapshotRequest {
  private final BrokerContext broker;
  private final BiConsumer<StreamCommand, Consumer<Result>> owners;
  private final int streamId;
  private final Consumer<Result> callback;

  SnapshotRequest(
      BrokerContext broker,
      BiConsumer<StreamCommand, Consumer<Result>> owners,
      int streamId,
      Consumer<Result> callback) {
    this.broker = broker;
    this.owners = owners;
    this.streamId = streamId;
    this.callback = callback;
  }

  void complete(Result result) {
    callback.accept(result);
  }

  void fail(ErrorCode code, String message) {
    complete(new Failure(code, message));
  }

  void handleStoreFailure(RuntimeException failure) {
    fail(ErrorCode.UNAVAILABLE, "object store request failed: " + failure.getMessage());
  }

  /**
   * Answers with {@code result} once a restore would also find that outcome of {@code snapshot}.
   */
  void completeAfterMarker(Marker marker, Snapshot snapshot, Result result) {
    broker
        .archive()
        .getSnapshots()
        .storeMarker(marker, streamId, snapshot, () -> complete(result), this::handleStoreFailure);
  }

  /** Passes on the stream's metadata after a linearizable read. */
  void readMetadata(Consumer<StreamMetadata> continuation) {
    broker
        .controllers()
        .refreshMetadata(
            expectResult(
                ClusterDescribed.class,
                _ -> useCachedMetadata(/* minSnapshotId= */ 0, continuation)));
  }

  /**
   * Passes on this broker's metadata of the stream within this call, if it has reached {@code
   * minSnapshotId}.
   */
  void useCachedMetadata(long minSnapshotId, Consumer<StreamMetadata> continuation) {
    Optional<StreamMetadata> tombstone = broker.metadata().findDeletedStream(streamId);
    if (tombstone.isPresent()) {
      fail(ErrorCode.STREAM_NOT_FOUND, "stream %s was deleted".formatted(tombstone.get().name()));
      return;
    }
    broker
        .metadata()
        .findStream(streamId)
        .filter(stream -> stream.getSnapshots().lastSnapshotId() >= minSnapshotId)
        .ifPresentOrElse(
            continuation,
            () ->
                fail(
                    ErrorCode.UNAVAILABLE,
                    "broker %s has stale metadata of streamId=%d"
                        .formatted(broker.self().nodeId(), streamId)));
  }

  /**
   * Continues if {@code producerEpoch} is the newest. The owner answers after a barrier, which a
   * stale owner cannot commit.
   */
  void checkProducerEpoch(String producerName, long producerEpoch, Runnable continuation) {
    callOwner(
        new DescribeProducer(streamId, producerName),
        ProducerInfo.class,
        producer -> {
          if (producer.producerEpoch() == producerEpoch) {
            continuation.run();
          } else {
            fail(
                ErrorCode.PRODUCER_FENCED,
                "producer %s is fenced: it is at producerEpoch=%d, not %d"
                    .formatted(producerName, producer.producerEpoch(), producerEpoch));
          }
        });
  }

  <R extends Result> void callOwner(
      StreamCommand command, Class<R> resultType, Consumer<R> continuation) {
    owners.accept(command, expectResult(resultType, continuation));
  }

  void applyChange(SnapshotChange change, Runnable continuation) {
    broker.controllers().call(change, expectResult(Result.Done.class, _ -> continuation.run()));
  }

  /**
   * Continues once the targets have recorded all that {@code stream} shows. The metadata shows a
   * change earlier, and only the answer to a command waits for that, so this sends one without
   * effect. Its failure says nothing about the snapshot.
   */
  void waitUntilRecorded(StreamMetadata stream, Runnable continuation) {
    broker
        .controllers()
        .call(
            new RemoveSnapshot(
                stream.version(), streamId, /* snapshotId= */ 0, /* committed= */ false),
            result -> {
              if (result instanceof Failure failure) {
                fail(ErrorCode.UNAVAILABLE, failure.message());
              } else {
                continuation.run();
              }
            });
  }

  private <R extends Result> Consumer<Result> expectResult(
      Class<R> resultType, Consumer<R> continuation) {
    return result -> {
      if (resultType.isInstance(result)) {
        continuation.accept(resultType.cast(result));
      } else {
        complete(result);
      }
    };
  }
}
