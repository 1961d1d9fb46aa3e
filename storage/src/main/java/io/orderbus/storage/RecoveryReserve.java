package io.orderbus.storage;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;

/**
 * The space that a target's streams may need before they can be offloaded. For each, that is a
 * checkpoint and a takeover, which writes a header, the uncommitted entries and another checkpoint.
 */
final class RecoveryReserve {
  private static final int CHECKPOINTS_PER_STREAM = 3;

  /**
   * An upper bound on the uncommitted entries of a stream's newest segment, in constant memory:
   * {@code olderBytes} are the entries up to {@code splitIndex}, and {@code newerBytes} the rest.
   */
  private static final class Tail {
    int openSegmentEpoch;
    long segmentId;
    long splitIndex;
    long lastIndex;
    long olderBytes;
    long newerBytes;
    long checkpointBytes;

    long getReservedBytes() {
      return olderBytes == 0
          ? 0
          : olderBytes + newerBytes + CHECKPOINTS_PER_STREAM * checkpointBytes;
    }

    void releaseEntries(long commitIndex) {
      if (commitIndex >= splitIndex) {
        olderBytes = commitIndex >= lastIndex ? 0 : newerBytes;
        newerBytes = 0;
        splitIndex = lastIndex;
      }
    }

    void addEntry(Entry entry) {
      lastIndex = entry.getIndex();
      if (olderBytes == 0) {
        olderBytes = entry.getLength();
        splitIndex = lastIndex;
      } else {
        newerBytes += entry.getLength();
      }
      if (entry.getType() == EntryType.CHECKPOINT) {
        checkpointBytes = entry.getLength();
      }
    }
  }

  private final IntObjectMap<Tail> tailsByStreamId = new IntObjectHashMap<>();
  private long reservedBytes;

  long getReservedBytes() {
    return reservedBytes;
  }

  /**
   * Returns whether {@code request} is part of a takeover, or a control entry other than a header.
   * An owner stops ordering those once it is notified, and a checkpoint may be queued behind them.
   */
  boolean admitsEntry(StoreEntry request) {
    Entry entry = request.entry();
    boolean isTakeover =
        !request.soleSegment()
            && Segment.getEpoch(request.segmentId()) > getTail(request.streamId()).openSegmentEpoch;
    return isTakeover
        || (entry.getType() != EntryType.DATA && entry.getIndex() > request.firstIndex());
  }

  /** Accounts for {@code request}, whose entry the WAL has accepted. */
  void addEntry(StoreEntry request) {
    Tail tail = getTail(request.streamId());
    // No takeover rewrites an abandoned roll, or the copy of a closed segment.
    if (request.segmentId() != tail.segmentId
        && !request.soleSegment()
        && Segment.getEpoch(request.segmentId()) <= tail.openSegmentEpoch) {
      return;
    }
    reservedBytes -= tail.getReservedBytes();
    tail.releaseEntries(
        request.segmentId() == tail.segmentId ? request.commitIndex() : Long.MAX_VALUE);
    tail.segmentId = request.segmentId();
    tail.addEntry(request.entry());
    reservedBytes += tail.getReservedBytes();
  }

  /** Releases the space for the entries of {@code segmentId}, which no takeover will rewrite. */
  void discardSegment(int streamId, long segmentId) {
    Tail tail = getTail(streamId);
    if (tail.segmentId == segmentId) {
      reservedBytes -= tail.getReservedBytes();
      tail.releaseEntries(Long.MAX_VALUE);
    }
  }

  /** Releases the space for entries that are offloaded, obsolete or in a closed segment. */
  void applyMetadata(StreamMetadata stream) {
    Tail tail = getTail(stream.streamId());
    // The takeover that opened a partial segment continues in the same epoch.
    boolean isPartial = stream.findOpenSegment().filter(Segment::isPartial).isPresent();
    tail.openSegmentEpoch = Segment.getEpoch(stream.getOpenSegmentId()) - (isPartial ? 1 : 0);
    boolean isClosed =
        tail.segmentId < stream.getOpenSegmentId() || stream.isObsolete(tail.segmentId);
    reservedBytes -= tail.getReservedBytes();
    tail.releaseEntries(isClosed ? Long.MAX_VALUE : stream.offloadedIndex());
    reservedBytes += tail.getReservedBytes();
  }

  /** Releases the space of deleted streams, whose tombstones this run may never have had. */
  void removeStreams(DroppedTombstones dropped) {
    for (int streamId : tailsByStreamId.keySet().stream().filter(dropped::containsId).toList()) {
      applyMetadata(dropped.createTombstone(streamId));
      tailsByStreamId.remove(streamId);
    }
  }

  private Tail getTail(int streamId) {
    Tail tail = tailsByStreamId.get(streamId);
    if (tail == null) {
      tail = new Tail();
      tailsByStreamId.put(streamId, tail);
    }
    return tail;
  }
}
