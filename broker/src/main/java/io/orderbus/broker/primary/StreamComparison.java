package io.orderbus.broker.primary;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute.Gap;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;

/**
 * Compares a stream in two clusters, for the copy and for each change of their roles. The mirror
 * repeats each origin of the source, so they share a history while its origins are a prefix of the
 * source's, and it has not passed the next. See spec/standby.pml and spec/retention.pml.
 *
 * @param mirror the stream in this cluster, which takes no appends
 * @param source the stream of that id in the other one. It is committed state, and may be stale.
 */
public record StreamComparison(StreamMetadata mirror, StreamMetadata source) {
  /** Which of the two clusters has the stream of one id. */
  public enum Identity {
    IN_BOTH,
    IN_NEITHER,
    /** Only the peer has it, and this cluster has never had it. */
    NOT_COPIED,
    /** Only the peer has it, and this cluster can never use the id again. */
    DELETED_LOCALLY,
    DELETED_IN_PEER,
    /** The peer has had no such stream, or has lost it with its metadata. */
    MISSING_IN_PEER,
    /** The copy of the peer's metadata precedes the stream. */
    UNKNOWN
  }

  /** Compares {@code streamId} in {@code local}, which takes no appends, and in its peer. */
  static Identity compareIdentity(int streamId, ClusterMetadata local, ClusterMetadata peer) {
    StreamMetadata mirror = local.findStream(streamId).orElse(null);
    Optional<StreamMetadata> source = peer.findStream(streamId);
    if (mirror == null && local.findDeletedStream(streamId).isEmpty()) {
      return source.isPresent() ? Identity.NOT_COPIED : Identity.IN_NEITHER;
    }
    if (mirror == null || mirror.isDeleting()) {
      return source.isPresent() ? Identity.DELETED_LOCALLY : Identity.IN_NEITHER;
    }
    if (source.isPresent()) {
      return Identity.IN_BOTH;
    }
    if (peer.findDeletedStream(streamId).isPresent()) {
      return Identity.DELETED_IN_PEER;
    }
    long knownVersion = mirror.findAttribute(Mirror.class).map(Mirror::settingsVersion).orElse(0L);
    return peer.getVersion() >= knownVersion ? Identity.MISSING_IN_PEER : Identity.UNKNOWN;
  }

  /** Returns whether {@code stream} has expired the last checkpoint before {@code end}. */
  public static boolean hasExpiredUpTo(StreamMetadata stream, LogPosition end) {
    return stream.getRetainedStart().index() >= end.index()
        && !stream.getRetainedStart().equals(LogPosition.FIRST);
  }

  public int countCommonOrigins() {
    return Origin.countCommon(mirror.getOrigins(), source.getOrigins());
  }

  /** Returns whether the mirror, whose next entry is at {@code next}, has another history. */
  public boolean hasDiverged(LogPosition next) {
    return !mirror.name().equals(source.name())
        || countCommonOrigins() < mirror.getOrigins().size()
        || findNextOrigin()
            .map(Origin::end)
            .filter(end -> next.index() >= end.index() && !next.equals(end))
            .isPresent();
  }

  /** Returns the first offset at which two streams that have diverged can differ. */
  public long getDivergenceOffset() {
    int commonCount = countCommonOrigins();
    return mirror.name().equals(source.name())
        ? List.of(mirror, source).stream()
            .flatMap(stream -> stream.getOrigins().stream().skip(commonCount))
            .mapToLong(origin -> origin.end().offset())
            .min()
            .orElse(0)
        : 0;
  }

  public boolean isAtOriginEnd(LogPosition next) {
    return findNextOrigin().map(Origin::end).filter(next::equals).isPresent();
  }

  public boolean isExpiredInSource(LogPosition next) {
    return next.index() < source.getRetainedStart().index();
  }

  /** Returns the origin that has ended the last common generation in the source, if one has. */
  public Optional<Origin> findNextOrigin() {
    return source.getOrigins().stream().skip(countCommonOrigins()).findFirst();
  }

  /**
   * Returns the origins of a mirror that restarts at the source's retained start. All its objects
   * are under the prefix {@code clusterId}.
   */
  public List<Origin> listRestartOrigins(String clusterId) {
    return source.getOrigins().stream()
        .filter(origin -> origin.end().index() < source.getRetainedStart().index())
        .map(origin -> origin.withClusterId(clusterId))
        .toList();
  }

  /**
   * Returns a clause that names the retained entries which the mirror can never copy. Its start
   * only grows, in index and offset, since a delayed sweep can delete any key before it.
   */
  public Optional<String> findMissingStart() {
    LogPosition own = mirror.getRetainedStart();
    LogPosition retained = source.getRetainedStart();
    if (own.offset() > retained.offset()) {
      return Optional.of(
          "it has expired the offsets %d to %d, which the primary has not"
              .formatted(retained.offset(), own.offset() - 1));
    }
    return own.index() > retained.index()
        ? Optional.of(
            "it has expired producer events or state at offset %d, which the primary has not"
                .formatted(own.offset()))
        : Optional.empty();
  }

  /** Returns whether the mirror has yet to repeat an expiry of the source. */
  public boolean isExpiryPending() {
    return mirror.getRetainedStart().index() < source.getRetainedStart().index();
  }

  /**
   * Returns whether the source has expired records that the mirror's own retention or snapshots
   * would keep.
   */
  boolean retainsExpiredRecords() {
    long startOffset = source.getRetainedStart().offset();
    long ownMillis = mirror.getRetention().maxAgeMillis();
    long sourceMillis = source.getRetention().maxAgeMillis();
    return mirror.getRetainedStart().offset() < startOffset
        && (ownMillis == Retention.FOREVER
            || ownMillis > sourceMillis
            || listSnapshotsBeforeSourceStart().stream()
                .anyMatch(snapshot -> !source.getSnapshots().hasSnapshotAfter(snapshot)));
  }

  /**
   * Returns a snapshot that a restart at the source's retained start would remove, although the
   * mirror lacks its successor.
   */
  public Optional<Snapshot> findSnapshotAwaitingSuccessor() {
    return listSnapshotsBeforeSourceStart().stream()
        .filter(source.getSnapshots()::hasSnapshotAfter)
        .findFirst();
  }

  /** Returns whether the mirror has yet to get settings of the source. */
  public boolean lacksSettings() {
    Mirror settings = mirror.findAttribute(Mirror.class).orElseThrow();
    return source.version() > settings.settingsVersion()
        && (source.getRetention().maxAgeMillis() != mirror.getRetention().maxAgeMillis()
            || !source.getPreferredZone().equals(settings.primaryZone())
            || settings.hasOwnZone()
            || Origin.countSkips(source.getOrigins()) > settings.primarySkipCount());
  }

  /**
   * Returns a clause that says why the mirror cannot replace the source in a switchover. The
   * arguments are what only the mirror's owner knows.
   *
   * @param hasEnd whether it has committed the source's last entry
   * @param isReadable whether its retained objects are, as far as that is known
   */
  public Optional<String> findHandoverObstacle(boolean hasEnd, boolean isReadable) {
    if (countCommonOrigins() < Math.max(mirror.getOrigins().size(), source.getOrigins().size())) {
      return Optional.of("its generation differs from the primary's");
    }
    if (!isReadable || mirror.findAttribute(Gap.class).isPresent()) {
      return Optional.of("a part of its history is unreadable");
    }
    if (!hasEnd) {
      return Optional.of("it lacks the last entries");
    }
    if (!hasSameSnapshots()) {
      return Optional.of("its snapshots differ from the primary's");
    }
    if (lacksSettings()) {
      return Optional.of("its settings differ from the primary's");
    }
    // The old primary could never again copy what only the new one had kept.
    return isExpiryPending()
        ? Optional.of("it has not repeated the primary's last expiry, which needs its bucket")
        : findMissingStart();
  }

  private boolean hasSameSnapshots() {
    Snapshots own = mirror.getSnapshots();
    return own.uploads().isEmpty()
        && own.followPrimary(source.getSnapshots()).equals(own)
        && source.getSnapshots().committed().stream()
            .allMatch(snapshot -> own.findCommitted(snapshot.getId()).isPresent());
  }

  private List<Snapshot> listSnapshotsBeforeSourceStart() {
    return mirror.getSnapshots().committed().stream()
        .filter(snapshot -> snapshot.upload().offset() < source.getRetainedStart().offset())
        .toList();
  }
}
