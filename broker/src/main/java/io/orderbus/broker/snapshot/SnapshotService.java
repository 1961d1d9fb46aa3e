package io.orderbus.broker.snapshot;

import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.message.Command.AbortSnapshot;
import io.orderbus.protocol.message.Command.BeginSnapshot;
import io.orderbus.protocol.message.Command.CheckSnapshot;
import io.orderbus.protocol.message.Command.CommitSnapshot;
import io.orderbus.protocol.message.Command.DeleteSnapshot;
import io.orderbus.protocol.message.Command.GetEndOffset;
import io.orderbus.protocol.message.Command.ListSnapshots;
import io.orderbus.protocol.message.Command.ReadSnapshotPart;
import io.orderbus.protocol.message.Command.RecordSnapshotUpload;
import io.orderbus.protocol.message.Command.RemoveSnapshot;
import io.orderbus.protocol.message.Command.SnapshotCommand;
import io.orderbus.protocol.message.Command.StoreSnapshotPart;
import io.orderbus.protocol.message.Command.StreamCommand;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EndOffset;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SnapshotBegun;
import io.orderbus.protocol.message.Result.SnapshotsListed;
import io.orderbus.protocol.message.SnapshotAdmission;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Connection;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Executes the clients' snapshot commands. */
public final class SnapshotService {
  private final BrokerContext broker;
  private final BiConsumer<StreamCommand, Consumer<Result>> owners;
  private final PartTransfers transfers;

  /** Creates a service that sends commands to a stream's owner through {@code owners}. */
  public SnapshotService(BrokerContext broker, BiConsumer<StreamCommand, Consumer<Result>> owners) {
    this.broker = broker;
    this.owners = owners;
    this.transfers = new PartTransfers(broker.eventLoop(), broker.archive().getSnapshots());
  }

  public void executeCommand(
      Connection connection, SnapshotCommand command, Consumer<Result> callback) {
    var request = new SnapshotRequest(broker, owners, command.streamId(), callback);
    switch (command) {
      case CheckSnapshot check ->
          request.readMetadata(
              stream ->
                  SnapshotAdmission.findRefusal(stream, check.producerName(), check.offset())
                      .ifPresentOrElse(
                          request::complete, () -> request.complete(new Result.Done())));
      case BeginSnapshot begin -> request.readMetadata(_ -> beginUpload(request, begin));
      case StoreSnapshotPart store ->
          request.useCachedMetadata(
              store.snapshotId(), stream -> storePart(connection, request, stream, store));
      case CommitSnapshot commit ->
          request.readMetadata(stream -> new SnapshotCommit(broker, request, commit).start(stream));
      case AbortSnapshot abort ->
          request.readMetadata(stream -> abortUpload(request, stream, abort));
      case ListSnapshots _ ->
          request.readMetadata(
              stream -> request.complete(new SnapshotsListed(stream.getSnapshots().committed())));
      case ReadSnapshotPart read ->
          request.useCachedMetadata(
              read.snapshotId(), stream -> readPart(connection, request, stream, read));
      case DeleteSnapshot delete ->
          request.readMetadata(stream -> deleteSnapshot(request, stream, delete.snapshotId()));
    }
  }

  private static void deleteSnapshot(
      SnapshotRequest request, StreamMetadata stream, long snapshotId) {
    Snapshot snapshot = stream.findKnownSnapshot(snapshotId).orElse(null);
    if (snapshot == null) {
      request.waitUntilRecorded(stream, () -> request.complete(new Result.Done()));
      return;
    }
    Runnable removeSnapshot =
        () ->
            request.applyChange(
                new RemoveSnapshot(
                    stream.version(), stream.streamId(), snapshotId, /* committed= */ true),
                () -> request.completeAfterMarker(Marker.DELETION, snapshot, new Result.Done()));
    // The commit of a store that has timed out can still arrive. A repeated deletion aborts
    // nothing.
    stream.getSnapshots().uploads().stream()
        .filter(upload -> upload.producerName().equals(snapshot.getProducerName()))
        .filter(_ -> stream.getSnapshots().findCommitted(snapshotId).isPresent())
        .findFirst()
        .ifPresentOrElse(
            upload ->
                request.applyChange(
                    new RemoveSnapshot(
                        stream.version(),
                        stream.streamId(),
                        upload.snapshotId(),
                        /* committed= */ false),
                    removeSnapshot),
            removeSnapshot);
  }

  private void beginUpload(SnapshotRequest request, BeginSnapshot begin) {
    if (begin.instanceEpoch() < 1 || begin.instanceEpoch() > begin.producerEpoch()) {
      request.fail(
          ErrorCode.INVALID_ARGUMENT,
          "instanceEpoch=%d must be from 1 to producerEpoch=%d"
              .formatted(begin.instanceEpoch(), begin.producerEpoch()));
      return;
    }
    request.checkProducerEpoch(
        begin.producerName(),
        begin.producerEpoch(),
        () ->
            request.callOwner(
                new GetEndOffset(begin.streamId()),
                EndOffset.class,
                end -> recordUpload(request, begin, end)));
  }

  private void recordUpload(SnapshotRequest request, BeginSnapshot begin, EndOffset end) {
    if (begin.offset() > end.endOffset()) {
      request.fail(
          ErrorCode.INVALID_ARGUMENT,
          "the snapshot's offset=%d is beyond the stream's end_offset=%d"
              .formatted(begin.offset(), end.endOffset()));
      return;
    }
    var upload =
        new SnapshotUpload(
            begin.producerName(),
            /* snapshotId= */ 0,
            begin.instanceEpoch(),
            begin.uploadNumber(),
            begin.offset(),
            end.endIndex(),
            broker.controllers().getClock().getTimeMicros());
    request.applyChange(
        new RecordSnapshotUpload(broker.metadata().getVersion(), begin.streamId(), upload),
        () -> request.readMetadata(stream -> request.complete(getBeginResult(stream, begin))));
  }

  /** If a later upload has replaced this one meanwhile, the client's retry gets the refusal. */
  private static Result getBeginResult(StreamMetadata stream, BeginSnapshot begin) {
    return stream
        .getSnapshots()
        .findLastUpload(begin.producerName())
        .filter(
            upload ->
                upload.instanceEpoch() == begin.instanceEpoch()
                    && upload.uploadNumber() == begin.uploadNumber())
        .<Result>map(upload -> new SnapshotBegun(upload.snapshotId()))
        .orElse(Failure.createUnavailable("another upload has begun meanwhile"));
  }

  private void storePart(
      Connection connection,
      SnapshotRequest request,
      StreamMetadata stream,
      StoreSnapshotPart store) {
    var part = new SnapshotPart(store.streamId(), store.snapshotId(), store.partIndex());
    if (stream.isMirror()) {
      request.complete(Failure.createStandbyRefusal());
    } else if (stream
        .getSnapshots()
        .findUpload(store.producerName(), store.snapshotId())
        .isEmpty()) {
      request.complete(Failure.createUploadEnded(store.producerName(), store.snapshotId()));
    } else if (part.partIndex() < 0 || part.partIndex() >= SnapshotPart.MAX_PART_COUNT) {
      request.fail(
          ErrorCode.LIMIT_EXCEEDED,
          "partIndex=%d is outside a snapshot's limit of %d bytes"
              .formatted(part.partIndex(), Limits.MAX_SNAPSHOT_BYTES));
    } else if (!part.isIntact(store.part())) {
      // The client still has the part, so its retry repairs a corruption in transit.
      request.fail(ErrorCode.UNAVAILABLE, "checksum mismatch: " + part);
    } else {
      transfers.storePart(
          connection, part, store.part(), request::complete, request::handleStoreFailure);
    }
  }

  private void abortUpload(SnapshotRequest request, StreamMetadata stream, AbortSnapshot abort) {
    // The client's right covers only the uploads of producerName.
    if (stream.getSnapshots().findUpload(abort.producerName(), abort.snapshotId()).isEmpty()) {
      request.complete(new Result.Done());
    } else {
      broker
          .controllers()
          .call(
              new RemoveSnapshot(
                  stream.version(), stream.streamId(), abort.snapshotId(), /* committed= */ false),
              request::complete);
    }
  }

  /** Also reads a replaced snapshot until it is swept, so that a load in progress can finish. */
  private void readPart(
      Connection connection,
      SnapshotRequest request,
      StreamMetadata stream,
      ReadSnapshotPart read) {
    String clusterId =
        stream
            .findKnownSnapshot(read.snapshotId())
            .map(Snapshot::clusterId)
            .orElse(broker.config().clusterId());
    var part = new SnapshotPart(read.streamId(), read.snapshotId(), read.partIndex());
    transfers.readPart(
        connection,
        clusterId,
        part,
        request::complete,
        failure -> {
          if (ObjectStore.isObjectFailure(failure)) {
            broker
                .bucket()
                .confirmBucket(
                    () -> confirmReadFailure(request, clusterId, part, failure),
                    request::handleStoreFailure);
          } else {
            request.handleStoreFailure(failure);
          }
        });
  }

  /** Any server behind the endpoint can answer that a part does not exist. */
  private void confirmReadFailure(
      SnapshotRequest request, String clusterId, SnapshotPart part, RuntimeException failure) {
    if (!(failure instanceof ObjectStore.NoSuchObjectException)) {
      reportReadFailure(request, part.snapshotId(), failure);
      return;
    }
    broker
        .archive()
        .getSnapshots()
        .findPart(
            clusterId,
            part,
            isListed -> {
              if (isListed) {
                request.handleStoreFailure(failure);
              } else {
                reportReadFailure(request, part.snapshotId(), failure);
              }
            },
            request::handleStoreFailure);
  }

  private static void reportReadFailure(
      SnapshotRequest request, long snapshotId, RuntimeException failure) {
    request.readMetadata(
        stream -> {
          String subject = "snapshotId=%d of stream \"%s\"".formatted(snapshotId, stream.name());
          if (stream.getSnapshots().isObsolete(snapshotId)) {
            request.fail(
                ErrorCode.EXPIRED,
                subject + " was replaced or deleted during the load: load the latest one");
          } else {
            request.fail(ErrorCode.UNREADABLE, subject + " is unreadable: " + failure.getMessage());
          }
        });
  }
}
