package io.orderbus.protocol.metadata;

import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.codec.Since;
import java.util.List;

/**
 * Every node, stream and quota that changed after {@code baseVersion}, in its state at {@code
 * version}. Versions are those of committed controller state, so they agree across controllers.
 * With {@code baseVersion} 0 it is the whole state.
 *
 * @param featureLevel at most the cluster's feature level, and equal to it in an update that a node
 *     publishes
 * @param droppedTombstones all of them if one was dropped after {@code baseVersion}, or else none
 * @param term the cluster's if that has changed after {@code baseVersion}, or else NONE
 * @param rights the same for the stored rights
 */
public record MetadataUpdate(
    long baseVersion,
    long version,
    List<NodeMetadata> nodes,
    List<StreamMetadata> streams,
    @Since(value = 4, fallback = "3") int featureLevel,
    @Since(value = 4, fallback = "NONE") DroppedTombstones droppedTombstones,
    @Since(4) List<ClientQuota> quotas,
    @Since(value = 4, fallback = "NONE") ClusterTerm term,
    @Since(value = 5, fallback = "NONE") RightsTable rights) {
  /**
   * An accepted loss of metadata continues at a multiple of this, at least that far above every
   * version that was lost. The versions between two multiples are a block.
   */
  public static final long BLOCK_VERSION_COUNT = 1L << 48;

  /** Creates an update that drops no tombstone, and changes no quota, term or right. */
  public MetadataUpdate(
      long baseVersion,
      long version,
      List<NodeMetadata> nodes,
      List<StreamMetadata> streams,
      int featureLevel) {
    this(
        baseVersion,
        version,
        nodes,
        streams,
        featureLevel,
        DroppedTombstones.NONE,
        List.of(),
        ClusterTerm.NONE,
        RightsTable.NONE);
  }

  /** Creates an update that does not change the feature level. */
  public MetadataUpdate(
      long baseVersion, long version, List<NodeMetadata> nodes, List<StreamMetadata> streams) {
    this(baseVersion, version, nodes, streams, SchemaVersions.OLDEST);
  }

  public MetadataUpdate withStreams(List<StreamMetadata> newStreams) {
    return new MetadataUpdate(
        baseVersion,
        version,
        nodes,
        newStreams,
        featureLevel,
        droppedTombstones,
        quotas,
        term,
        rights);
  }

  public MetadataUpdate withQuotas(List<ClientQuota> newQuotas) {
    return new MetadataUpdate(
        baseVersion,
        version,
        nodes,
        streams,
        featureLevel,
        droppedTombstones,
        newQuotas,
        term,
        rights);
  }

  public MetadataUpdate withTerm(ClusterTerm newTerm) {
    return new MetadataUpdate(
        baseVersion,
        version,
        nodes,
        streams,
        featureLevel,
        droppedTombstones,
        quotas,
        newTerm,
        rights);
  }

  public MetadataUpdate withNodes(List<NodeMetadata> newNodes) {
    return new MetadataUpdate(
        baseVersion,
        version,
        newNodes,
        streams,
        featureLevel,
        droppedTombstones,
        quotas,
        term,
        rights);
  }

  public MetadataUpdate withRights(RightsTable newRights) {
    return new MetadataUpdate(
        baseVersion,
        version,
        nodes,
        streams,
        featureLevel,
        droppedTombstones,
        quotas,
        term,
        newRights);
  }
}
