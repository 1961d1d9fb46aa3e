package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.metadata.Member;
import java.util.List;

/** The append path between a stream's owner and a storage target. */
public sealed interface TargetMessage extends Message {

  /**
   * Owner to target: stores the next entry of a segment. The entry at {@code firstIndex} creates
   * the segment. An entry that the target already has is not stored again, and is answered with the
   * segment's synced index, if any: an owner resends after it reconnects. The target relays a new
   * entry, in this message, to the followers that watch the entries of its stream. From another
   * target (see {@link SetForwarding}), it only extends a segment that the owner has created, and
   * is dropped instead of rejected.
   *
   * @param targetBootId the target's boot id in the ensemble; the target rejects any other
   * @param commitIndex the owner's commit index, which may be above the entry's index
   * @param checkpointIndex the index of a checkpoint entry or header, at most {@code commitIndex}
   * @param soleSegment whether the owner writes to no other segment, and this one is in the chain.
   *     Any later segment will then hold the entry, so it is committed once two members sync it.
   */
  @TypeId(40)
  record StoreEntry(
      int streamId,
      long segmentId,
      long targetBootId,
      long firstIndex,
      long commitIndex,
      long checkpointIndex,
      boolean soleSegment,
      Entry entry)
      implements TargetMessage, EntryMessage {
    @Override
    public StoreEntry withEntry(Entry newEntry) {
      return new StoreEntry(
          streamId,
          segmentId,
          targetBootId,
          firstIndex,
          commitIndex,
          checkpointIndex,
          soleSegment,
          newEntry);
    }

    /** Returns the message for another member. It shares the entry's buffer. */
    public StoreEntry withTargetBootId(long bootId) {
      return new StoreEntry(
          streamId,
          segmentId,
          bootId,
          firstIndex,
          commitIndex,
          checkpointIndex,
          soleSegment,
          entry);
    }
  }

  /**
   * Target to the connection that last wrote to the segment, and to those that watch its stream:
   * all its entries up to {@code syncedIndex} are durable.
   */
  @TypeId(41)
  record Synced(int streamId, long segmentId, long syncedIndex) implements TargetMessage {}

  /** Target to broker: the concatenated fields of each {@link Synced} of one WAL write. */
  @Since(4)
  @TypeId(201)
  record SyncedList(ByteBuf notices) implements TargetMessage {
    /** Receives the fields of one {@link Synced}. */
    public interface Handler {
      void handleNotice(int streamId, long segmentId, long syncedIndex);
    }

    private static final int NOTICE_BYTES = 20;

    public SyncedList {
      if (notices.readableBytes() % NOTICE_BYTES != 0) {
        throw new IllegalArgumentException(
            "notices length=%d is not a multiple of %d"
                .formatted(notices.readableBytes(), NOTICE_BYTES));
      }
    }

    /** Appends one notice to {@code output}. */
    public static void writeNotice(ByteBuf output, int streamId, long segmentId, long syncedIndex) {
      output.writeInt(streamId).writeLong(segmentId).writeLong(syncedIndex);
    }

    /** Returns the shorter message for {@code notices}, which is a {@link Synced} for only one. */
    public static TargetMessage createMessage(ByteBuf notices) {
      int index = notices.readerIndex();
      return notices.readableBytes() == NOTICE_BYTES
          ? new Synced(
              notices.getInt(index), notices.getLong(index + 4), notices.getLong(index + 12))
          : new SyncedList(notices);
    }

    /** Passes the notices to {@code handler} in order. Does not move the buffer's indexes. */
    public void forEachNotice(Handler handler) {
      for (int index = notices.readerIndex();
          index < notices.writerIndex();
          index += NOTICE_BYTES) {
        handler.handleNotice(
            notices.getInt(index), notices.getLong(index + 4), notices.getLong(index + 12));
      }
    }
  }

  /**
   * Target to owner: the entry was not stored, or the segment has just been fenced. The owner stops
   * writing the segment there.
   */
  @TypeId(42)
  record StoreRejected(int streamId, long segmentId, RejectReason reason)
      implements TargetMessage {}

  /**
   * Target to owner: it stored an entry at a {@code level} other than {@code AVAILABLE}. The next
   * probe would report that too late. With {@code AVAILABLE}, it asks a repair to wait for spill.
   */
  @TypeId(43)
  record SpaceLow(SpaceLevel level) implements TargetMessage {}

  /** Follower to target: sets which of the stream's messages this connection gets a copy of. */
  @TypeId(44)
  record WatchStream(int streamId, WatchLevel level) implements TargetMessage {}

  /**
   * Owner to target, after a reconnection: this connection is the segment's writer again. The
   * answer is {@link StoreRejected} if the segment is fenced, and otherwise its {@link Synced}, if
   * any.
   */
  @TypeId(47)
  record ResumeSegment(int streamId, long segmentId) implements TargetMessage {}

  /**
   * Owner to target: frees the space of a copy or a roll that the owner has abandoned before
   * proposing it. If this is lost, the copy is deleted once a later segment is open.
   */
  @TypeId(49)
  record DiscardSegment(int streamId, long segmentId) implements TargetMessage {}

  /**
   * Owner to target, on each change and after a reconnection: reserves space for the entries that
   * end {@code sessionCount} producer sessions. It replaces the count of an earlier segment.
   */
  @TypeId(140)
  record ReserveSessions(int streamId, long segmentId, int sessionCount) implements TargetMessage {}

  /**
   * Owner to the member in its zone: sends each later {@link StoreEntry} of the segment on this
   * connection to {@code destinations} too, unless the link to one is down or congested. It
   * replaces the stream's earlier destinations, and an empty list ends the forwarding.
   */
  @Since(4)
  @TypeId(180)
  record SetForwarding(int streamId, long segmentId, List<Member> destinations)
      implements TargetMessage {}

  /**
   * Target to owner: another target has forwarded the entry at {@code index}, and either the owner
   * has sent it too, or it was dropped because of a gap or a full write queue.
   *
   * @param contiguous whether the target had all earlier entries, so that it can store the next
   *     forwarded entry without the owner's copies
   */
  @Since(4)
  @TypeId(181)
  record ForwardingStatus(int streamId, long segmentId, long index, boolean contiguous)
      implements TargetMessage {}

  /**
   * Target to broker: adds to the connection's credit, which starts at 2 MiB. Each {@link
   * StoreEntry} uses its entry's length, and an owner sends none while no credit is left.
   */
  @Since(4)
  @TypeId(182)
  record GrantWriteCredit(long byteCount) implements TargetMessage {
    public static final int INITIAL_BYTES = 2 << 20;
  }

  /** The messages of a stream that a follower gets from a target. */
  enum WatchLevel {
    NONE,
    /** Each {@link Synced}. */
    NOTICES,
    /** Also each {@link StoreEntry}, unless the connection is congested. */
    ENTRIES,
    /** The same, but a data entry has only its batches' headers. */
    @Since(value = 4, fallback = "ENTRIES")
    BATCH_HEADERS
  }

  /** Why a target did not store an entry. */
  enum RejectReason {
    /** The target knows a higher epoch, or that the segment is obsolete. */
    FENCED,
    WRONG_BOOT_ID,
    /** The entry's index is above the segment's next index. */
    GAP,
    /** The target's WAL or disk is full, including the reserve. */
    NO_SPACE,
    DISK_FAILED
  }
}
