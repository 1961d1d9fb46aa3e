package io.orderbus.protocol.message;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;

/** The conditions for a new snapshot that do not depend on its producer's epoch. */
public final class SnapshotAdmission {
  private SnapshotAdmission() {}

  /** Returns why {@code producerName} cannot begin a snapshot at {@code offset}. */
  public static Optional<Failure> findRefusal(
      StreamMetadata stream, String producerName, long offset) {
    long startOffset = stream.getRetainedStart().offset();
    if (offset < startOffset) {
      return Optional.of(
          new Failure(
              ErrorCode.EXPIRED,
              "the snapshot's offset=%d is below start_offset=%d of stream \"%s\""
                  .formatted(offset, startOffset, stream.name())));
    }
    List<String> names =
        stream.getSnapshots().listLiveUploads().stream()
            .map(SnapshotUpload::producerName)
            .distinct()
            .toList();
    if (!names.contains(producerName) && names.size() >= Limits.MAX_SNAPSHOTS_PER_STREAM) {
      return Optional.of(
          new Failure(
              ErrorCode.LIMIT_EXCEEDED,
              "stream \"%s\" has its limit of %d producer names with a snapshot, or with a store that began in the last hour and has not ended: %s"
                  .formatted(stream.name(), Limits.MAX_SNAPSHOTS_PER_STREAM, names)));
    }
    return Optional.empty();
  }
}
