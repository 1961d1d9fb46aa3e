package io.orderbus.controller.state;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdoptArchive;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.LostHistory;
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
import io.orderbus.protocol.metadata.StreamAttribute.Truncation;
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
  private MetadataLossTransitions() {}

  /**
   * Returns the version of the change that assigns {@code streamId}, where any other change would
   * get {@code nextVersion}. Each multiple of {@link LostHistory#STREAM_IDS_PER_BLOCK} starts the
   * next block, so no block assigns more ids than {@link #acceptLoss} skips for it, whatever the
   * stream limit.
   */
  static long getCreationVersion(int streamId, long nextVersion) {
    return streamId % LostHistory.STREAM_IDS_PER_BLOCK == 0
        ? VersionHistory.shiftToNextBlock(nextVersion)
        : nextVersion;
  }

  /**
   * Returns the update of {@code change}. Its last stream is a tombstone for the skipped ids. The
   * cluster keeps the term that its targets have recorded, on which its peer relies.
   */
  static MetadataUpdate acceptLoss(
      ClusterMetadata metadata, int lastStreamId, Change.AcceptMetadataLoss change) {
    long version = change.version();
    var lost =
        LostHistory.ofMetadata(
            VersionHistory.getBlockIndex(version)
                - VersionHistory.getBlockIndex(metadata.getVersion()));
    ClusterTerm term = change.recordedTerm();
    boolean isTermLost =
        term.version() > metadata.getTerm().version()
            && term.number() >= metadata.getTerm().number();
    List<StreamMetadata> streams = new ArrayList<>();
    for (StreamMetadata stream : metadata.getStreams()) {
      streams.add(
          resetStream(
              isTermLost ? applyRole(stream, metadata.getTerm(), term, version) : stream,
              lost,
              version));
    }
    int lastSkippedId = lost.skipStreamIds(Math.max(lastStreamId, term.lastStreamId()));
    streams.add(
        new StreamMetadata(lastSkippedId, "skipped-stream-ids", 0, "", 0, List.of(), 0, 0, version)
            .withAttribute(new Deleted(/* objectDeletionPending= */ true), version));
    if (!isTermLost) {
      return new MetadataUpdate(metadata.getVersion(), version, List.of(), streams);
    }
    // A target records a term only from that feature level on, which is therefore lost too.
    return new MetadataUpdate(
            metadata.getVersion(), version, List.of(), streams, LostHistory.FEATURE_LEVEL)
        .withTerm(term.withRole(term.number(), term.role(), version));
  }

  /**
   * Returns a stream of the term {@code old} in the role of the later {@code term}. A lost
   * promotion may not have ended the stream's generation, so it does that again.
   */
  private static StreamMetadata applyRole(
      StreamMetadata stream, ClusterTerm old, ClusterTerm term, long version) {
    if (stream.isDeleting() || (old.role() == term.role() && old.number() == term.number())) {
      return stream;
    }
    if (term.role() == ClusterRole.PRIMARY) {
      return stream.isMirror() ? MirrorTransitions.endMirror(stream, version) : stream;
    }
    return MirrorTransitions.startMirror(stream, version)
        .withoutAttribute(Truncation.class, version);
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
  private static StreamMetadata resetStream(StreamMetadata stream, LostHistory lost, long version) {
    var reset =
        new StreamMetadata(
            stream.streamId(),
            stream.name(),
            lost.skipEpochs(stream.epoch()),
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
    long lastSnapshotId = lost.skipSnapshotIds(snapshots.lastSnapshotId());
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
