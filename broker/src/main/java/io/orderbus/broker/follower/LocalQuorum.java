package io.orderbus.broker.follower;

import io.orderbus.protocol.message.ReplicationMessage.OwnerZoneSynced;
import io.orderbus.protocol.message.TargetMessage.Synced;
import io.orderbus.protocol.metadata.Segment;

/**
 * Zone-local commit: what a follower knows about the copies in the owner's zone and in its own. An
 * entry that both have synced in the same segment is committed, so the follower can acknowledge it
 * one cross-zone round trip before the owner's commit index arrives.
 */
final class LocalQuorum {
  private long segmentId = Segment.NO_SEGMENT_ID;
  private long ownerZoneIndex;
  private long localSegmentId = Segment.NO_SEGMENT_ID;
  private long localIndex;

  void handleOwnerZoneSynced(OwnerZoneSynced synced) {
    segmentId = synced.segmentId();
    ownerZoneIndex = synced.syncedIndex();
  }

  /** Handles a notice from a target in the follower's zone, which is not the owner's zone. */
  void handleLocalSynced(Synced synced) {
    localSegmentId = synced.segmentId();
    localIndex = synced.syncedIndex();
  }

  /** Returns an index that is committed, or 0. */
  long getCommitIndex() {
    return segmentId == localSegmentId ? Math.min(ownerZoneIndex, localIndex) : 0;
  }
}
