package io.orderbus.storage;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Optional;

/**
 * Detects that every stream stores its new entries in a target's zone again, after that target's
 * start. Until then, a restart in another zone would leave some streams without a quorum.
 */
final class ZoneRejoin {
  private final ClusterMetadata metadata;
  private final String zone;

  /** Stays true, so that a running target does not scan all streams for each probe. */
  private boolean isComplete;

  ZoneRejoin(ClusterMetadata metadata, String zone) {
    this.metadata = metadata;
    this.zone = zone;
  }

  /** Call it only once the metadata has registered this run of the target. */
  Optional<String> findProblem() {
    if (isComplete) {
      return Optional.empty();
    }
    Optional<StreamMetadata> missing =
        metadata.getStreams().stream().filter(this::lacksMemberInZone).findFirst();
    isComplete = missing.isEmpty();
    return missing.map(
        stream -> "stream %s has no running member in zone %s yet".formatted(stream.name(), zone));
  }

  private boolean lacksMemberInZone(StreamMetadata stream) {
    return !stream.isDeleting()
        && stream
            .findOpenSegment()
            .filter(segment -> segment.ensemble().stream().noneMatch(this::isRunningInZone))
            .isPresent();
  }

  private boolean isRunningInZone(Member member) {
    return member.zone().equals(zone)
        && metadata
            .findNode(member.targetId())
            .filter(node -> node.status() == NodeStatus.UP)
            .filter(node -> node.info().bootId() == member.bootId())
            .isPresent();
  }
}
