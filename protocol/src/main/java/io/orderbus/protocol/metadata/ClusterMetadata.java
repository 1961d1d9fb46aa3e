package io.orderbus.protocol.metadata;

import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes and streams of a cluster at one version. Only the methods that say so return the
 * tombstones of removed nodes and deleted streams. Not thread-safe.
 */
public final class ClusterMetadata {
  private record StreamVersion(long version, int streamId) {}

  private final Map<String, NodeMetadata> nodesById = new TreeMap<>();
  private final Map<Integer, StreamMetadata> streamsById = new TreeMap<>();
  private final Map<String, StreamMetadata> streamsByName = new HashMap<>();
  private final Map<String, NodeMetadata> removedNodesById = new TreeMap<>();
  private final Map<Integer, StreamMetadata> deletedStreamsById = new TreeMap<>();
  private final Map<Role, Map<String, List<NodeMetadata>>> nodesByRoleAndZone =
      new EnumMap<>(Role.class);
  private final Map<String, TargetAssignment> targetAssignmentsByZone = new HashMap<>();

  /** Only their zones are meaningful. The methods that return nodes omit them. */
  private final Map<String, NodeMetadata> controllersById = new TreeMap<>();

  /** The streams and their tombstones, so that an update costs only as much as it holds. */
  private final NavigableMap<StreamVersion, StreamMetadata> streamsByVersion =
      new TreeMap<>(
          Comparator.comparingLong(StreamVersion::version)
              .thenComparingInt(StreamVersion::streamId));

  private long version;
  private int featureLevel = SchemaVersions.OLDEST;
  private BucketGeneration bucketGeneration = BucketGeneration.NONE;

  /** Applies {@code update}, unless it is outdated or leaves a gap. Returns whether it did. */
  public boolean apply(MetadataUpdate update) {
    if (update.baseVersion() > version || update.version() <= version) {
      return false;
    }
    update.nodes().forEach(this::putNode);
    update.streams().forEach(this::putStream);
    if (!update.nodes().isEmpty()) {
      nodesByRoleAndZone.clear();
      targetAssignmentsByZone.clear();
    }
    version = update.version();
    raiseFeatureLevel(update.featureLevel());
    return true;
  }

  /** Returns the changes after {@code baseVersion}, with tombstones. */
  public MetadataUpdate createUpdate(long baseVersion) {
    return new MetadataUpdate(
        baseVersion,
        version,
        Stream.of(controllersById.values(), getRemovedNodes(), getNodes())
            .flatMap(Collection::stream)
            .filter(node -> node.version() > baseVersion)
            .toList(),
        streamsByVersion
            .tailMap(new StreamVersion(baseVersion, Integer.MAX_VALUE), /* inclusive= */ false)
            .values()
            .stream()
            .sorted(
                Comparator.comparing((StreamMetadata stream) -> !stream.isDeleted())
                    .thenComparingInt(StreamMetadata::streamId))
            .toList(),
        featureLevel);
  }

  public long getVersion() {
    return version;
  }

  /**
   * Returns the newest schema version whose content a node may store. It never falls. Until a node
   * has the metadata, it is the oldest version.
   */
  public int getFeatureLevel() {
    return featureLevel;
  }

  /** Does nothing if {@code level} is below the current one. */
  public void raiseFeatureLevel(int level) {
    featureLevel = Math.max(featureLevel, level);
  }

  public BucketGeneration getBucketGeneration() {
    return bucketGeneration;
  }

  /** Returns a live view, ordered by node id. */
  public Collection<NodeMetadata> getNodes() {
    return Collections.unmodifiableCollection(nodesById.values());
  }

  /** Returns the cluster's three zones in order, or none until the controllers record theirs. */
  public Set<String> getZones() {
    return collectZones(controllersById.values());
  }

  /** Returns the zones of the registered brokers and targets, in order. */
  public Set<String> getNodeZones() {
    return collectZones(getNodes());
  }

  public Optional<String> findControllerZone(String controllerId) {
    return Optional.ofNullable(controllersById.get(controllerId)).map(node -> node.info().zone());
  }

  /** Returns the nodes of {@code role}, ordered by zone and then by node id. */
  Map<String, List<NodeMetadata>> getNodesByZone(Role role) {
    return nodesByRoleAndZone.computeIfAbsent(
        role,
        unused ->
            getNodes().stream()
                .filter(node -> node.info().role() == role)
                .collect(
                    Collectors.groupingBy(
                        node -> node.info().zone(), TreeMap::new, Collectors.toList())));
  }

  /** Returns the nodes of {@code role} in {@code zone}, ordered by node id. */
  List<NodeMetadata> getZoneNodes(Role role, String zone) {
    return getNodesByZone(role).getOrDefault(zone, List.of());
  }

  /** Returns the groups' targets in {@code zone}, which must have a target. */
  TargetAssignment getTargetAssignment(String zone) {
    return targetAssignmentsByZone.computeIfAbsent(
        zone,
        unused ->
            new TargetAssignment(
                getZoneNodes(Role.BROKER, zone),
                getZoneNodes(Role.STORAGE, zone),
                getNodesByZone(Role.BROKER).values().stream()
                    .mapToInt(List::size)
                    .max()
                    .orElse(0)));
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

  /** Returns a live view of the tombstones, ordered by node id. */
  public Collection<NodeMetadata> getRemovedNodes() {
    return Collections.unmodifiableCollection(removedNodesById.values());
  }

  /** Returns a live view of the tombstones, ordered by stream id. */
  public Collection<StreamMetadata> getDeletedStreams() {
    return Collections.unmodifiableCollection(deletedStreamsById.values());
  }

  /** Returns the name of each stream whose deletion has completed after {@code baseVersion}. */
  public List<String> listNamesDeletedSince(long baseVersion) {
    return getDeletedStreams().stream()
        .filter(
            tombstone ->
                tombstone
                    .findAttribute(StreamAttribute.OperatorVersion.class)
                    .filter(deletion -> deletion.version() > baseVersion)
                    .isPresent())
        .map(StreamMetadata::name)
        .toList();
  }

  public Optional<NodeMetadata> findRemovedNode(String nodeId) {
    return Optional.ofNullable(removedNodesById.get(nodeId));
  }

  public Optional<StreamMetadata> findDeletedStream(int streamId) {
    return Optional.ofNullable(deletedStreamsById.get(streamId));
  }

  /** Returns the streams that a broker owns, or whose chain names a target. */
  public List<StreamMetadata> getStreamsOn(String nodeId) {
    return getStreams().stream()
        .filter(stream -> stream.ownerId().equals(nodeId) || stream.isStoredOn(nodeId))
        .toList();
  }

  /** Returns whether the stream's owner still runs, and has completed its takeover. */
  public boolean isServed(StreamMetadata stream) {
    return stream.isTakeoverComplete()
        && findNode(stream.ownerId())
            .filter(owner -> owner.status() != NodeStatus.DOWN && stream.isOwnedBy(owner.info()))
            .isPresent();
  }

  /** Returns whether the chain has a segment whose disks are all lost. */
  public boolean hasLostSegment(StreamMetadata stream) {
    return stream.chain().stream()
        .anyMatch(segment -> segment.ensemble().stream().allMatch(this::hasLostDisk));
  }

  /** Returns whether an operator has declared the target lost. */
  public boolean isLost(String targetId) {
    return findNode(targetId).filter(target -> target.mode().isLost()).isPresent();
  }

  /** Returns whether the target is lost, or has another disk than {@code member} names. */
  public boolean hasLostDisk(Member member) {
    return isLost(member.targetId())
        || findNode(member.targetId())
            .filter(target -> target.info().diskId() != member.diskId())
            .isPresent();
  }

  private static Set<String> collectZones(Collection<NodeMetadata> nodes) {
    return nodes.stream()
        .map(node -> node.info().zone())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private void putNode(NodeMetadata node) {
    if (node.info().role() == Role.CONTROLLER) {
      controllersById.put(node.info().nodeId(), node);
      return;
    }
    boolean removed = node.mode() == NodeMode.REMOVED;
    (removed ? nodesById : removedNodesById).remove(node.info().nodeId());
    (removed ? removedNodesById : nodesById).put(node.info().nodeId(), node);
  }

  private void putStream(StreamMetadata stream) {
    findStream(stream.streamId())
        .or(() -> findDeletedStream(stream.streamId()))
        .ifPresent(
            old -> streamsByVersion.remove(new StreamVersion(old.version(), old.streamId())));
    streamsByVersion.put(new StreamVersion(stream.version(), stream.streamId()), stream);
    stream
        .findAttribute(BucketGeneration.class)
        .filter(generation -> generation.number() > bucketGeneration.number())
        .ifPresent(generation -> bucketGeneration = generation);
    if (stream.isDeleted()) {
      deletedStreamsById.put(stream.streamId(), stream);
      // The name may belong to a newer stream already.
      streamsByName.remove(stream.name(), streamsById.remove(stream.streamId()));
    } else {
      streamsById.put(stream.streamId(), stream);
      streamsByName.put(stream.name(), stream);
    }
  }
}
