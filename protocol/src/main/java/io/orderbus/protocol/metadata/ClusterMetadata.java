package io.orderbus.protocol.metadata;

import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The nodes and streams of a cluster at one version. Only the methods that say so return the
 * tombstones of removed nodes and deleted streams. Not thread-safe.
 */
public final class ClusterMetadata {
  private static final int SCANS_PER_SORTED_STREAM = 8;

  private final Map<String, NodeMetadata> nodesById = new TreeMap<>();
  private final NavigableMap<Integer, StreamMetadata> streamsById = new TreeMap<>();

  // The same contents as the two sorted maps, for faster lookups.
  private final Map<String, NodeMetadata> hashedNodesById = new HashMap<>();
  private final Map<Integer, StreamMetadata> hashedStreamsById = new HashMap<>();

  private final Map<String, StreamMetadata> streamsByName = new HashMap<>();
  private final Map<String, NodeMetadata> removedNodesById = new TreeMap<>();
  private final Tombstones tombstones = new Tombstones();
  private final Map<Role, Map<String, List<NodeMetadata>>> nodesByRoleAndZone =
      new EnumMap<>(Role.class);
  private final Map<String, TargetAssignment> targetAssignmentsByZone = new HashMap<>();

  /** Only their zones are meaningful. The methods that return nodes omit them. */
  private final Map<String, NodeMetadata> controllersById = new TreeMap<>();

  /** The streams and their tombstones, so that an update costs only as much as it holds. */
  private final NavigableMap<StreamVersion, StreamMetadata> streamsByVersion = new TreeMap<>();

  private final Set<Integer> deletingStreamIds = new HashSet<>();

  private final BucketIndex bucketIndex = new BucketIndex(streamsById.values());
  private DroppedTombstones droppedTombstones = DroppedTombstones.NONE;
  private final QuotaTable quotas = new QuotaTable();
  private long version;
  private int lastStreamId;
  private int featureLevel = SchemaVersions.OLDEST;
  private BucketGeneration bucketGeneration = BucketGeneration.NONE;
  private ClusterTerm term = ClusterTerm.NONE;
  private volatile RightsTable rights = RightsTable.NONE;

  /** Applies {@code update}, unless it is outdated or leaves a gap. Returns whether it did. */
  public boolean apply(MetadataUpdate update) {
    if (update.baseVersion() > version || update.version() <= version) {
      return false;
    }
    update.nodes().forEach(this::putNode);
    addMissedTombstones(update).streams().forEach(this::putStream);
    if (update.droppedTombstones().version() > droppedTombstones.version()) {
      dropTombstones(update.droppedTombstones());
    }
    update.quotas().forEach(quotas::putQuota);
    if (!update.nodes().isEmpty()) {
      nodesByRoleAndZone.clear();
      targetAssignmentsByZone.clear();
    }
    version = update.version();
    raiseFeatureLevel(update.featureLevel());
    if (update.term().version() > term.version()) {
      term = update.term();
    }
    if (update.rights().version() > rights.version()) {
      rights = update.rights();
    }
    return true;
  }

  /**
   * Returns {@code update} with a substitute for each tombstone that was dropped before this copy
   * got it. So a listener sees the end of each stream that it has seen.
   */
  public MetadataUpdate addMissedTombstones(MetadataUpdate update) {
    DroppedTombstones dropped = update.droppedTombstones();
    if (dropped.maxTombstoneVersion() <= version) {
      return update;
    }
    Set<Integer> changedIds =
        update.streams().stream().map(StreamMetadata::streamId).collect(Collectors.toSet());
    Stream<StreamMetadata> substitutes =
        Stream.concat(
                getStreams().stream(),
                getDeletedStreams().stream().filter(StreamMetadata::isObjectDeletionPending))
            .filter(
                stream ->
                    dropped.containsId(stream.streamId())
                        && !changedIds.contains(stream.streamId()))
            .map(stream -> dropped.createTombstone(stream.streamId(), stream.name()));
    return update.withStreams(Stream.concat(substitutes, update.streams().stream()).toList());
  }

  /** Returns the changes after {@code baseVersion}, with tombstones. */
  public MetadataUpdate createUpdate(long baseVersion) {
    return createUpdate(baseVersion, listChangedStreams(baseVersion));
  }

  /** The same, with {@code streams} in place of those that have changed. */
  public MetadataUpdate createUpdate(long baseVersion, List<StreamMetadata> streams) {
    return new MetadataUpdate(
        baseVersion,
        version,
        Stream.of(controllersById.values(), getRemovedNodes(), getNodes())
            .flatMap(Collection::stream)
            .filter(node -> node.version() > baseVersion)
            .toList(),
        streams,
        featureLevel,
        droppedTombstones.version() > baseVersion ? droppedTombstones : DroppedTombstones.NONE,
        quotas.listChanges(baseVersion),
        term.version() > baseVersion ? term : ClusterTerm.NONE,
        rights.version() > baseVersion ? rights : RightsTable.NONE);
  }

  /** Returns whether over {@code count} streams have changed after {@code baseVersion}. */
  public boolean hasMoreChangedStreams(long baseVersion, int count) {
    Iterator<StreamMetadata> changed = getChangedStreams(baseVersion).iterator();
    for (int index = 0; index < count && changed.hasNext(); index++) {
      changed.next();
    }
    return changed.hasNext();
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

  public QuotaTable getQuotas() {
    return quotas;
  }

  /** Any thread may call this. */
  public RightsTable getRights() {
    return rights;
  }

  public BucketIndex getBucketIndex() {
    return bucketIndex;
  }

  public ClusterTerm getTerm() {
    return term;
  }

  /**
   * Returns whether the cluster has never had a stream or a peer, so that it can still become a
   * standby.
   */
  public boolean isUnused() {
    return streamsByVersion.isEmpty() && term.version() == 0;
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

  /** Returns the nodes of {@code role}, by zone, in the order of their groups. */
  Map<String, List<NodeMetadata>> getNodesByZone(Role role) {
    return nodesByRoleAndZone.computeIfAbsent(
        role,
        unused ->
            getNodes().stream()
                .filter(node -> node.info().role() == role)
                .sorted(Comparator.comparingInt(NodeMetadata::rank))
                .collect(
                    Collectors.groupingBy(
                        node -> node.info().zone(), TreeMap::new, Collectors.toList())));
  }

  /** Returns the nodes of {@code role} in {@code zone}, in the order of their groups. */
  public List<NodeMetadata> getZoneNodes(Role role, String zone) {
    return Collections.unmodifiableList(getNodesByZone(role).getOrDefault(zone, List.of()));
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

  /** Returns up to {@code maxCount} streams, with the lowest ids above {@code streamId}. */
  public List<StreamMetadata> listStreamsAfter(int streamId, int maxCount) {
    // A stream of a view would first count all its elements.
    List<StreamMetadata> page = new ArrayList<>();
    var streams = streamsById.tailMap(streamId, /* inclusive= */ false).values().iterator();
    while (page.size() < maxCount && streams.hasNext()) {
      page.add(streams.next());
    }
    return page;
  }

  /** Returns the first match after {@code streamId}, in an order of ids that wraps around. */
  public Optional<StreamMetadata> findNextStream(int streamId, Predicate<StreamMetadata> filter) {
    for (var part :
        List.of(streamsById.tailMap(streamId, false), streamsById.headMap(streamId, true))) {
      for (StreamMetadata stream : part.values()) {
        if (filter.test(stream)) {
          return Optional.of(stream);
        }
      }
    }
    return Optional.empty();
  }

  /** Returns the highest id of a stream or a tombstone, or 0. */
  public int getLastStreamId() {
    return lastStreamId;
  }

  /** Returns whether {@code broker} is the first by id that is up. It runs the cluster's sweeps. */
  public boolean isFirstLiveBroker(NodeInfo broker) {
    return getNodes().stream()
        .filter(node -> node.info().role() == Role.BROKER && node.status() == NodeStatus.UP)
        .findFirst()
        .map(NodeMetadata::info)
        .filter(broker::equals)
        .isPresent();
  }

  /** Returns how many streams are being deleted. */
  public int getDeletingStreamCount() {
    return deletingStreamIds.size();
  }

  public int countNodes(Role role) {
    return getNodesByZone(role).values().stream().mapToInt(List::size).sum();
  }

  public Optional<NodeMetadata> findNode(String nodeId) {
    return Optional.ofNullable(hashedNodesById.get(nodeId));
  }

  public Optional<StreamMetadata> findStream(int streamId) {
    return Optional.ofNullable(hashedStreamsById.get(streamId));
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
    return tombstones.getAll();
  }

  public Tombstones getTombstones() {
    return tombstones;
  }

  public DroppedTombstones getDroppedTombstones() {
    return droppedTombstones;
  }

  public Optional<NodeMetadata> findRemovedNode(String nodeId) {
    return Optional.ofNullable(removedNodesById.get(nodeId));
  }

  /** Returns the tombstone of a deleted stream, or a substitute if that was dropped. */
  public Optional<StreamMetadata> findDeletedStream(int streamId) {
    return droppedTombstones.containsId(streamId)
        ? Optional.of(droppedTombstones.createTombstone(streamId))
        : tombstones.findTombstone(streamId);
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

  /** Orders the tombstones first, and then by id. A scan is faster than a sort of many streams. */
  private List<StreamMetadata> listChangedStreams(long baseVersion) {
    if (hasMoreChangedStreams(baseVersion, streamsByVersion.size() / SCANS_PER_SORTED_STREAM)) {
      return Stream.concat(getDeletedStreams().stream(), getStreams().stream())
          .filter(stream -> stream.version() > baseVersion)
          .toList();
    }
    List<StreamMetadata> deleted = new ArrayList<>();
    List<StreamMetadata> streams = new ArrayList<>();
    getChangedStreams(baseVersion)
        .forEach(stream -> (stream.isDeleted() ? deleted : streams).add(stream));
    deleted.sort(Comparator.comparingInt(StreamMetadata::streamId));
    streams.sort(Comparator.comparingInt(StreamMetadata::streamId));
    return Stream.concat(deleted.stream(), streams.stream()).toList();
  }

  private Collection<StreamMetadata> getChangedStreams(long baseVersion) {
    return streamsByVersion
        .tailMap(new StreamVersion(baseVersion, Integer.MAX_VALUE), /* inclusive= */ false)
        .values();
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
    hashedNodesById.compute(node.info().nodeId(), (nodeId, old) -> removed ? null : node);
  }

  private void dropTombstones(DroppedTombstones dropped) {
    droppedTombstones = dropped;
    for (StreamMetadata tombstone : List.copyOf(getDeletedStreams())) {
      if (dropped.containsId(tombstone.streamId())) {
        tombstones.removeTombstone(tombstone);
        streamsByVersion.remove(new StreamVersion(tombstone.version(), tombstone.streamId()));
      }
    }
  }

  private void putStream(StreamMetadata stream) {
    lastStreamId = Math.max(lastStreamId, stream.streamId());
    bucketIndex.putStream(hashedStreamsById.get(stream.streamId()), stream);
    findStream(stream.streamId())
        .or(() -> tombstones.findTombstone(stream.streamId()))
        .ifPresent(
            old -> streamsByVersion.remove(new StreamVersion(old.version(), old.streamId())));
    streamsByVersion.put(new StreamVersion(stream.version(), stream.streamId()), stream);
    stream
        .findAttribute(BucketGeneration.class)
        .filter(generation -> generation.number() > bucketGeneration.number())
        .ifPresent(generation -> bucketGeneration = generation);
    if (stream.isDeleting()) {
      deletingStreamIds.add(stream.streamId());
    } else {
      deletingStreamIds.remove(stream.streamId());
    }
    if (stream.isDeleted()) {
      tombstones.putTombstone(stream);
      hashedStreamsById.remove(stream.streamId());
      // The name may belong to a newer stream already.
      streamsByName.remove(stream.name(), streamsById.remove(stream.streamId()));
    } else {
      streamsById.put(stream.streamId(), stream);
      hashedStreamsById.put(stream.streamId(), stream);
      streamsByName.put(stream.name(), stream);
    }
  }
}
