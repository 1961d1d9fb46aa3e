package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Entry;

/** Messages between a stream's owner and a follower. The follower opens the connection. */
public sealed interface ReplicationMessage extends Message {
  int streamId();

  /**
   * Follower to owner: replicate from {@code nextIndex}; the follower has committed all earlier
   * entries. The owner answers once it has a quorum in {@code epoch}. It replaces an earlier {@code
   * Follow}.
   *
   * @param relayed whether the follower gets its entries from a target, so that the owner sends
   *     none
   * @param watchedSegmentId the segment of which a relayed follower gets all members' notices, or
   *     0. While that is the sole segment, it needs a {@link Commit} only with each tick.
   */
  @TypeId(30)
  record Follow(
      int streamId, int epoch, long nextIndex, boolean relayed, @Since(4) long watchedSegmentId)
      implements ReplicationMessage {}

  /** Follower to owner: stop replicating. */
  @TypeId(31)
  record Unfollow(int streamId) implements ReplicationMessage {}

  /**
   * Owner to follower: whether the owner takes appends. Sent first, and on every change.
   *
   * @param waitsForSpill whether it takes none until targets have spilled, although they have space
   */
  @TypeId(32)
  record OwnerStatus(
      int streamId, int epoch, boolean hasQuorum, boolean hasSpace, boolean waitsForSpill)
      implements ReplicationMessage {}

  /**
   * Owner to follower: the follower is too far behind, and continues after {@code checkpoint}, a
   * checkpoint entry that stands for the committed log up to its index.
   */
  @TypeId(33)
  record InstallCheckpoint(int streamId, int epoch, Entry checkpoint)
      implements ReplicationMessage {}

  /** Owner to follower: the next entry, which may be uncommitted. */
  @TypeId(34)
  record Replicate(int streamId, int epoch, Entry entry)
      implements ReplicationMessage, EntryMessage {
    @Override
    public Replicate withEntry(Entry newEntry) {
      return new Replicate(streamId, epoch, newEntry);
    }
  }

  /**
   * Owner to follower: entries up to {@code commitIndex} are committed.
   *
   * @param commitDelayMicros how long the entries have recently waited for their commit
   */
  @TypeId(35)
  record Commit(int streamId, int epoch, long commitIndex, int commitDelayMicros)
      implements ReplicationMessage {}

  /** Owner to follower: a forwarded batch was dropped, and its producer must retransmit. */
  @TypeId(36)
  record AppendRefused(int streamId, long producerEpoch) implements ReplicationMessage {}
}
