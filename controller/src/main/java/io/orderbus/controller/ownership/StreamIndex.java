package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.StreamAttribute.PinnedOwner;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * The streams by owner, and those that differ from their settings, so that a plan visits no other.
 * An update costs only as much as has changed. Every controller maintains it, so that a new leader
 * has nothing to rebuild. It omits the streams that are being deleted.
 */
final class StreamIndex {
  /** A stream, with the properties that a search for a move reads. */
  static final class Entry {
    private final OwnedStreams owned;
    StreamMetadata stream;
    double weight;
    boolean isMovable;
    String preferredZone = "";

    private Entry(OwnedStreams owned, StreamMetadata stream, double weight) {
      this.owned = owned;
      this.stream = stream;
      this.weight = weight;
    }
  }

  /** One run of a broker. The streams without an owner have an empty {@code brokerId}. */
  record Run(String brokerId, long bootId) {}

  /** The streams whose epoch was granted to one run. */
  static final class OwnedStreams {
    final SequencedMap<Integer, Entry> entriesById = new LinkedHashMap<>();

    /** The ids of the streams whose takeover is incomplete. */
    final Set<Integer> takeoverIds = new LinkedHashSet<>();

    double weight;
  }

  private static final OwnedStreams NO_STREAMS = new OwnedStreams();

  private final ClusterMetadata metadata;
  private final StreamRates rates;
  private final Map<Integer, Entry> entriesById = new HashMap<>();
  private final Map<Run, OwnedStreams> streamsByRun = new LinkedHashMap<>();
  private final Set<Integer> pinnedElsewhereIds = new TreeSet<>();
  private final Set<Integer> outsidePreferredZoneIds = new TreeSet<>();
  private long indexedVersion;
  private double totalWeight;

  StreamIndex(ClusterMetadata metadata, StreamRates rates) {
    this.metadata = metadata;
    this.rates = rates;
  }

  /** Indexes the changes of the metadata. Returns whether an owner has replaced another. */
  boolean applyChanges() {
    if (indexedVersion == metadata.getVersion()) {
      return false;
    }
    boolean hasOwnerChanged = false;
    MetadataUpdate update = metadata.createUpdate(indexedVersion);
    if (update.droppedTombstones().maxTombstoneVersion() > indexedVersion) {
      entriesById.values().stream()
          .filter(entry -> update.droppedTombstones().containsId(entry.stream.streamId()))
          .toList()
          .forEach(this::removeEntry);
    }
    for (StreamMetadata stream : update.streams()) {
      Entry previous = entriesById.get(stream.streamId());
      if (previous != null && previous.stream.epoch() == stream.epoch()) {
        updateEntry(previous, stream);
        continue;
      }
      if (previous != null) {
        removeEntry(previous);
      }
      if (!stream.isDeleted() && !stream.isDeleting()) {
        addEntry(stream);
        hasOwnerChanged |= !stream.ownerId().isEmpty() && stream.epoch() > 1;
      }
    }
    indexedVersion = metadata.getVersion();
    return hasOwnerChanged;
  }

  /** Takes the current weight of {@code streamId} from the rates. */
  void updateWeight(int streamId) {
    Entry entry = entriesById.get(streamId);
    if (entry != null) {
      double change = rates.getWeight(streamId) - entry.weight;
      entry.weight += change;
      addWeight(entry, change);
    }
  }

  Optional<Entry> findEntry(int streamId) {
    return Optional.ofNullable(entriesById.get(streamId));
  }

  int getStreamCount() {
    return entriesById.size();
  }

  /** Returns the weight of all streams, with or without an owner. */
  double getTotalWeight() {
    return totalWeight;
  }

  /** Returns a live view of the runs that own a stream. */
  Map<Run, OwnedStreams> getStreamsByRun() {
    return streamsByRun;
  }

  OwnedStreams getOwnedStreams(NodeHealth broker) {
    return streamsByRun.getOrDefault(
        new Run(broker.getNodeId(), broker.info().bootId()), NO_STREAMS);
  }

  /** Returns a live view of the streams that are pinned to another broker than their owner. */
  Set<Integer> getPinnedElsewhereIds() {
    return pinnedElsewhereIds;
  }

  /** Returns a live view of the unpinned streams whose owner is not in their preferred zone. */
  Set<Integer> getOutsidePreferredZoneIds() {
    return outsidePreferredZoneIds;
  }

  private void addEntry(StreamMetadata stream) {
    OwnedStreams owned = streamsByRun.computeIfAbsent(getRun(stream), _ -> new OwnedStreams());
    var entry = new Entry(owned, stream, rates.getWeight(stream.streamId()));
    entriesById.put(stream.streamId(), entry);
    owned.entriesById.put(stream.streamId(), entry);
    addWeight(entry, entry.weight);
    updateEntry(entry, stream);
  }

  private void updateEntry(Entry entry, StreamMetadata stream) {
    int streamId = stream.streamId();
    PinnedOwner pin = stream.findAttribute(PinnedOwner.class).orElse(null);
    entry.stream = stream;
    entry.isMovable = pin == null && stream.isTakeoverComplete();
    entry.preferredZone = stream.getPreferredZone();
    setMember(entry.owned.takeoverIds, streamId, !stream.isTakeoverComplete());
    setMember(
        pinnedElsewhereIds, streamId, pin != null && !pin.brokerId().equals(stream.ownerId()));
    setMember(
        outsidePreferredZoneIds,
        streamId,
        pin == null
            && !entry.preferredZone.isEmpty()
            && metadata
                .findNode(stream.ownerId())
                .filter(owner -> owner.info().zone().equals(entry.preferredZone))
                .isEmpty());
  }

  private void removeEntry(Entry entry) {
    int streamId = entry.stream.streamId();
    addWeight(entry, -entry.weight);
    OwnedStreams owned = entry.owned;
    owned.entriesById.remove(streamId);
    owned.takeoverIds.remove(streamId);
    if (owned.entriesById.isEmpty()) {
      streamsByRun.remove(getRun(entry.stream));
    }
    entriesById.remove(streamId);
    pinnedElsewhereIds.remove(streamId);
    outsidePreferredZoneIds.remove(streamId);
  }

  private void addWeight(Entry entry, double weight) {
    entry.owned.weight += weight;
    totalWeight += weight;
  }

  private static Run getRun(StreamMetadata stream) {
    return new Run(stream.ownerId(), stream.ownerBootId());
  }

  private static void setMember(Set<Integer> streamIds, int streamId, boolean isMember) {
    if (isMember) {
      streamIds.add(streamId);
    } else {
      streamIds.remove(streamId);
    }
  }
}
