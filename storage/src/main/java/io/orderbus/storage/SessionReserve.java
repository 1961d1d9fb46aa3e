package io.orderbus.storage;

import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.message.TargetMessage.ReserveSessions;
import io.orderbus.protocol.metadata.DroppedTombstones;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashMap;
import java.util.Map;

/** The space for the entries that end the streams' producer sessions, each at another time. */
final class SessionReserve {
  /** One group for the entry, and the empty group that follows it in an idle WAL. */
  private static final int BYTES_PER_SESSION = 2 * Disk.BLOCK_BYTES;

  /** Without a limit, sessions alone could keep a small target from taking any record. */
  private static final int CAPACITY_DIVISOR = 4;

  private final Map<Integer, ReserveSessions> requestsByStreamId = new HashMap<>();
  private long sessionCount;

  long getReservedBytes(long capacityBytes) {
    return Math.min(sessionCount * BYTES_PER_SESSION, capacityBytes / CAPACITY_DIVISOR);
  }

  void applyRequest(ReserveSessions request) {
    ReserveSessions previous = requestsByStreamId.get(request.streamId());
    if (previous == null || previous.segmentId() <= request.segmentId()) {
      requestsByStreamId.put(request.streamId(), request);
      sessionCount += request.sessionCount() - (previous == null ? 0 : previous.sessionCount());
    }
  }

  /**
   * Releases the space of a stream that has ended, or whose next owner does not use {@code
   * targetId}. A roll releases nothing: the target that it leaves for its reserve would return.
   */
  void applyMetadata(StreamMetadata stream, String targetId) {
    ReserveSessions request = requestsByStreamId.get(stream.streamId());
    if (request == null) {
      return;
    }
    boolean hasNewOwner =
        Segment.getEpoch(stream.getOpenSegmentId()) > Segment.getEpoch(request.segmentId());
    if (stream.isDeleted() || (hasNewOwner && !stream.isStoredOn(targetId))) {
      requestsByStreamId.remove(stream.streamId());
      sessionCount -= request.sessionCount();
    }
  }

  void removeStreams(DroppedTombstones dropped, String targetId) {
    for (int streamId : requestsByStreamId.keySet().stream().filter(dropped::containsId).toList()) {
      applyMetadata(dropped.createTombstone(streamId), targetId);
    }
  }
}
