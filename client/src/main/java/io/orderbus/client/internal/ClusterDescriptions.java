package io.orderbus.client.internal;

import io.orderbus.client.ClusterDescription;
import io.orderbus.client.NodeDescription;
import io.orderbus.client.StreamDescription;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Converts the controllers' metadata to the public types. */
final class ClusterDescriptions {
  private ClusterDescriptions() {}

  static ClusterDescription toDescription(Result.ClusterDescribed result) {
    ClusterMetadata metadata = new ClusterMetadata();
    metadata.apply(result.update());
    return new ClusterDescription(
        result.leaderControllerId(),
        result.update().nodes().stream()
            .filter(
                node -> node.mode() != NodeMode.REMOVED && node.info().role() != Role.CONTROLLER)
            .map(ClusterDescriptions::toDescription)
            .sorted(Comparator.comparing(NodeDescription::nodeId))
            .toList(),
        result.update().streams().stream()
            .filter(stream -> !stream.isDeleted())
            .map(stream -> toDescription(stream, metadata))
            .sorted(Comparator.comparing(StreamDescription::name))
            .toList());
  }

  private static NodeDescription toDescription(NodeMetadata node) {
    NodeInfo info = node.info();
    return new NodeDescription(
        info.nodeId(),
        NodeDescription.Role.valueOf(info.role().name()),
        info.zone(),
        info.address().toString(),
        NodeDescription.Status.valueOf(node.status().name()));
  }

  private static StreamDescription toDescription(StreamMetadata stream, ClusterMetadata metadata) {
    List<Member> ensemble = stream.findOpenSegment().map(Segment::ensemble).orElse(List.of());
    return new StreamDescription(
        stream.name(),
        stream.streamId(),
        stream.ownerId(),
        stream
            .findAttribute(StreamAttribute.PinnedOwner.class)
            .map(StreamAttribute.PinnedOwner::brokerId)
            .orElse(""),
        stream.getPreferredZone(),
        stream.epoch(),
        metadata.isServed(stream),
        ensemble.stream().map(Member::targetId).toList(),
        stream.offloadedOffset(),
        Optional.of(stream.getRetention().maxAgeMillis())
            .filter(millis -> millis != Retention.FOREVER)
            .map(Duration::ofMillis),
        stream.getRetainedStart().offset(),
        stream.getResumedOffsets(),
        stream.isMirror());
  }
}
