package io.orderbus.controller.state;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.PutMirror;
import io.orderbus.protocol.message.StreamChange.AdvanceMirrorPhase;
import io.orderbus.protocol.message.StreamChange.AdvanceRetainedStart;
import io.orderbus.protocol.message.StreamChange.CommitCopiedSnapshot;
import io.orderbus.protocol.message.StreamChange.ConfirmHandover;
import io.orderbus.protocol.message.StreamChange.EndGeneration;
import io.orderbus.protocol.message.StreamChange.FollowSnapshots;
import io.orderbus.protocol.message.StreamChange.MirrorChange;
import io.orderbus.protocol.message.StreamChange.RestartMirror;
import io.orderbus.protocol.message.StreamChange.SetOrphaned;
import io.orderbus.protocol.message.StreamChange.TruncateMirror;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.ClusterTerm.ClusterRole;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamAttribute.ConfirmedHandover;
import io.orderbus.protocol.metadata.StreamAttribute.GenerationEnd;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror.Phase;
import io.orderbus.protocol.metadata.StreamAttribute.Origins;
import io.orderbus.protocol.metadata.StreamAttribute.Orphaned;
import io.orderbus.protocol.metadata.StreamAttribute.PreferredZone;
import io.orderbus.protocol.metadata.StreamAttribute.RetainedStart;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamAttribute.Truncation;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;

/** Decides the changes of the streams of a standby cluster. See journal/standby.md. */
final class MirrorTransitions {
  private MirrorTransitions() {}

  static Decision putMirror(ClusterMetadata metadata, PutMirror command, long version) {
    ClusterTerm term = metadata.getTerm();
    if (term.role() != ClusterRole.STANDBY || term.number() != command.termNumber()) {
      return Decision.createRefusal(
          "this cluster is not a standby in term %d".formatted(command.termNumber()));
    }
    StreamMetadata stream = metadata.findStream(command.streamId()).orElse(null);
    if (stream != null) {
      Mirror mirror = getMirror(stream);
      return stream.isDeleting() || mirror.settingsVersion() >= command.settingsVersion()
          ? Decision.DONE
          : applySettings(metadata, stream, mirror, command, version);
    }
    if (metadata.findDeletedStream(command.streamId()).isPresent()) {
      return Decision.DONE;
    }
    if (metadata.findStream(command.name()).isPresent()) {
      return Decision.createRefusal(
          "another stream still has the name \"%s\"".formatted(command.name()));
    }
    if (metadata.getStreams().size() >= Limits.MAX_STREAMS) {
      return new Decision.Answer(
          OperatorTransitions.createStreamLimitFailure(command.name(), Limits.MAX_STREAMS));
    }
    return applySettings(
        metadata,
        new StreamMetadata(command.streamId(), command.name(), 0, "", 0, List.of(), 0, 0, version),
        new Mirror(
            /* settingsVersion= */ 0,
            /* primaryZone= */ "",
            /* primarySkipCount= */ 0,
            Phase.COPYING),
        command,
        version);
  }

  /** Makes a stream of a primary a mirror. The caller grants the next epoch. */
  static StreamMetadata startMirror(StreamMetadata stream, long version) {
    if (stream.isMirror()) {
      return stream;
    }
    return SnapshotTransitions.abortUploads(stream, version)
        .withAttribute(
            new Mirror(
                /* settingsVersion= */ 0,
                stream.getPreferredZone(),
                Origin.countSkips(stream.getOrigins()),
                Phase.FOLLOWING),
            version);
  }

  /** The reverse. The mirror may have expired records beyond some marks of its retention. */
  static StreamMetadata endMirror(StreamMetadata stream, long version) {
    Retention retention = stream.getRetention();
    List<Retention.Mark> marks =
        retention.marks().stream()
            .filter(mark -> mark.checkpoint().index() > stream.getRetainedStart().index())
            .toList();
    return SnapshotTransitions.abortUploads(stream, version)
        .withoutAttribute(Mirror.class, version)
        .withoutAttribute(ConfirmedHandover.class, version)
        .withoutAttribute(Truncation.class, version)
        .withAttribute(
            new Retention(retention.maxAgeMillis(), retention.clockMillis(), marks), version);
  }

  static Decision skipExpiredRecords(StreamMetadata stream, long version) {
    if (!stream.isMirror()) {
      return Decision.createRefusal("this cluster is not a standby");
    }
    Mirror mirror = getMirror(stream);
    return mirror.phase() == Phase.EXPIRED
        ? new Decision.PutStream(stream.withAttribute(mirror.withPhase(Phase.COPYING), version))
        : Decision.DONE;
  }

  /** Returns the stream after its owner's {@code change}, if the conditions hold. */
  static Optional<StreamMetadata> applyChange(
      ClusterMetadata metadata, StreamMetadata stream, MirrorChange change, long version) {
    if (!stream.isMirror() || stream.isLossAccepted()) {
      return Optional.empty();
    }
    Mirror mirror = getMirror(stream);
    return switch (change) {
      case AdvanceMirrorPhase(Phase phase) ->
          phase.ordinal() == mirror.phase().ordinal() + 1
              ? Optional.of(stream.withAttribute(mirror.withPhase(phase), version))
              : Optional.empty();
      case AdvanceRetainedStart(LogPosition start) ->
          start.index() > stream.getRetainedStart().index()
                  && start.index() <= stream.offloadedIndex()
                  && allowsStart(metadata, stream.getSnapshots(), start)
              ? Optional.of(stream.withAttribute(new RetainedStart(start), version))
              : Optional.empty();
      case RestartMirror(List<Origin> origins, LogPosition start) ->
          start.index() > stream.offloadedIndex()
              ? Optional.of(
                  removeSnapshotsBefore(applyTruncation(stream, version), start, version)
                      .withLog(List.of(), start.index(), start.offset(), version)
                      .withNextEpoch(stream.ownerId(), stream.ownerBootId(), version)
                      .withoutAttribute(StreamAttribute.Gap.class, version)
                      .withAttribute(new Origins(origins), version)
                      .withAttribute(new RetainedStart(start), version))
              : Optional.empty();
      case FollowSnapshots(Snapshots primary) ->
          Optional.of(stream.getSnapshots().followPrimary(primary))
              .filter(snapshots -> !snapshots.equals(stream.getSnapshots()))
              .map(snapshots -> SnapshotTransitions.withSnapshots(stream, snapshots, version));
      case CommitCopiedSnapshot(Snapshot snapshot) -> commitSnapshot(stream, snapshot, version);
      // Without a promotion, the uploads stay: an id that has left them is never copied.
      case EndGeneration(LogPosition end, int skipCount, long historyId) ->
          Optional.of(
              metadata.getTerm().isPrimary()
                  ? promoteStream(metadata, stream, end, version)
                  : endGeneration(stream, end, skipCount, historyId, version));
      case TruncateMirror() ->
          stream
              .findPendingTruncation()
              .filter(_ -> metadata.getTerm().role() == ClusterRole.FENCED)
              .map(truncation -> truncateMirror(stream, truncation, version));
      case ConfirmHandover confirmation ->
          confirmHandover(metadata.getTerm(), stream, confirmation, version);
      case SetOrphaned(boolean isOrphaned) ->
          metadata.getTerm().role() == ClusterRole.STANDBY && isOrphaned != isOrphaned(stream)
              ? Optional.of(
                  isOrphaned
                      ? stream.withAttribute(new Orphaned(), version)
                      : stream.withoutAttribute(Orphaned.class, version))
              : Optional.empty();
    };
  }

  static boolean isOrphaned(StreamMetadata stream) {
    return stream.findAttribute(Orphaned.class).isPresent();
  }

  /** Orders a failback's truncation. A restart can store keys of the last of {@code origins}. */
  static StreamMetadata orderTruncation(
      ClusterMetadata metadata, StreamMetadata stream, List<Origin> origins, long version) {
    StreamMetadata ordered = stream.withAttribute(new Truncation(origins), version);
    if (metadata.getFeatureLevel() < Mirror.COMPARISON_FEATURE_LEVEL) {
      return ordered;
    }
    Mirror old = getMirror(stream);
    int skipCount = Math.max(old.primarySkipCount(), Origin.countSkips(origins));
    // A mark vouches for copies of pages, which the truncation can discard.
    Retention retention = stream.getRetention();
    return ordered
        .withAttribute(
            new Retention(retention.maxAgeMillis(), retention.clockMillis(), List.of()), version)
        .withAttribute(
            new Mirror(old.settingsVersion(), old.primaryZone(), skipCount, old.phase()), version);
  }

  /**
   * The primary admits a snapshot at its start, which the mirror can copy before it has expired.
   */
  private static boolean allowsStart(
      ClusterMetadata metadata, Snapshots snapshots, LogPosition start) {
    return metadata.getFeatureLevel() < Mirror.COMPARISON_FEATURE_LEVEL
        ? snapshots.allowsStart(start)
        : snapshots.committed().stream()
            .allMatch(snapshot -> start.offset() <= snapshot.upload().offset());
  }

  private static StreamMetadata applyTruncation(StreamMetadata stream, long version) {
    return stream
        .findPendingTruncation()
        .map(truncation -> truncateMirror(stream, truncation, version))
        .orElse(stream);
  }

  /** The stream has not caught up yet, so it may restart at the primary's retained start. */
  private static StreamMetadata truncateMirror(
      StreamMetadata stream, Truncation truncation, long version) {
    LogPosition end = truncation.getEnd();
    Snapshots old = stream.getSnapshots();
    List<Snapshot> kept =
        old.committed().stream()
            .filter(snapshot -> !snapshot.isDiscardedBy(truncation.origins()))
            .toList();
    StreamMetadata truncated =
        SnapshotTransitions.withSnapshots(
                stream, new Snapshots(old.lastSnapshotId(), List.of(), kept), version)
            .withLog(List.of(), end.index() - 1, end.offset(), version)
            .withNextEpoch(stream.ownerId(), stream.ownerBootId(), version)
            .withoutAttribute(StreamAttribute.Gap.class, version)
            .withAttribute(new Origins(truncation.origins()), version)
            .withAttribute(getMirror(stream).withPhase(Phase.COPYING), version);
    return RetentionTransitions.dropMarksAboveWatermark(truncated, version);
  }

  private static Optional<StreamMetadata> confirmHandover(
      ClusterTerm term, StreamMetadata stream, ConfirmHandover change, long version) {
    if (term.role() != ClusterRole.STANDBY
        || change.termNumber() != term.number() + 1
        || stream.hasConfirmedHandover(change.termNumber())) {
      return Optional.empty();
    }
    Mirror old = getMirror(stream);
    // With that version, no delayed command applies earlier settings.
    var mirror =
        new Mirror(
            change.settingsVersion(), old.primaryZone(), old.primarySkipCount(), old.phase());
    return Optional.of(
        stream
            .withAttribute(mirror, version)
            .withAttribute(change.retention(), version)
            .withAttribute(new ConfirmedHandover(change.termNumber()), version));
  }

  private static StreamMetadata endGeneration(
      StreamMetadata stream, LogPosition end, int skipCount, long historyId, long version) {
    return OperatorTransitions.startLoss(stream, version)
        .withAttribute(new GenerationEnd(end, skipCount, historyId), version);
  }

  /**
   * A deposed owner's restart can still store a checkpoint and a descriptor of any known generation
   * of the primary. The keys of the promoted stream must sort after them.
   */
  private static StreamMetadata promoteStream(
      ClusterMetadata metadata, StreamMetadata stream, LogPosition end, long version) {
    ClusterTerm term = metadata.getTerm();
    LostHistory lost = LostHistory.ofPromotion(metadata.getFeatureLevel(), term);
    int skipCount = countSkips(lost, stream);
    StreamMetadata promoted = endMirror(stream, version);
    Snapshots snapshots = promoted.getSnapshots();
    var skipped =
        new Snapshots(
            lost.skipSnapshotIds(snapshots.lastSnapshotId()), List.of(), snapshots.committed());
    return endGeneration(
        promoted.withAttribute(skipped, version), end, skipCount, term.historyId(), version);
  }

  /** Returns the skip count of an origin that the primary of the mirror {@code stream} lacks. */
  static int countSkips(LostHistory lost, StreamMetadata stream) {
    return lost.countGenerationSkips(stream.getOrigins(), getMirror(stream).primarySkipCount());
  }

  private static Optional<StreamMetadata> commitSnapshot(
      StreamMetadata stream, Snapshot snapshot, long version) {
    LogPosition offloadedEnd =
        new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset());
    return snapshot.upload().isCoveredBy(offloadedEnd)
            && !stream.getSnapshots().hasSnapshotAfter(snapshot)
            && SnapshotTransitions.commitSnapshot(stream, snapshot, version)
                instanceof Decision.PutStream(StreamMetadata changed)
        ? Optional.of(changed)
        : Optional.empty();
  }

  private static StreamMetadata removeSnapshotsBefore(
      StreamMetadata stream, LogPosition start, long version) {
    Snapshots old = stream.getSnapshots();
    List<Snapshot> kept =
        old.committed().stream()
            .filter(snapshot -> snapshot.upload().offset() >= start.offset())
            .toList();
    return SnapshotTransitions.withSnapshots(
        stream, new Snapshots(old.lastSnapshotId(), old.uploads(), kept), version);
  }

  private static Mirror getMirror(StreamMetadata stream) {
    return stream.findAttribute(Mirror.class).orElseThrow();
  }

  /** An operator's preferred zone for the mirror lasts until that of the primary changes. */
  private static Decision applySettings(
      ClusterMetadata metadata,
      StreamMetadata stream,
      Mirror old,
      PutMirror command,
      long version) {
    String zone = command.primaryZone();
    StreamMetadata changed =
        stream
            .withAttribute(
                new Mirror(
                    command.settingsVersion(),
                    zone,
                    Math.max(old.primarySkipCount(), command.primarySkipCount()),
                    old.phase()),
                version)
            .withAttribute(
                new Retention(
                    command.maxAgeMillis(), stream.getRetention().clockMillis(), List.of()),
                version);
    if (isZoneChangeFollowed(metadata, old, zone)) {
      changed =
          metadata.getZones().contains(zone)
              ? changed.withAttribute(new PreferredZone(zone), version)
              : changed.withoutAttribute(PreferredZone.class, version);
    }
    return new Decision.PutStream(changed);
  }

  /** A change concerns this cluster if it names, or else clears, a zone that this cluster has. */
  private static boolean isZoneChangeFollowed(ClusterMetadata metadata, Mirror old, String zone) {
    return !zone.equals(old.primaryZone())
        && (metadata.getFeatureLevel() < Mirror.COMPARISON_FEATURE_LEVEL
            || (!old.hasOwnZone()
                && metadata.getZones().contains(zone.isEmpty() ? old.primaryZone() : zone)));
  }
}
