package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.message.Command.SnapshotChange;
import io.orderbus.protocol.message.Command.SnapshotCommand;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;

/** The {@link Command}s about applications' snapshots. */
public final class SnapshotCommands {
  private SnapshotCommands() {}

  /**
   * Starts an upload, which replaces any other of {@code producerName}, if {@code producerEpoch} is
   * the producer's newest. Result: {@link Result.SnapshotBegun}, also for a retry; otherwise {@link
   * ErrorCode#PRODUCER_FENCED}.
   *
   * @param instanceEpoch the first epoch of the producer instance
   * @param uploadNumber increases with each upload of that instance
   * @param offset the snapshot covers the records below it; from the retained start to the end
   *     offset
   */
  @TypeId(80)
  public record BeginSnapshot(
      int streamId,
      String producerName,
      long producerEpoch,
      long instanceEpoch,
      long uploadNumber,
      long offset)
      implements SnapshotCommand {
    public BeginSnapshot {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * Stores one part of an upload that is in progress. Result: {@link Result.SnapshotPartStored}.
   */
  @TypeId(81)
  public record StoreSnapshotPart(
      int streamId, String producerName, long snapshotId, int partIndex, ByteBuf part)
      implements SnapshotCommand {
    public StoreSnapshotPart {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * Makes an upload the producer's snapshot, if {@code producerEpoch} is its newest. It is
   * unavailable until the records that the snapshot covers are offloaded. Result: {@link
   * Result.SnapshotCommitted}.
   *
   * @param checksum the CRC32C of the concatenated payloads
   */
  @TypeId(82)
  public record CommitSnapshot(
      int streamId,
      String producerName,
      long producerEpoch,
      long snapshotId,
      long sizeBytes,
      int checksum)
      implements SnapshotCommand {
    public CommitSnapshot {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * Checks without any effect that {@code offset} has not expired, and that the stream has room for
   * a snapshot of {@code producerName}. Result: {@link Result.Done}, {@link ErrorCode#EXPIRED} or
   * {@link ErrorCode#LIMIT_EXCEEDED}.
   */
  @TypeId(90)
  public record CheckSnapshot(int streamId, String producerName, long offset)
      implements SnapshotCommand {
    public CheckSnapshot {
      Limits.checkName("producer name", producerName);
    }
  }

  /** Ends an upload, unless it is committed. Result: {@link Result.Done}. */
  @TypeId(83)
  public record AbortSnapshot(int streamId, String producerName, long snapshotId)
      implements SnapshotCommand {
    public AbortSnapshot {
      Limits.checkName("producer name", producerName);
    }
  }

  /** A linearizable read. Result: {@link Result.SnapshotsListed}. */
  @TypeId(84)
  public record ListSnapshots(int streamId) implements SnapshotCommand {}

  /**
   * Result: {@link Result.SnapshotPartRead}; {@link ErrorCode#EXPIRED} if the part was deleted
   * after its snapshot was replaced; or {@link ErrorCode#UNREADABLE}.
   */
  @TypeId(85)
  public record ReadSnapshotPart(int streamId, long snapshotId, int partIndex)
      implements SnapshotCommand {}

  /** Removes a committed snapshot, if it still exists. Result: {@link Result.Done}. */
  @TypeId(86)
  public record DeleteSnapshot(int streamId, long snapshotId) implements SnapshotCommand {}

  /** Adds {@code upload} with the next id, unless its producer has begun a later one. */
  @TypeId(87)
  public record RecordSnapshotUpload(long baseVersion, int streamId, SnapshotUpload upload)
      implements SnapshotChange {}

  /** Replaces the producer's snapshot with {@code snapshot}, if that is its upload in progress. */
  @TypeId(88)
  public record RecordSnapshot(long baseVersion, int streamId, Snapshot snapshot)
      implements SnapshotChange {}

  /**
   * Removes {@code snapshotId} from the committed snapshots if {@code committed}, and otherwise
   * from the uploads.
   */
  @TypeId(89)
  public record RemoveSnapshot(long baseVersion, int streamId, long snapshotId, boolean committed)
      implements SnapshotChange {}
}
