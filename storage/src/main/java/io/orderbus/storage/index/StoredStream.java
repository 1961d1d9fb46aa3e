package io.orderbus.storage.index;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.orderbus.protocol.log.BatchHeaders;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Connection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One stream's fence and segments. */
public final class StoredStream {
  private final int streamId;
  private final LongObjectMap<StoredSegment> segments = new LongObjectHashMap<>();
  private final Watchers watchers = new Watchers();
  private @Nullable StreamMetadata metadata;
  private int fenceEpoch;

  StoredStream(int streamId) {
    this.streamId = streamId;
  }

  int getStreamId() {
    return streamId;
  }

  /** Returns the lowest epoch that may still store entries. */
  public int getFenceEpoch() {
    return fenceEpoch;
  }

  void setWatchLevel(Connection connection, WatchLevel level) {
    watchers.setLevel(connection, level);
  }

  /**
   * Passes a new entry on to its watchers. One that misses it gets it from the owner, which loads
   * both brokers, so the entry is dropped only for a watcher that is far behind.
   */
  public void relayEntry(StoreEntry message, BatchHeaders batchHeaders) {
    sendEntry(watchers.getEntryWatchers(), message);
    if (watchers.getHeaderWatchers().length > 0) {
      sendEntry(
          watchers.getHeaderWatchers(),
          message.withEntry(batchHeaders.removeRecords(message.entry())));
    }
  }

  private static void sendEntry(Connection[] connections, StoreEntry message) {
    for (Connection watcher : connections) {
      if (!watcher.isOverflowing()) {
        watcher.send(message);
      }
    }
  }

  /** Also tells the fenced owners: one that is idle and gets no metadata would keep its clients. */
  public void raiseFence(int epoch) {
    if (epoch <= fenceEpoch) {
      return;
    }
    for (StoredSegment segment : segments.values()) {
      int segmentEpoch = Segment.getEpoch(segment.getSegmentId());
      if (segmentEpoch >= fenceEpoch && segmentEpoch < epoch) {
        segment.reportRejection(RejectReason.FENCED);
      }
    }
    fenceEpoch = epoch;
  }

  /** Returns whether the metadata, however stale, proves that {@code segmentId} is not needed. */
  public boolean isObsolete(long segmentId) {
    return metadata != null && metadata.isObsolete(segmentId);
  }

  /** Returns whether the metadata lists {@code segmentId} with an ensemble without that target. */
  public boolean isNonMember(long segmentId, String targetId) {
    List<Segment> chain = getChain();
    for (int index = chain.size() - 1; index >= 0; index--) {
      if (chain.get(index).segmentId() == segmentId) {
        for (Member member : chain.get(index).ensemble()) {
          if (member.targetId().equals(targetId)) {
            return false;
          }
        }
        return true;
      }
    }
    return false;
  }

  /** Returns the chain of the last metadata. */
  List<Segment> getChain() {
    return metadata == null ? List.of() : metadata.chain();
  }

  /** Returns {@code segmentId} as the chain of the last metadata has it. */
  Optional<Segment> findChainSegment(long segmentId) {
    return getChain().stream().filter(segment -> segment.segmentId() == segmentId).findFirst();
  }

  /**
   * Deletes the entries of {@code segmentId}, which its owner will never add to the chain. The
   * segment keeps its accepted index until it is obsolete, so that a delayed duplicate of an entry
   * is not written to the WAL again.
   */
  public void discardSegment(long segmentId) {
    StoredSegment segment = segments.get(segmentId);
    if (segment != null && findChainSegment(segmentId).isEmpty()) {
      segment.delete();
    }
  }

  public @Nullable StoredSegment findSegment(long segmentId) {
    return segments.get(segmentId);
  }

  /** Returns the open segment of the last metadata, or 0. */
  long getOpenSegmentId() {
    return metadata == null ? 0 : metadata.getOpenSegmentId();
  }

  Collection<StoredSegment> getSegments() {
    return segments.values();
  }

  public StoredSegment getOrCreateSegment(long segmentId, int runNumber) {
    StoredSegment segment = segments.get(segmentId);
    if (segment == null) {
      segment = new StoredSegment(streamId, segmentId, runNumber, watchers);
      segment.trim(metadata == null ? 0 : metadata.offloadedIndex());
      segments.put(segmentId, segment);
    }
    return segment;
  }

  /** Fences lower epochs, deletes obsolete segments and trims the others. */
  void applyMetadata(StreamMetadata newMetadata) {
    metadata = newMetadata;
    raiseFence(newMetadata.epoch());
    for (StoredSegment segment : new ArrayList<>(segments.values())) {
      if (newMetadata.isObsolete(segment.getSegmentId())) {
        segments.remove(segment.getSegmentId());
        segment.delete();
      } else {
        segment.trim(newMetadata.offloadedIndex());
        segment.discardTrimmedExtents(newMetadata.getRetainedStart().index());
      }
    }
    for (Segment listed : newMetadata.chain()) {
      StoredSegment segment = segments.get(listed.segmentId());
      if (segment != null) {
        // A repair moves the start of its source. The index before the start may be a header's.
        segment.trim(listed.startIndex() - 1);
      }
    }
  }
}
