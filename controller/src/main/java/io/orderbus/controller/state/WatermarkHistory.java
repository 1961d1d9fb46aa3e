package io.orderbus.controller.state;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamMetadata;

/**
 * Knows since when only watermarks have advanced, so that nodes can get deltas. It is no part of
 * the replicated state. An advance that removes a segment from the chain counts as another change.
 */
public final class WatermarkHistory {
  /** For the streams whose last change was an advance: the version of their last other change. */
  private final IntObjectMap<Long> otherVersionsByStreamId = new IntObjectHashMap<>();

  private long lastOtherVersion;

  /** Returns whether all changes after {@code baseVersion} are advances. */
  public boolean hasOnlyAdvances(long baseVersion) {
    return lastOtherVersion <= baseVersion;
  }

  /** The same for one stream that has changed after {@code baseVersion}. */
  public boolean hasOnlyAdvances(int streamId, long baseVersion) {
    Long otherVersion = otherVersionsByStreamId.get(streamId);
    return otherVersion != null && otherVersion <= baseVersion;
  }

  /**
   * Precedes the application of {@code update}, which {@code change} causes, to {@code metadata}.
   */
  void recordChange(Change change, MetadataUpdate update, ClusterMetadata metadata) {
    if (change instanceof Change.UpdateStream(var proposal)
        && proposal.change() instanceof AdvanceWatermark) {
      StreamMetadata previous = metadata.findStream(proposal.streamId()).orElseThrow();
      if (previous.chain().size() == update.streams().getFirst().chain().size()) {
        otherVersionsByStreamId.putIfAbsent(previous.streamId(), previous.version());
        return;
      }
    }
    lastOtherVersion = update.version();
    update.streams().forEach(stream -> otherVersionsByStreamId.remove(stream.streamId()));
  }

  /** A snapshot does not show which changes have led to it. */
  void recordSnapshot(long version) {
    lastOtherVersion = version;
    otherVersionsByStreamId.clear();
  }
}
