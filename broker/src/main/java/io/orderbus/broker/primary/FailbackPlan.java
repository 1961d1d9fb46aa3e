package io.orderbus.broker.primary;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.AdvanceFailback.Cut;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.UnreplicatedRange;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamAttribute.Truncation;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a fenced cluster must discard to follow its peer. The common history of a stream ends at the
 * first origin that either cluster lacks. See spec/standby.pml.
 */
final class FailbackPlan {
  private final String clusterId;
  private final List<UnreplicatedRange> ranges = new ArrayList<>();
  private final List<Cut> cuts = new ArrayList<>();
  private @Nullable Failure obstacle;

  FailbackPlan(String clusterId, ClusterMetadata local, ClusterMetadata peer) {
    this.clusterId = clusterId;
    for (StreamMetadata source : peer.getStreams()) {
      StreamMetadata stream = local.findStream(source.streamId()).orElse(null);
      if (local.findDeletedStream(source.streamId()).isPresent()
          || (stream != null && stream.isDeleting())) {
        requireFullCopy(source, "only this cluster has deleted it");
      } else if (stream != null) {
        compareHistories(stream, source);
      }
    }
    for (StreamMetadata stream : local.getStreams()) {
      if (!stream.isDeleting() && peer.findStream(stream.streamId()).isEmpty()) {
        cuts.add(new Cut(stream.streamId(), List.of()));
        // The operator has given up the records of a stream that the peer has deleted.
        if (peer.findDeletedStream(stream.streamId()).isEmpty()) {
          addRange(stream, stream.getRetainedStart());
        }
      }
    }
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

  private void compareHistories(StreamMetadata stream, StreamMetadata source) {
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
    int commonCount = Origin.countCommon(stream.getOrigins(), source.getOrigins());
    if (commonCount == source.getOrigins().size() || !stream.name().equals(source.name())) {
      requireFullCopy(stream, "the other cluster's stream of this id was never its mirror");
      return;
    }
    List<Origin> origins = new ArrayList<>(stream.getOrigins().subList(0, commonCount));
    origins.add(source.getOrigins().get(commonCount).withClusterId(clusterId));
    LogPosition end = origins.getLast().end();
    boolean lacksEntries =
        (stream.getRetainedStart().index() >= end.index()
                && !stream.getRetainedStart().equals(LogPosition.FIRST))
            || stream.getOrigins().stream()
                .skip(commonCount)
                .limit(1)
                .anyMatch(
                    own -> own.end().index() < end.index() || !own.clusterId().equals(clusterId));
    if (lacksEntries) {
      requireFullCopy(stream, "its bucket lacks the last entries of the common history");
    } else if (Origin.countSkips(origins) <= Origin.countSkips(stream.getOrigins())
        || stream.getSnapshots().lastSnapshotId() > source.getSnapshots().lastSnapshotId()) {
      requireFullCopy(stream, "it has used indexes or snapshot ids that the other cluster needs");
    } else {
      cuts.add(new Cut(stream.streamId(), origins));
      addRange(stream, end);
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
