package io.orderbus.controller;

import io.orderbus.controller.state.ClusterState;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.metadata.WatermarkDelta;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The changes after one version, encoded once for all nodes. A broker gets every watermark, since
 * it answers admin reads and checks the bucket for the latest object of any stream. A target needs
 * only those that let it trim.
 */
record Publication(
    MetadataChanged message, Map<String, List<WatermarkDelta>> watermarksByTargetId) {
  /** The first wire version with watermark deltas. */
  private static final int DELTA_VERSION = 4;

  /**
   * Copies the changes after {@code baseVersion}. Any thread can run the result, which encodes
   * them.
   */
  static Supplier<Publication> prepareEncoding(
      ClusterState state, long baseVersion, int wireVersion) {
    MetadataUpdate update = state.getMetadata().createUpdate(baseVersion);
    List<StreamMetadata> wholeStreams = new ArrayList<>();
    List<StreamMetadata> advancedStreams = new ArrayList<>();
    for (StreamMetadata stream : update.streams()) {
      boolean isDelta =
          wireVersion >= DELTA_VERSION
              && state.getWatermarkHistory().hasOnlyAdvances(stream.streamId(), baseVersion);
      (isDelta ? advancedStreams : wholeStreams).add(stream);
    }
    return () ->
        addWatermarks(
            MetadataChanged.of(update.withStreams(wholeStreams), wireVersion), advancedStreams);
  }

  MetadataChanged createMessage(NodeInfo node) {
    return node.role() == Role.STORAGE
        ? message.withWatermarks(watermarksByTargetId.getOrDefault(node.nodeId(), List.of()))
        : message;
  }

  private static Publication addWatermarks(MetadataChanged message, List<StreamMetadata> streams) {
    List<WatermarkDelta> watermarks = new ArrayList<>();
    Map<String, List<WatermarkDelta>> watermarksByTargetId = new HashMap<>();
    for (StreamMetadata stream : streams) {
      WatermarkDelta delta = WatermarkDelta.of(stream);
      watermarks.add(delta);
      for (Segment segment : stream.chain()) {
        for (Member member : segment.ensemble()) {
          List<WatermarkDelta> deltas =
              watermarksByTargetId.computeIfAbsent(member.targetId(), _ -> new ArrayList<>());
          if (deltas.isEmpty() || deltas.getLast().streamId() != delta.streamId()) {
            deltas.add(delta);
          }
        }
      }
    }
    return new Publication(message.withWatermarks(watermarks), watermarksByTargetId);
  }
}
