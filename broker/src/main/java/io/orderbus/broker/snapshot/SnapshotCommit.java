package io.orderbus.broker.snapshot;

import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.archive.stream.SnapshotArchive;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.CommitSnapshot;
import io.orderbus.protocol.message.Command.RecordSnapshot;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SnapshotCommitted;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Optional;

/**
 * One attempt to commit an upload: checks the producer, the watermark, the parts and their
 * checksum, stores the manifest, confirms the bucket, and then records the snapshot in the
 * controllers, which is the commit point. The answer follows the commit marker.
 */
final class SnapshotCommit {
  private final BrokerContext broker;
  private final SnapshotArchive archive;
  private final SnapshotRequest request;
  private final CommitSnapshot command;

  SnapshotCommit(BrokerContext broker, SnapshotRequest request, CommitSnapshot command) {
    this.broker = broker;
    this.archive = broker.archive().getSnapshots();
    this.request = request;
    this.command = command;
  }

  /** Starts the attempt. {@code stream} is at least as recent as the request. */
  void start(StreamMetadata stream) {
    Optional<Snapshot> committed = stream.findKnownSnapshot(command.snapshotId());
    if (committed.isPresent()) {
      request.waitUntilRecorded(stream, () -> completeCommit(committed.get()));
    } else if (command.snapshotId() <= stream.getRemovedSnapshots().forgottenSnapshotId()
        && stream.getSnapshots().isObsolete(command.snapshotId())) {
      request.fail(
          ErrorCode.UNAVAILABLE,
          "snapshotId=%d is not current, and it is no longer known whether it was committed"
              .formatted(command.snapshotId()));
    } else if (command.sizeBytes() < 0 || command.sizeBytes() > Limits.MAX_SNAPSHOT_BYTES) {
      request.fail(
          ErrorCode.LIMIT_EXCEEDED,
          "sizeBytes=%d must be from 0 to %d"
              .formatted(command.sizeBytes(), Limits.MAX_SNAPSHOT_BYTES));
    } else {
      request.checkProducerEpoch(
          command.producerName(), command.producerEpoch(), () -> checkUpload(stream));
    }
  }

  private void checkUpload(StreamMetadata stream) {
    SnapshotUpload upload =
        stream.getSnapshots().findUpload(command.producerName(), command.snapshotId()).orElse(null);
    if (upload == null) {
      request.complete(Failure.createUploadEnded(command.producerName(), command.snapshotId()));
    } else if (!upload.isCoveredBy(
        new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset()))) {
      // A restore or an accepted loss reuses the offsets above the watermark.
      request.fail(
          ErrorCode.UNAVAILABLE,
          "the snapshot waits for the offload of the stream up to offset=%d"
              .formatted(upload.offset()));
    } else {
      var snapshot =
          new Snapshot(
              upload, broker.config().clusterId(), command.sizeBytes(), command.checksum());
      archive.countParts(
          command.streamId(),
          snapshot,
          partCount -> checkParts(snapshot, partCount),
          request::handleStoreFailure);
    }
  }

  private void checkParts(Snapshot snapshot, int listedPartCount) {
    if (listedPartCount < snapshot.getPartCount()) {
      request.fail(
          ErrorCode.UNREADABLE,
          "the bucket lacks partIndex=%d of snapshotId=%d: store the snapshot again"
              .formatted(listedPartCount, snapshot.getId()));
      return;
    }
    archive.computeChecksum(
        command.streamId(),
        snapshot,
        checksum -> storeManifest(snapshot, checksum),
        request::handleStoreFailure);
  }

  private void storeManifest(Snapshot snapshot, int storedChecksum) {
    if (storedChecksum != snapshot.checksum()) {
      request.fail(
          ErrorCode.INVALID_ARGUMENT,
          "checksum=%08x is not that of the %d stored bytes of snapshotId=%d, which is %08x"
              .formatted(
                  snapshot.checksum(), snapshot.sizeBytes(), snapshot.getId(), storedChecksum));
      return;
    }
    archive.storeManifest(
        command.streamId(), snapshot, () -> recordSnapshot(snapshot), request::handleStoreFailure);
  }

  private void recordSnapshot(Snapshot snapshot) {
    request.applyChange(
        new RecordSnapshot(broker.metadata().getVersion(), command.streamId(), snapshot),
        () -> completeCommit(snapshot));
  }

  private void completeCommit(Snapshot snapshot) {
    request.completeAfterMarker(Marker.COMMIT, snapshot, new SnapshotCommitted(snapshot));
  }
}
