package io.orderbus.storage.index;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Readability;
import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.DamageTable;
import io.orderbus.transport.Connection;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The streams that this target stores, or that a broker has named in a message. */
public final class SegmentIndex {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentIndex.class);

  private final Catalog catalog;
  private final IntObjectMap<StoredStream> streams = new IntObjectHashMap<>();
  private final List<StoredSegment> corruptSegments = new ArrayList<>();
  private final Set<StoredSegment> unreadableSegments = new HashSet<>();
  private final List<UnindexedRange> unindexedRanges = new ArrayList<>();
  private final IntObjectMap<StreamMetadata> metadataByStreamId = new IntObjectHashMap<>();
  private final Map<Connection, Set<StoredStream>> streamsByWatcher = new HashMap<>();
  private final BitSet knownStreamIds = new BitSet();
  private DroppedTombstones droppedTombstones = DroppedTombstones.NONE;
  private int checkedStreamId;
  private boolean hasMetadata;
  private int corruptionCount;
  private int lastUnattributedLossRun;

  public SegmentIndex(Catalog catalog) {
    this.catalog = catalog;
  }

  public StoredStream getOrCreateStream(int streamId) {
    StoredStream stream = streams.get(streamId);
    if (stream == null) {
      stream = new StoredStream(streamId);
      streams.put(streamId, stream);
      StreamMetadata metadata =
          droppedTombstones.containsId(streamId)
              ? droppedTombstones.createTombstone(streamId)
              : metadataByStreamId.get(streamId);
      if (metadata != null) {
        stream.applyMetadata(metadata);
      }
    }
    return stream;
  }

  /** Fences and trims as {@code metadata} allows. */
  public void applyMetadata(StreamMetadata metadata, String targetId) {
    metadataByStreamId.put(metadata.streamId(), metadata);
    if (streams.containsKey(metadata.streamId()) || metadata.isStoredOn(targetId)) {
      getOrCreateStream(metadata.streamId()).applyMetadata(metadata);
    }
    catalog.getDamageTable().removeSegments(metadata.streamId(), metadata::isObsolete);
    knownStreamIds.set(metadata.streamId());
  }

  /** Deletes the segments and the state of the streams in {@code dropped}, which stay fenced. */
  public void removeStreams(DroppedTombstones dropped) {
    droppedTombstones = dropped;
    for (int streamId : streams.keySet().stream().filter(dropped::containsId).toList()) {
      getOrCreateStream(streamId).applyMetadata(dropped.createTombstone(streamId));
      streams.remove(streamId);
    }
    metadataByStreamId.keySet().stream()
        .filter(dropped::containsId)
        .toList()
        .forEach(metadataByStreamId::remove);
    catalog.getDamageTable().removeStreams(dropped::containsId);
    catalog.getWatermarkTable().removeStreams(dropped::containsId);
    dropped.ranges().forEach(range -> knownStreamIds.set(range.firstId(), range.lastId() + 1));
  }

  /** Deletes the segments of each stream whose id the metadata has skipped in an accepted loss. */
  public void deleteLostStreams() {
    hasMetadata = true;
    for (int streamId = knownStreamIds.nextClearBit(checkedStreamId);
        streamId < knownStreamIds.length();
        streamId = knownStreamIds.nextClearBit(streamId + 1)) {
      catalog.getWatermarkTable().removeStream(streamId);
      StoredStream lost = streams.remove(streamId);
      if (lost != null) {
        lost.getSegments().forEach(StoredSegment::delete);
      }
    }
    checkedStreamId = knownStreamIds.length();
  }

  public @Nullable StoredSegment findSegment(int streamId, long segmentId) {
    StoredStream stream = streams.get(streamId);
    return stream == null ? null : stream.findSegment(segmentId);
  }

  /** Returns the segment for entries that a file holds, unless the metadata has deleted it. */
  public Optional<StoredSegment> findOrCreateNeededSegment(
      int streamId, long segmentId, int runNumber) {
    if (streamId >= 0 && streamId < checkedStreamId && !knownStreamIds.get(streamId)) {
      return Optional.empty();
    }
    StoredStream stream = getOrCreateStream(streamId);
    return stream.isObsolete(segmentId)
        ? Optional.empty()
        : Optional.of(stream.getOrCreateSegment(segmentId, runNumber));
  }

  public Stream<StoredSegment> streamSegments() {
    return streams.values().stream().flatMap(stream -> stream.getSegments().stream());
  }

  /** Returns the segments in which this run has found corruption, until they are obsolete. */
  public List<StoredSegment> getCorruptSegments() {
    corruptSegments.removeIf(StoredSegment::isDeleted);
    return List.copyOf(corruptSegments);
  }

  /**
   * Returns the number of segments in which this run has ever found corruption or a failed read.
   */
  public int getCorruptionCount() {
    return corruptionCount;
  }

  public void setWatchLevel(Connection connection, int streamId, WatchLevel level) {
    StoredStream stream = getOrCreateStream(streamId);
    stream.setWatchLevel(connection, level);
    streamsByWatcher.computeIfAbsent(connection, _ -> new HashSet<>()).add(stream);
  }

  public void removeWatcher(Connection connection) {
    Set<StoredStream> watchedStreams = streamsByWatcher.remove(connection);
    if (watchedStreams != null) {
      watchedStreams.forEach(stream -> stream.setWatchLevel(connection, WatchLevel.NONE));
    }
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
      return damage.getLastIncompleteRun() == 0 || hasMember(stream, segmentId, damage::isLaterRun);
    }
    if (segment.getRunNumber() > damage.getLastIncompleteRun()) {
      return true;
    }
    return segment.getRunNumber() > catalog.getLastDamagedRun() && !hasGap(stream, segment);
  }

  /** Returns whether a chain may list {@code targetId} for a segment that is not intact here. */
  public boolean hasDamagedChainSegment(String targetId) {
    return !catalog.getDamageTable().isEmpty()
        && (!hasMetadata
            || streams.values().stream()
                .anyMatch(
                    stream ->
                        streamChainSegmentIds(stream, targetId)
                            .anyMatch(segmentId -> !isIntact(stream, segmentId))));
  }

  public Readability getReadability(StoredStream stream, long segmentId) {
    StoredSegment segment = stream.findSegment(segmentId);
    if (segment == null) {
      return mayHaveUnindexedEntries(stream, segmentId)
          ? Readability.END_UNKNOWN
          : Readability.READABLE;
    }
    if (unindexedRanges.stream().anyMatch(range -> range.mayHideTail(segment))) {
      return Readability.END_UNKNOWN;
    }
    return segment.hasUnreadableExtent()
            || (mayHaveUnindexedEntries(stream, segmentId) && hasGap(stream, segment))
        ? Readability.ENTRY_UNREADABLE
        : Readability.READABLE;
  }

  /** Returns whether a failed read may be the reason that an entry is not in the index. */
  public boolean mayHaveUnindexedEntries(int streamId, long segmentId) {
    boolean isKnown =
        streams.containsKey(streamId)
            || metadataByStreamId.containsKey(streamId)
            || droppedTombstones.containsId(streamId);
    return mayHaveUnindexedEntries(
        isKnown ? getOrCreateStream(streamId) : new StoredStream(streamId), segmentId);
  }

  private boolean mayHaveUnindexedEntries(StoredStream stream, long segmentId) {
    StoredSegment segment = stream.findSegment(segmentId);
    if (segment != null) {
      return unindexedRanges.stream().anyMatch(range -> range.mayHoldRun(segment.getRunNumber()));
    }
    DamageTable damage = catalog.getDamageTable();
    if (stream.isObsolete(segmentId)) {
      return false;
    }
    return unindexedRanges.isEmpty()
        ? damage.hasUnreadableRun() && !hasMember(stream, segmentId, damage::isLaterRun)
        : !hasMember(stream, segmentId, damage::isCurrentRun);
  }

  /** Returns whether a read of something that may be needed has failed, and not succeeded since. */
  public boolean hasUnreadableEntries() {
    unreadableSegments.removeIf(segment -> !segment.hasUnreadableExtent());
    return !unreadableSegments.isEmpty() || !unindexedRanges.isEmpty();
  }

  public List<UnindexedRange> getUnindexedRanges() {
    return List.copyOf(unindexedRanges);
  }

  /** Keeps the file of {@code range} until the range is removed or discarded. */
  public void addUnindexedRange(UnindexedRange range) {
    unindexedRanges.add(range);
    range.getFile().setIndexed(false);
  }

  public void removeUnindexedRange(UnindexedRange range) {
    unindexedRanges.remove(range);
    range.getFile().setIndexed(true);
  }

  /**
   * Gives up the unindexed ranges once they affect no known segment of {@code targetId}. The
   * metadata may be stale, so a segment that it does not show yet keeps an unknown end.
   */
  public void discardUnneededRanges(String targetId) {
    if (hasMetadata
        && streams.values().stream().noneMatch(stream -> isAffectedByRanges(stream, targetId))) {
      for (UnindexedRange range : getUnindexedRanges()) {
        LOG.info("No segment needs the unreadable part of {}", range.getFile().getPath());
        catalog.getDamageTable().recordUnreadableRun(range.getLastRunNumber());
        removeUnindexedRange(range);
      }
    }
  }

  /**
   * Keeps the segment of {@code extent} from counting as a copy, until the extent is read or
   * removed. Unlike corruption, this is not stored: the bytes may be intact.
   */
  public void reportReadFailure(Extent extent, IOException cause) {
    // A failure to open the file, such as a lack of descriptors, says nothing of this extent.
    if (cause instanceof FileSystemException || !extent.getFile().getExtents().contains(extent)) {
      return;
    }
    StoredSegment segment = extent.getSegment();
    if (!segment.hasUnreadableExtent()) {
      LOG.error("Cannot read an entry: {}: {}", segment, cause.getMessage());
      unreadableSegments.add(segment);
      corruptionCount++;
    }
    segment.markUnreadable(extent);
  }

  /** Makes {@code segment} not intact, in this run and in later ones. */
  public void recordDamage(StoredSegment segment) {
    catalog.getDamageTable().recordSegment(segment.getStreamId(), segment.getSegmentId());
  }

  /** Records that entries of unknown segments are lost, from {@code runNumber} or before it. */
  public void recordUnattributedLoss(int runNumber) {
    catalog.getDamageTable().recordIncompleteRun(runNumber);
    lastUnattributedLossRun = Math.max(lastUnattributedLossRun, runNumber);
  }

  /**
   * Marks the runs of an unattributed loss as damaged, if a range is unindexed. That range may add
   * a segment whose tail is lost, even in a later run that no longer finds the loss.
   */
  public void recordDamageOfUnindexedSegments() {
    if (!unindexedRanges.isEmpty()) {
      catalog.raiseLastDamagedRun(lastUnattributedLossRun);
    }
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

  private boolean isAffectedByRanges(StoredStream stream, String targetId) {
    return Stream.concat(
            streamChainSegmentIds(stream, targetId),
            stream.getSegments().stream().map(StoredSegment::getSegmentId))
        .filter(segmentId -> mayHaveUnindexedEntries(stream, segmentId))
        .anyMatch(segmentId -> getReadability(stream, segmentId) != Readability.READABLE);
  }

  private static Stream<Long> streamChainSegmentIds(StoredStream stream, String targetId) {
    return stream.getChain().stream()
        .filter(
            segment ->
                segment.ensemble().stream().anyMatch(member -> member.targetId().equals(targetId)))
        .map(Segment::segmentId);
  }

  private static boolean hasMember(StoredStream stream, long segmentId, LongPredicate bootIds) {
    return stream.findChainSegment(segmentId).stream()
        .flatMap(found -> found.ensemble().stream())
        .anyMatch(member -> bootIds.test(member.bootId()));
  }

  private static boolean hasGap(StoredStream stream, StoredSegment segment) {
    // Only a takeover reads a header, and only that of the open segment.
    int headerCount = segment.getSegmentId() == stream.getOpenSegmentId() ? 1 : 0;
    long firstIndex =
        stream
            .findChainSegment(segment.getSegmentId())
            .map(found -> found.startIndex() - headerCount)
            .orElse(0L);
    return segment.hasGap(firstIndex);
  }
}
