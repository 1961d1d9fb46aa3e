package io.orderbus.protocol.metadata;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The tombstones of deleted streams that are in the metadata. Not thread-safe. */
public final class Tombstones {
  private final NavigableMap<Integer, StreamMetadata> tombstonesById = new TreeMap<>();
  private final NavigableMap<StreamVersion, String> namesByDeletionVersion = new TreeMap<>();
  private final Map<String, Set<Integer>> idsByName = new HashMap<>();
  private int pendingCount;

  Tombstones() {}

  /** Returns a live view, ordered by stream id. */
  public Collection<StreamMetadata> getAll() {
    return Collections.unmodifiableCollection(tombstonesById.values());
  }

  public Optional<StreamMetadata> findTombstone(int streamId) {
    return Optional.ofNullable(tombstonesById.get(streamId));
  }

  /** Returns the number of tombstones whose objects a broker has yet to delete. */
  public int getPendingCount() {
    return pendingCount;
  }

  /** Returns the name of each stream whose deletion has completed after {@code baseVersion}. */
  public List<String> listNamesDeletedSince(long baseVersion) {
    return List.copyOf(
        namesByDeletionVersion
            .tailMap(new StreamVersion(baseVersion, Integer.MAX_VALUE), /* inclusive= */ false)
            .values());
  }

  /** Returns the ids of the deleted streams that had {@code name}. */
  public Set<Integer> getStreamIds(String name) {
    return Collections.unmodifiableSet(idsByName.getOrDefault(name, Set.of()));
  }

  void putTombstone(StreamMetadata tombstone) {
    findTombstone(tombstone.streamId()).ifPresent(this::removeTombstone);
    tombstonesById.put(tombstone.streamId(), tombstone);
    idsByName.computeIfAbsent(tombstone.name(), name -> new TreeSet<>()).add(tombstone.streamId());
    findDeletionVersion(tombstone)
        .ifPresent(key -> namesByDeletionVersion.put(key, tombstone.name()));
    pendingCount += tombstone.isObjectDeletionPending() ? 1 : 0;
  }

  void removeTombstone(StreamMetadata tombstone) {
    tombstonesById.remove(tombstone.streamId());
    idsByName.computeIfPresent(
        tombstone.name(),
        (name, ids) -> {
          ids.remove(tombstone.streamId());
          return ids.isEmpty() ? null : ids;
        });
    findDeletionVersion(tombstone).ifPresent(namesByDeletionVersion::remove);
    pendingCount -= tombstone.isObjectDeletionPending() ? 1 : 0;
  }

  private static Optional<StreamVersion> findDeletionVersion(StreamMetadata tombstone) {
    return tombstone
        .findAttribute(StreamAttribute.OperatorVersion.class)
        .map(deletion -> new StreamVersion(deletion.version(), tombstone.streamId()));
  }
}
