package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.log.CommittedBatch;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.NamedReaderState;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.statistics.ClientStatistics;
import io.orderbus.protocol.statistics.ReaderStatistics;
import java.util.List;

/** The body of a response. Each {@link Command} names its results. */
public sealed interface Result {

  /** A failure, with a {@code message} that names its cause for a user. */
  @TypeId(0)
  record Failure(ErrorCode code, String message) implements Result {
    public static Failure createLevelTooLow(String features, int featureLevel) {
      return new Failure(
          ErrorCode.PRECONDITION_FAILED,
          "%s need feature level %d; run: orderbus cluster finalize-upgrade"
              .formatted(features, featureLevel));
    }

    public static Failure createUnavailable(String message) {
      return new Failure(ErrorCode.UNAVAILABLE, message);
    }

    /** Returns the answer to a command of which this failure rules out only one attempt. */
    public Failure toUnknownOutcome() {
      return code == ErrorCode.UNAVAILABLE
          ? this
          : createUnavailable(message + "; another attempt of this command may have taken effect");
    }

    /** Returns the answer of a standby cluster to a command that only its primary can execute. */
    public static Failure createStandbyRefusal() {
      return new Failure(
          ErrorCode.PRECONDITION_FAILED,
          "this cluster is a read-only standby: send appends, outcome queries and changes of streams to its primary");
    }

    public static Failure createUploadEnded(String producerName, long snapshotId) {
      return new Failure(
          ErrorCode.PRECONDITION_FAILED,
          ("the upload of snapshotId=%d has ended: producer %s has begun a later one, or it has"
                  + " timed out, or the producer's snapshot was deleted, or a loss of records was"
                  + " accepted")
              .formatted(snapshotId, producerName));
    }
  }

  /** The stream exists. It may not have an owner yet. */
  @TypeId(1)
  record StreamCreated(int streamId) implements Result {}

  /** The quotas at {@code metadataVersion} that are not removed, ordered by name. */
  @Since(4)
  @TypeId(210)
  record QuotasListed(long metadataVersion, List<ClientQuota> quotas) implements Result {}

  /**
   * The stored rights, or {@code NONE} if there are none or the sender knows them.
   *
   * @param timeMillis the cluster time, which a change of the grants takes as its own
   */
  @Since(5)
  @TypeId(122)
  record RightsRead(long metadataVersion, int featureLevel, long timeMillis, RightsTable rights)
      implements Result {}

  /** One page of a broker's clients. */
  @Since(4)
  @TypeId(211)
  record ClientsListed(List<ClientStatistics> clients) implements Result {}

  /** The number of connections that a broker has closed. */
  @Since(4)
  @TypeId(212)
  record ClientDisconnected(int connectionCount) implements Result {}

  /** The metadata, and the controller that served it as the leader. */
  @TypeId(2)
  record ClusterDescribed(String leaderControllerId, MetadataUpdate update) implements Result {}

  /**
   * The committed metadata, and the failures that the leader has detected, committed or not.
   *
   * @param downNodeIds the nodes whose registered run is down, or has a successor
   */
  @TypeId(162)
  record ClusterObserved(ClusterDescribed committed, List<String> downNodeIds) implements Result {
    /** Returns the description for a client. No node may apply it, since it is not committed. */
    public ClusterDescribed toDescription() {
      MetadataUpdate update = committed.update();
      return new ClusterDescribed(
          committed.leaderControllerId(),
          update.withNodes(update.nodes().stream().map(this::applyFailure).toList()));
    }

    private NodeMetadata applyFailure(NodeMetadata node) {
      return downNodeIds.contains(node.info().nodeId())
          ? new NodeMetadata(
              node.info(),
              NodeStatus.DOWN,
              node.mode(),
              node.modeVersion(),
              node.rank(),
              node.version())
          : node;
    }
  }

  /**
   * The brokers through which a client can use a stream, best first. A hint that can be stale.
   *
   * @param generation the number of the stream's restores and accepted losses
   * @param startOffset the first retained offset
   * @param resumedOffsets where the stream continued after each of those, oldest first
   * @param metadataVersion that of the answering broker's metadata
   * @param readerBrokerIds the brokers among which many readers should spread evenly
   * @param generationIds the increasing id of the generation that starts at each of {@code
   *     resumedOffsets}. Unlike {@code generation}, it differs in a primary and its promoted
   *     standby.
   */
  @TypeId(3)
  record StreamRoute(
      int streamId,
      int generation,
      List<NodeInfo> brokers,
      @Since(4) long startOffset,
      @Since(4) List<Long> resumedOffsets,
      @Since(4) long metadataVersion,
      @Since(4) List<String> readerBrokerIds,
      @Since(6) List<Integer> generationIds)
      implements Result {
    public StreamRoute(
        int streamId,
        int generation,
        List<NodeInfo> brokers,
        long startOffset,
        List<Long> resumedOffsets) {
      this(
          streamId,
          generation,
          brokers,
          startOffset,
          resumedOffsets,
          /* metadataVersion= */ 0,
          List.of(),
          List.of());
    }

    /** The list starts with this many brokers of each zone. A client tries only those quickly. */
    public static final int PREFERRED_BROKERS_PER_ZONE = 2;
  }

  /**
   * The committed state of a producer.
   *
   * @param producerEpoch its newest epoch, or 0 if it was never opened
   * @param lastSequence the sequence of its last record, or 0
   */
  @TypeId(10)
  record ProducerInfo(
      long producerEpoch, boolean open, long lastSequence, boolean hasCursor, long cursor)
      implements Result {}

  /** The write is the record at {@code offset}. */
  @TypeId(11)
  record WriteCommitted(long offset) implements Result {}

  /** The write is not in the stream, and never will be. */
  @TypeId(12)
  record WriteNotCommitted() implements Result {}

  /**
   * The offset after the last committed record, and the index after the last committed entry.
   *
   * @param generation as in {@link StreamRoute}
   * @param timestampMicros that of the last committed entry. No later one has an earlier timestamp,
   *     except after a reset.
   * @param isOfMirror whether it is a standby's end, which can be below the primary's
   */
  @TypeId(13)
  record EndOffset(
      long endOffset,
      long endIndex,
      int generation,
      @Since(4) long timestampMicros,
      @Since(4) boolean isOfMirror)
      implements Result {
    public EndOffset(long endOffset, long endIndex, int generation, long timestampMicros) {
      this(endOffset, endIndex, generation, timestampMicros, /* isOfMirror= */ false);
    }
  }

  /** The answer never changes. */
  @Since(4)
  @TypeId(171)
  record ProducerNamed(String producerName) implements Result {}

  /**
   * A stream's named readers, ordered by name.
   *
   * @param generation as in {@link StreamRoute}
   * @param endIndex the list has the changes of all entries below it
   */
  @Since(4)
  @TypeId(172)
  record ReadersListed(int generation, List<ReaderStatistics> readers, @Since(6) long endIndex)
      implements Result {}

  /** The named reader's row after the claim. */
  @Since(4)
  @TypeId(173)
  record ReaderClaimed(NamedReaderState row) implements Result {}

  /** The answer to a search by time. */
  @TypeId(18)
  record OffsetFound(long offset) implements Result {}

  /** Whether the producer has had the epoch. The answer never changes. */
  @TypeId(19)
  record EpochChecked(boolean belongsToProducer) implements Result {}

  /** The last metadata version that a target has stored durably. */
  @TypeId(160)
  record VersionRecorded(long diskId, long version) implements Result {}

  /**
   * A target that can sync.
   *
   * @param freeBytes about how much more it can store before its level is {@code LOW}
   * @param readable false while a read of its WAL or spill volume fails or hangs
   * @param corruptionCount the number of segments in which this run has found corruption
   */
  @TypeId(20)
  record TargetStatus(
      long diskId,
      long bootId,
      SpaceLevel spaceLevel,
      long freeBytes,
      boolean readable,
      int corruptionCount,
      long uptimeMillis)
      implements Result {
    /** Omits the uptime, so that two statuses are equal unless the health has changed. */
    public TargetStatus withSpace(SpaceLevel newLevel, long newFreeBytes) {
      return new TargetStatus(diskId, bootId, newLevel, newFreeBytes, readable, corruptionCount, 0);
    }

    /** Returns whether owners may send the target new records. */
    public boolean hasSpace() {
      return spaceLevel == SpaceLevel.AVAILABLE;
    }
  }

  /**
   * What a target has of one segment. Each index is -1 if it has nothing.
   *
   * @param intact false if the target found corruption that may have cost it synced entries of this
   *     segment, in this run or an earlier one
   * @param lastIndex the highest synced entry, also if it has since been trimmed in this run
   * @param commitIndex the highest commit index that came with a synced entry
   * @param checkpointIndex the highest checkpoint index that came with a synced entry
   * @param storedBytes the size of the untrimmed entries
   * @param readability with {@code END_UNKNOWN}, the other fields prove no entry absent
   */
  @TypeId(21)
  record SegmentStatus(
      long diskId,
      long bootId,
      boolean intact,
      long lastIndex,
      long commitIndex,
      long checkpointIndex,
      long storedBytes,
      Readability readability)
      implements Result {}

  /** Concatenated entries. */
  @TypeId(22)
  record EntriesRead(ByteBuf entries) implements Result {}

  /** The index and the base offset of an entry that the target has verified. */
  @TypeId(27)
  record EntryLocated(LogPosition position) implements Result {}

  /** The copies that a target has of a stream's entries. */
  @TypeId(120)
  record CopiesListed(List<Copy> copies) implements Result {
    /** The entries of {@code segmentId} up to {@code lastIndex} are committed. */
    public record Copy(long segmentId, long lastIndex) {}
  }

  /** The stream's entries before {@code offloadedEnd} were offloaded. */
  @Since(4)
  @TypeId(200)
  record WatermarkFound(LogPosition offloadedEnd) implements Result {}

  /** The command has taken effect. */
  @TypeId(40)
  record Done() implements Result {}

  /** The cluster as one controller sees it, or as a broker does that reaches none. */
  @TypeId(41)
  record ClusterInspected(ClusterReport report) implements Result {}

  /** A broker's current condition. */
  @TypeId(48)
  record ConditionReported(NodeCondition condition) implements Result {}

  /** The state of a broker, as in its heartbeats. */
  @TypeId(115)
  record PathReported(PathStatus pathStatus) implements Result {}

  /** What a failback would discard. A range can be empty. */
  @Since(4)
  @TypeId(248)
  record RangesListed(List<UnreplicatedRange> ranges) implements Result {}

  /** The cluster has {@code featureLevel}, which no node exceeds. */
  @Since(4)
  @TypeId(240)
  record UpgradeFinalized(int featureLevel) implements Result {}

  /** A prefix of the requested batches, which is empty if the first one is not in memory. */
  @Since(4)
  @TypeId(170)
  record BatchesListed(List<CommittedBatch> batches) implements Result {}

  /** The upload is in progress. */
  @TypeId(80)
  record SnapshotBegun(long snapshotId) implements Result {}

  /** The object store has the part. The client may have {@code windowPartCount} parts in flight. */
  @TypeId(81)
  record SnapshotPartStored(int windowPartCount) implements Result {}

  /** The snapshot has replaced its producer's previous one. */
  @TypeId(82)
  record SnapshotCommitted(Snapshot snapshot) implements Result {}

  /** The latest snapshot of each producer name that has one. */
  @TypeId(84)
  record SnapshotsListed(List<Snapshot> snapshots) implements Result {}

  /** A part with its header. The client may have {@code windowPartCount} requests in flight. */
  @TypeId(85)
  record SnapshotPartRead(int windowPartCount, ByteBuf part) implements Result {}
}
