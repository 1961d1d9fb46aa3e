package io.orderbus.protocol.metadata;

import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.codec.Since;
import java.util.List;

/**
 * Every node and stream that changed after {@code baseVersion}, in its state at {@code version}.
 * Versions are those of committed controller state, so they agree across controllers. With {@code
 * baseVersion} 0 it is the whole state.
 *
 * @param featureLevel at most the cluster's feature level, and equal to it in an update that a node
 *     publishes
 */
public record MetadataUpdate(
    long baseVersion,
    long version,
    List<NodeMetadata> nodes,
    List<StreamMetadata> streams,
    @Since(value = 4, fallback = "3") int featureLevel) {
  /** Creates an update that does not change the feature level. */
  public MetadataUpdate(
      long baseVersion, long version, List<NodeMetadata> nodes, List<StreamMetadata> streams) {
    this(baseVersion, version, nodes, streams, SchemaVersions.OLDEST);
  }

  public MetadataUpdate withStreams(List<StreamMetadata> newStreams) {
    return new MetadataUpdate(baseVersion, version, nodes, newStreams, featureLevel);
  }
}
