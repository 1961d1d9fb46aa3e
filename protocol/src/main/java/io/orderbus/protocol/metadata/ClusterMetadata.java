package io.orderbus.protocol.metadata;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The nodes and streams of a cluster at one version. Not thread-safe. */
public final class ClusterMetadata {
  private final Map<String, NodeMetadata> nodesById = new TreeMap<>();
  private final Map<Integer, StreamMetadata> streamsById = new TreeMap<>();
  private final Map<String, StreamMetadata> streamsByName = new HashMap<>();
  private long version;

  /** Applies {@code update}, unless it is outdated or leaves a gap. Returns whether it did. */
  public boolean apply(MetadataUpdate update) {
    if (update.baseVersion() > version || update.version() <= version) {
      return false;
    }
    update.nodes().forEach(node -> nodesById.put(node.info().nodeId(), node));
    for (StreamMetadata stream : update.streams()) {
      streamsById.put(stream.streamId(), stream);
      streamsByName.put(stream.name(), stream);
    }
    version = update.version();
    return true;
  }

  /** Returns the changes after {@code baseVersion}. */
  public MetadataUpdate createUpdate(long baseVersion) {
    return new MetadataUpdate(
        baseVersion,
        version,
        getNodes().stream().filter(node -> node.version() > baseVersion).toList(),
        getStreams().stream().filter(stream -> stream.version() > baseVersion).toList());
  }

  public long getVersion() {
    return version;
  }

  /** Returns a live view, ordered by node id. */
  public Collection<NodeMetadata> getNodes() {
    return Collections.unmodifiableCollection(nodesById.values());
  }

  /** Returns a live view, ordered by stream id. */
  public Collection<StreamMetadata> getStreams() {
    return Collections.unmodifiableCollection(streamsById.values());
  }

  public Optional<NodeMetadata> findNode(String nodeId) {
    return Optional.ofNullable(nodesById.get(nodeId));
  }

  public Optional<StreamMetadata> findStream(int streamId) {
    return Optional.ofNullable(streamsById.get(streamId));
  }

  public Optional<StreamMetadata> findStream(String name) {
    return Optional.ofNullable(streamsByName.get(name));
  }
}
