package io.orderbus.protocol.metadata;

import java.util.List;

/**
 * Every node and stream that changed after {@code baseVersion}, in its state at {@code version}.
 * Versions are those of committed controller state, so they agree across controllers. With {@code
 * baseVersion} 0 it is the whole state.
 */
public record MetadataUpdate(
    long baseVersion, long version, List<NodeMetadata> nodes, List<StreamMetadata> streams) {}
