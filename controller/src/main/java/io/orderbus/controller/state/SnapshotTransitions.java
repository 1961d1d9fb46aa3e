package io.orderbus.controller.state;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command.RecordSnapshot;
import io.orderbus.protocol.message.Command.RecordSnapshotUpload;
import io.orderbus.protocol.message.Command.RemoveSnapshot;
import io.orderbus.protocol.message.Command.SnapshotChange;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.SnapshotAdmission;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.RemovedSnapshots;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Decides which snapshots a stream has. The uploads of a producer name are ordered by instance, and
 * only the last one can commit. So a fenced instance never replaces its successor's snapshot,
 * however late a broker forwards its request.
 */
final class SnapshotTransitions {
  private static final Comparator<SnapshotUpload> UPLOAD_ORDER =
      Comparator.comparingLong(SnapshotUpload::instanceEpoch)
          .thenComparingLong(SnapshotUpload::uploadNumber);

  private static final int MAX_REMOVED_COUNT = Limits.MAX_SNAPSHOTS_PER_STREAM;

  private SnapshotTransitions() {}

  static Decision decideChange(StreamMetadata stream, SnapshotChange change, long version) {
    return switch (change) {
      case RecordSnapshotUpload begin -> beginUpload(stream, begin.upload(), version);
      case RecordSnapshot commit -> commitSnapshot(stream, commit.snapshot(), version);
      case RemoveSnapshot remove -> removeSnapshot(stream, remove, version);
    };
  }

  /** An upload can reflect lost entries. A committed snapshot reflects only offloaded ones. */
  static StreamMetadata abortUploads(StreamMetadata stream, long version) {
    Snapshots old = stream.getSnapshots();
    return old.uploads().isEmpty()
        ? stream
        : stream.withAttribute(
            new Snapshots(old.lastSnapshotId(), List.of(), old.committed()), version);
  }

  private static Decision beginUpload(StreamMetadata stream, SnapshotUpload upload, long version) {
    Snapshots old = stream.getSnapshots();
    String producerName = upload.producerName();
    Optional<SnapshotUpload> last = old.findLastUpload(producerName);
    int order = last.map(other -> UPLOAD_ORDER.compare(upload, other)).orElse(1);
    if (order == 0) {
      return Decision.DONE;
    }
    if (order < 0) {
      return Decision.createRefusal(
          "producer %s has begun a later snapshot".formatted(producerName));
    }
    if (stream.isLossAccepted()
        || stream.getOrigins().stream()
            .anyMatch(origin -> upload.instanceEpoch() < origin.getNextStart().index())) {
      return Decision.createRefusal(
          "producer %s was opened before a restore or an accepted loss of stream \"%s\""
              .formatted(producerName, stream.name()));
    }
    Optional<Failure> refusal =
        SnapshotAdmission.findRefusal(stream, producerName, upload.offset());
    if (refusal.isPresent()) {
      return new Decision.Answer(refusal.get());
    }
    long snapshotId = old.lastSnapshotId() + 1;
    List<SnapshotUpload> uploads = new ArrayList<>(old.uploads());
    uploads.removeIf(other -> other.producerName().equals(producerName));
    uploads.add(upload.withSnapshotId(snapshotId));
    return putSnapshots(
        stream, new Snapshots(snapshotId, List.copyOf(uploads), old.committed()), version);
  }

  static Decision commitSnapshot(StreamMetadata stream, Snapshot snapshot, long version) {
    Snapshots old = stream.getSnapshots();
    if (old.committed().contains(snapshot)) {
      return Decision.DONE;
    }
    List<SnapshotUpload> uploads = new ArrayList<>(old.uploads());
    if (!uploads.remove(snapshot.upload())) {
      return new Decision.Answer(
          Failure.createUploadEnded(snapshot.getProducerName(), snapshot.getId()));
    }
    List<Snapshot> committed = new ArrayList<>(old.committed());
    committed.removeIf(other -> other.getProducerName().equals(snapshot.getProducerName()));
    committed.add(snapshot);
    return putSnapshots(
        stream,
        new Snapshots(old.lastSnapshotId(), List.copyOf(uploads), List.copyOf(committed)),
        version);
  }

  private static Decision removeSnapshot(
      StreamMetadata stream, RemoveSnapshot change, long version) {
    Snapshots old = stream.getSnapshots();
    List<SnapshotUpload> uploads = new ArrayList<>(old.uploads());
    List<Snapshot> committed = new ArrayList<>(old.committed());
    boolean isRemoved =
        change.committed()
            ? committed.removeIf(snapshot -> snapshot.getId() == change.snapshotId())
            : uploads.removeIf(upload -> upload.snapshotId() == change.snapshotId());
    return isRemoved
        ? putSnapshots(
            stream,
            new Snapshots(old.lastSnapshotId(), List.copyOf(uploads), List.copyOf(committed)),
            version)
        : Decision.DONE;
  }

  private static Decision putSnapshots(StreamMetadata stream, Snapshots snapshots, long version) {
    return new Decision.PutStream(withSnapshots(stream, snapshots, version));
  }

  /** Replaces the stream's snapshots, and remembers the committed ones that this removes. */
  static StreamMetadata withSnapshots(StreamMetadata stream, Snapshots snapshots, long version) {
    StreamMetadata changed = stream.withAttribute(snapshots, version);
    for (Snapshot snapshot : stream.getSnapshots().committed()) {
      if (!snapshots.committed().contains(snapshot)) {
        changed =
            changed.withAttribute(addRemoved(changed.getRemovedSnapshots(), snapshot), version);
      }
    }
    return changed;
  }

  /**
   * The limit is per key prefix. So the restored snapshots, whose prefix a load in progress needs,
   * are never dropped.
   */
  private static RemovedSnapshots addRemoved(RemovedSnapshots old, Snapshot snapshot) {
    List<Snapshot> recent = new ArrayList<>(old.recent());
    recent.add(snapshot);
    List<Snapshot> samePrefix =
        recent.stream().filter(other -> other.clusterId().equals(snapshot.clusterId())).toList();
    long forgottenId = old.forgottenSnapshotId();
    if (samePrefix.size() > MAX_REMOVED_COUNT) {
      recent.remove(samePrefix.getFirst());
      forgottenId = Math.max(forgottenId, samePrefix.getFirst().getId());
    }
    return new RemovedSnapshots(forgottenId, List.copyOf(recent));
  }
}
