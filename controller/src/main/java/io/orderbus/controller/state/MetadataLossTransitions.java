package io.orderbus.controller.state;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdoptArchive;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.AcceptedLoss;
import io.orderbus.protocol.metadata.StreamAttribute.Deleted;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamAttribute.MetadataLoss;
import io.orderbus.protocol.metadata.StreamAttribute.Origins;
import io.orderbus.protocol.metadata.StreamAttribute.RetainedStart;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Continues the streams after an operator has accepted older metadata. Targets and the bucket hold
 * data under the ids that the lost changes assigned, so every counter skips a range for each block
 * of the {@link VersionHistory}. That also passes the ids after an acceptance that is itself lost.
 */
final class MetadataLossTransitions {
  /** Stored logs depend on this value. {@link #getCreationVersion} enforces it. */
  private static final int STREAM_IDS_PER_BLOCK = 40_000;

  private static final int EPOCHS_PER_BLOCK = 1_000_000;
  private static final long SNAPSHOT_IDS_PER_BLOCK = 1_000_000_000;

  private MetadataLossTransitions() {}

  /**
   * Returns the version of the change that assigns {@code streamId}, where any other change would
   * get {@code nextVersion}. Each multiple of {@link #STREAM_IDS_PER_BLOCK} starts the next block,
   * so no block assigns more ids than {@link #acceptLoss} skips for it, whatever the stream limit.
   */
  static long getCreationVersion(int streamId, long nextVersion) {
    return streamId % STREAM_IDS_PER_BLOCK == 0
        ? VersionHistory.shiftToNextBlock(nextVersion)
        : nextVersion;
  }

  /** Returns the update to {@code version}. Its last stream is a tombstone for the skipped ids. */
  static MetadataUpdate acceptLoss(ClusterMetadata metadata, int lastStreamId, long version) {
    int blockCount =
        VersionHistory.getBlockIndex(version) - VersionHistory.getBlockIndex(metadata.getVersion());
    List<StreamMetadata> streams = new ArrayList<>();
    metadata.getStreams().forEach(stream -> streams.add(resetStream(stream, blockCount, version)));
    int lastSkippedId = lastStreamId + blockCount * STREAM_IDS_PER_BLOCK;
    streams.add(
        new StreamMetadata(lastSkippedId, "skipped-stream-ids", 0, "", 0, List.of(), 0, 0, version)
            .withAttribute(new Deleted(/* objectDeletionPending= */ true), version));
    return new MetadataUpdate(metadata.getVersion(), version, List.of(), streams);
  }

  static Optional<StreamMetadata> adoptArchive(
      StreamMetadata stream, AdoptArchive change, long version) {
    if (!stream.needsArchiveAdoption()) {
      return Optional.empty();
    }
    List<Origin> origins = change.origins();
    LogPosition end = change.offloadedEnd();
    Snapshots snapshots = stream.getSnapshots();
    StreamMetadata adopted =
        stream
            .withLog(
                origins.equals(stream.getOrigins()) ? stream.chain() : List.of(),
                end.index() - 1,
                end.offset(),
                version)
            .withNextEpoch(stream.ownerId(), stream.ownerBootId(), version)
            .withAttribute(new Origins(origins), version)
            .withAttribute(new RetainedStart(change.start()), version)
            .withAttribute(
                new Snapshots(
                    snapshots.lastSnapshotId(),
                    List.of(),
                    snapshots.committed().stream()
                        .filter(snapshot -> snapshot.upload().offset() >= change.start().offset())
                        .toList()),
                version);
    return Optional.of(markLoss(adopted, /* isArchiveAdopted= */ true, version));
  }

  /** Removes the marks of a loss of metadata, if {@code stream} has them. */
  static StreamMetadata endLoss(StreamMetadata stream, long version) {
    return stream.findAttribute(MetadataLoss.class).isEmpty()
        ? stream
        : stream
            .withoutAttribute(MetadataLoss.class, version)
            .withoutAttribute(AcceptedLoss.class, version)
            .withoutAttribute(Gap.class, version);
  }

  /** The lost changes may have extended the retention, so it ends. */
  private static StreamMetadata resetStream(StreamMetadata stream, int blockCount, long version) {
    var reset =
        new StreamMetadata(
            stream.streamId(),
            stream.name(),
            stream.epoch() + blockCount * EPOCHS_PER_BLOCK,
            /* ownerId= */ "",
            /* ownerBootId= */ 0,
            stream.chain(),
            stream.offloadedIndex(),
            stream.offloadedOffset(),
            stream.attributes(),
            version);
    if (stream.isDeleting()) {
      return reset;
    }
    Snapshots snapshots = stream.getSnapshots();
    long lastSnapshotId = snapshots.lastSnapshotId() + blockCount * SNAPSHOT_IDS_PER_BLOCK;
    return markLoss(reset, /* isArchiveAdopted= */ false, version)
        .withAttribute(new Snapshots(lastSnapshotId, List.of(), snapshots.committed()), version)
        .withAttribute(
            new Retention(Retention.FOREVER, stream.getRetention().clockMillis(), List.of()),
            version);
  }

  private static StreamMetadata markLoss(
      StreamMetadata stream, boolean isArchiveAdopted, long version) {
    return stream
        .withAttribute(new AcceptedLoss(stream.getOpenSegmentId()), version)
        .withAttribute(new MetadataLoss(isArchiveAdopted), version);
  }
}
