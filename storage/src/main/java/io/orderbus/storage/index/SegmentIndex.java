package io.orderbus.storage.index;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.storage.file.Catalog;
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

  public void removeWatcher(Connection connection) {
    streams.values().forEach(stream -> stream.setWatchLevel(connection, WatchLevel.NONE));
  }

  /** Records, for this run and for later ones, that an entry of {@code segment} is corrupt. */
  public void reportCorruption(StoredSegment segment, MalformedDataException cause) {
    if (!segment.isCorrupt()) {
      LOG.error("Found a corrupt entry: {}: {}", segment, cause.getMessage());
      segment.markCorrupt();
      corruptSegments.add(segment);
      catalog.recordDamage(segment.getRunNumber());
    }
  }
}
