package io.orderbus.broker.primary;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.AdvanceFailback.Cut;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.UnreplicatedRange;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.Mirror;
import io.orderbus.protocol.metadata.StreamAttribute.Truncation;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a fenced cluster must discard to follow its peer. The common history of a stream ends at the
 * first origin that either cluster lacks. See spec/standby.pml and spec/retention.pml.
 */
final class FailbackPlan {
  private final String clusterId;
  private final boolean canRestart;
  private final List<UnreplicatedRange> ranges = new ArrayList<>();
  private final List<Cut> cuts = new ArrayList<>();
  private @Nullable Failure obstacle;

  FailbackPlan(String clusterId, ClusterMetadata local, ClusterMetadata peer) {
    this.clusterId = clusterId;
    this.canRestart = local.getFeatureLevel() >= Mirror.COMPARISON_FEATURE_LEVEL;
    Stream.concat(peer.getStreams().stream(), local.getStreams().stream())
        .map(StreamMetadata::streamId)
        .distinct()
        .forEach(streamId -> planStream(streamId, local, peer));
  }

  Optional<Failure> findObstacle() {
    return Optional.ofNullable(obstacle);
  }

  List<UnreplicatedRange> getRanges() {
    return ranges;
  }

  List<Cut> getCuts() {
    return cuts;
  }

  /** Returns whether {@code exportedRanges} include each record of {@link #getRanges}. */
  boolean isExported(List<UnreplicatedRange> exportedRanges) {
    Map<Integer, Long> startOffsetsById =
        exportedRanges.stream()
            .collect(
                Collectors.toMap(
                    UnreplicatedRange::streamId, UnreplicatedRange::startOffset, Math::min));
    return ranges.stream()
        .allMatch(
            range ->
                startOffsetsById.getOrDefault(range.streamId(), Long.MAX_VALUE)
                    <= range.startOffset());
  }

  private void planStream(int streamId, ClusterMetadata local, ClusterMetadata peer) {
    switch (StreamComparison.compareIdentity(streamId, local, peer)) {
      case IN_BOTH ->
          compareHistories(
              new StreamComparison(
                  local.findStream(streamId).orElseThrow(),
                  peer.findStream(streamId).orElseThrow()));
      case DELETED_LOCALLY ->
          requireFullCopy(
              peer.findStream(streamId).orElseThrow(), "only this cluster has deleted it");
      // A tombstone does not show where the peer's stream ended, so all records are exported.
      case DELETED_IN_PEER, MISSING_IN_PEER, UNKNOWN -> {
        StreamMetadata stream = local.findStream(streamId).orElseThrow();
        cuts.add(new Cut(streamId, List.of()));
        addRange(stream, stream.getRetainedStart());
      }
      case NOT_COPIED, IN_NEITHER -> {}
    }
  }

  private void compareHistories(StreamComparison comparison) {
    StreamMetadata stream = comparison.mirror();
    StreamMetadata source = comparison.source();
    // An earlier request has included the export, and the truncation may have ended.
    if (stream.findAttribute(Truncation.class).isPresent()) {
      return;
    }
    if (source.isMirror() || source.isLossAccepted() || stream.isLossAccepted()) {
      obstacle =
          Failure.createUnavailable(
              "stream \"%s\" has not completed its promotion or an accepted loss"
                  .formatted(source.name()));
      return;
    }
    Origin promotion = comparison.findNextOrigin().orElse(null);
    if (promotion == null || !stream.name().equals(source.name())) {
      requireFullCopy(stream, "the other cluster's stream of this id was never its mirror");
      return;
    }
    int commonCount = comparison.countCommonOrigins();
    LogPosition end = promotion.end();
    // The mirror then restarts at the source's retained start, unless that precedes its own.
    boolean isEndExpired = StreamComparison.hasExpiredUpTo(stream, end);
    List<Origin> origins =
        isEndExpired
            ? comparison.listRestartOrigins(clusterId)
            : Stream.concat(
                    stream.getOrigins().stream().limit(commonCount),
                    Stream.of(promotion.withClusterId(clusterId)))
                .toList();
    boolean lacksEntries =
        (isEndExpired && !canRestart)
            || stream.getOrigins().stream()
                .skip(commonCount)
                .limit(1)
                .anyMatch(
                    own -> own.end().index() < end.index() || !own.clusterId().equals(clusterId));
    Optional<String> missingStart = comparison.findMissingStart();
    if (lacksEntries) {
      requireFullCopy(stream, "its bucket lacks the last entries of the common history");
    } else if (missingStart.isPresent()) {
      obstacle =
          new Failure(
              ErrorCode.PRECONDITION_FAILED,
              "stream \"%s\" cannot fail back, because %s. Repeat the command once the primary has expired them too. Or read what you need from this cluster, and then replace it with an empty standby"
                  .formatted(stream.name(), missingStart.get()));
    } else if (Origin.countSkips(origins) <= Origin.countSkips(stream.getOrigins())
        || stream.getSnapshots().lastSnapshotId() > source.getSnapshots().lastSnapshotId()) {
      requireFullCopy(stream, "it has used indexes or snapshot ids that the other cluster needs");
    } else {
      cuts.add(new Cut(stream.streamId(), origins));
      addRange(
          stream,
          isEndExpired || comparison.retainsExpiredRecords() ? stream.getRetainedStart() : end);
    }
  }

  /** Until the takeover, the owner from before the fence can commit beyond an export's end. */
  private void addRange(StreamMetadata stream, LogPosition start) {
    if (obstacle == null && !stream.isTakeoverComplete()) {
      obstacle =
          Failure.createUnavailable(
              "stream \"%s\" has not completed its takeover".formatted(stream.name()));
    }
    ranges.add(new UnreplicatedRange(stream.streamId(), stream.name(), start.offset()));
  }

  private void requireFullCopy(StreamMetadata stream, String cause) {
    obstacle =
        new Failure(
            ErrorCode.PRECONDITION_FAILED,
            "stream \"%s\" cannot fail back, because %s. Read what you need from this cluster, and then replace it with an empty standby"
                .formatted(stream.name(), cause));
  }
}
