package io.orderbus.storage.index;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.DamageTable;
import io.orderbus.transport.Connection;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All streams that this target knows. */
public final class SegmentIndex {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentIndex.class);

  private final Catalog catalog;
  private final IntObjectMap<StoredStream> streams = new IntObjectHashMap<>();
  private final List<StoredSegment> corruptSegments = new ArrayList<>();
  private final BitSet knownStreamIds = new BitSet();
  private int checkedStreamId;
  private int corruptionCount;

  public SegmentIndex(Catalog catalog) {
    this.catalog = catalog;
  }

  public StoredStream getOrCreateStream(int streamId) {
    StoredStream stream = streams.get(streamId);
    if (stream == null) {
      stream = new StoredStream(streamId);
      streams.put(streamId, stream);
    }
    return stream;
  }

  /** Fences and trims as {@code metadata} allows. */
  public void applyMetadata(StreamMetadata metadata) {
    getOrCreateStream(metadata.streamId()).applyMetadata(metadata);
    catalog.getDamageTable().removeSegments(metadata.streamId(), metadata::isObsolete);
    knownStreamIds.set(metadata.streamId());
  }

  /** Deletes the segments of each stream whose id the metadata has skipped in an accepted loss. */
  public void deleteLostStreams() {
    for (; checkedStreamId < knownStreamIds.length(); checkedStreamId++) {
      StoredStream lost =
          knownStreamIds.get(checkedStreamId) ? null : streams.remove(checkedStreamId);
      if (lost != null) {
        lost.getSegments().forEach(StoredSegment::delete);
      }
    }
  }

  public @Nullable StoredSegment findSegment(int streamId, long segmentId) {
    StoredStream stream = streams.get(streamId);
    return stream == null ? null : stream.findSegment(segmentId);
  }

  public Stream<StoredSegment> streamSegments() {
    return streams.values().stream().flatMap(stream -> stream.getSegments().stream());
  }

  /** Returns the segments in which this run has found corruption, until they are obsolete. */
  public List<StoredSegment> getCorruptSegments() {
    corruptSegments.removeIf(StoredSegment::isDeleted);
    return List.copyOf(corruptSegments);
  }

  /** Returns the number of segments in which this run has ever found corruption. */
  public int getCorruptionCount() {
    return corruptionCount;
  }

  public void removeWatcher(Connection connection) {
    streams.values().forEach(stream -> stream.setWatchLevel(connection, WatchLevel.NONE));
  }

  /** Returns whether no known corruption can have cost a needed entry of {@code segmentId}. */
  public boolean isIntact(StoredStream stream, long segmentId) {
    DamageTable damage = catalog.getDamageTable();
    StoredSegment segment = stream.findSegment(segmentId);
    if (damage.containsSegment(stream.getStreamId(), segmentId)) {
      return false;
    }
    if (segment == null) {
      // Corruption may have erased every trace of the segment, unless a later run had it.
      return damage.getLastIncompleteRun() == 0
          || stream.findChainSegment(segmentId).stream()
              .flatMap(found -> found.ensemble().stream())
              .anyMatch(member -> damage.isLaterRun(member.bootId()));
    }
    if (segment.getRunNumber() > damage.getLastIncompleteRun()) {
      return true;
    }
    // Only a takeover reads a header, and only that of the open segment.
    int headerCount = segmentId == stream.getOpenSegmentId() ? 1 : 0;
    long firstIndex =
        stream
            .findChainSegment(segmentId)
            .map(found -> found.startIndex() - headerCount)
            .orElse(0L);
    return segment.getRunNumber() > catalog.getLastDamagedRun() && !hasGap(segment, firstIndex);
  }

  /** Makes {@code segment} not intact, in this run and in later ones. */
  public void recordDamage(StoredSegment segment) {
    catalog.getDamageTable().recordSegment(segment.getStreamId(), segment.getSegmentId());
  }

  /** Records, for this run and for later ones, that an entry of {@code segment} is corrupt. */
  public void reportCorruption(StoredSegment segment, MalformedDataException cause) {
    if (!segment.isCorrupt()) {
      LOG.error("Found a corrupt entry: {}: {}", segment, cause.getMessage());
      segment.markCorrupt();
      corruptSegments.add(segment);
      corruptionCount++;
      recordDamage(segment);
    }
  }

  private static boolean hasGap(StoredSegment segment, long firstIndex) {
    long expectedIndex = Math.max(firstIndex, segment.getTrimIndex());
    for (Extent extent : segment.getExtents()) {
      if (extent.getFirstIndex() > expectedIndex) {
        return true;
      }
      expectedIndex = Math.max(expectedIndex, extent.getLastIndex() + 1);
    }
    return false;
  }
}
