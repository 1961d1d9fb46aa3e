package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The body of a request. Every command is idempotent, and any can end in a failure result. */
public sealed interface Command {

  /** Client to any broker, which forwards it to a controller, which forwards it to its leader. */
  sealed interface AdminCommand extends Command {}

  /**
   * Changes one stream or node. Result: {@link Result.Done} once the metadata has the requested
   * state, and otherwise why it cannot. The controllers' log holds these records, also those that
   * are refused or change no setting.
   */
  sealed interface OperatorCommand extends AdminCommand {
    /**
     * Returns a metadata version that the sender has read. The command does not apply if another
     * was committed for its stream or node since then, so a delayed retry cannot revert a later
     * command.
     */
    long baseVersion();
  }

  /** Needs no quorum: the broker sends it to every controller, and merges their results. */
  sealed interface ControllerCommand extends AdminCommand {}

  /** An {@link OperatorCommand} for one stream. */
  sealed interface StreamOperatorCommand extends OperatorCommand {
    int streamId();
  }

  /** Client to any broker, which forwards it to the stream's owner. */
  sealed interface StreamCommand extends Command {
    int streamId();
  }

  /** A command about a stream's named readers. */
  sealed interface ReaderCommand extends StreamCommand
      permits ReaderCommands.ListReaders,
          ReaderCommands.ClaimReader,
          ReaderCommands.CommitReader,
          ReaderCommands.DeleteReader {}

  /** A command about clients, their quotas or their rights, which a broker answers. */
  sealed interface ClientCommand extends Command
      permits ClientCommands.ListQuotas,
          ClientCommands.ListClients,
          ClientCommands.DisconnectClient,
          ClientCommands.ChargeQuotas,
          RightsCommands.ReadRights,
          RightsCommands.ConfirmRights {}

  /** Changes a client's quota. */
  sealed interface QuotaChange extends OperatorCommand permits ClientCommands.SetQuota {}

  /** Changes the stored rights. */
  sealed interface RightsChange extends OperatorCommand permits RightsCommands.StoreRights {}

  /** Client to any broker, on a connection that carries no appends or deliveries. */
  sealed interface SnapshotCommand extends Command {
    int streamId();
  }

  /** Broker to controller: changes the snapshots in a stream's metadata. */
  sealed interface SnapshotChange extends StreamOperatorCommand {}

  /** Broker to storage target. */
  sealed interface TargetCommand extends Command {}

  /**
   * Result: {@link Result.StreamCreated}, also for a retry with the same {@code nonce}; otherwise
   * {@link ErrorCode#STREAM_EXISTS}. Clients wrap it in a {@link CreateStreamInOrder}. Alone, it
   * has base version 0, so it is refused once a stream of that name has been deleted.
   */
  @TypeId(1)
  record CreateStream(String name, long nonce) implements AdminCommand {
    public CreateStream {
      Limits.checkName("stream name", name);
    }
  }

  /**
   * Executes {@code creation}, with its results. A stream of that name that was deleted after
   * {@code baseVersion} counts as existing, so a delayed creation cannot revert a deletion.
   */
  @TypeId(71)
  record CreateStreamInOrder(long baseVersion, CreateStream creation) implements OperatorCommand {}

  /**
   * A linearizable read of the metadata that changed after {@code baseVersion}. Result: {@link
   * Result.ClusterDescribed}. Only a broker selects a part of it, which has no tombstones.
   *
   * @param streamName unless empty, selects only that stream and its owner
   * @param maxStreamCount if positive, selects all nodes, and up to this many streams with the
   *     lowest ids above {@code afterStreamId}
   */
  @TypeId(2)
  record DescribeCluster(
      long baseVersion,
      @Since(4) String streamName,
      @Since(4) int afterStreamId,
      @Since(4) int maxStreamCount)
      implements AdminCommand {
    public DescribeCluster(long baseVersion) {
      this(baseVersion, /* streamName= */ "", /* afterStreamId= */ 0, /* maxStreamCount= */ 0);
    }

    public static DescribeCluster ofVersion() {
      return new DescribeCluster(Long.MAX_VALUE);
    }

    public static DescribeCluster ofStream(String streamName) {
      return new DescribeCluster(0, streamName, /* afterStreamId= */ 0, /* maxStreamCount= */ 0);
    }

    public static DescribeCluster ofPage(int afterStreamId, int maxStreamCount) {
      return new DescribeCluster(0, /* streamName= */ "", afterStreamId, maxStreamCount);
    }
  }

  /**
   * Broker to controller, for a client's {@link DescribeCluster}. Result: {@link
   * Result.ClusterObserved}.
   */
  @TypeId(162)
  record ObserveCluster(long baseVersion) implements AdminCommand {}

  /**
   * Client to any broker. Result: {@link Result.StreamRoute} or {@link ErrorCode#STREAM_NOT_FOUND}.
   *
   * @param zone the client's zone, or empty
   * @param allowsStale whether the broker may answer from its metadata at once. Otherwise it first
   *     confirms the stream's id and generation, with the controllers or with a barrier.
   */
  @TypeId(3)
  record LookupStream(String name, String zone, boolean allowsStale) implements Command {
    public LookupStream {
      Limits.checkName("stream name", name);
    }
  }

  /** Result: {@link Result.ProducerInfo} as of some recent commit. */
  @TypeId(10)
  record DescribeProducer(int streamId, String producerName) implements StreamCommand {
    public DescribeProducer {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * Ends the producer's newest epoch and opens another, if the newest is {@code expectedEpoch} (0
   * for a new producer). Result: {@link Result.ProducerInfo} once that is committed, also for a
   * retry with the same {@code nonce}; otherwise {@link ErrorCode#PRODUCER_FENCED}.
   *
   * @param sessionTimeoutMillis after which the owner ends the epoch if it is silent, or 0
   */
  @TypeId(11)
  record OpenProducer(
      int streamId,
      String producerName,
      long expectedEpoch,
      long nonce,
      int sessionTimeoutMillis,
      @Since(value = 4, fallback = "SINGLE_EPOCH") SessionStart sessionStart)
      implements StreamCommand {
    public OpenProducer {
      Limits.checkName("producer name", producerName);
      if (sessionTimeoutMillis != 0 && sessionTimeoutMillis < Limits.MIN_SESSION_TIMEOUT_MILLIS) {
        throw new IllegalArgumentException(
            "sessionTimeoutMillis=%d is below %d"
                .formatted(sessionTimeoutMillis, Limits.MIN_SESSION_TIMEOUT_MILLIS));
      }
      if (sessionTimeoutMillis == 0 && sessionStart != SessionStart.SINGLE_EPOCH) {
        throw new IllegalArgumentException("a continuous session needs a session timeout");
      }
    }

    /** Opens an epoch without a session timeout. */
    public OpenProducer(int streamId, String producerName, long expectedEpoch, long nonce) {
      this(streamId, producerName, expectedEpoch, nonce, 0, SessionStart.SINGLE_EPOCH);
    }
  }

  /**
   * Ends {@code producerEpoch} if it is open. Result: {@link Result.ProducerInfo} of the producer's
   * newest epoch, once the end is committed.
   *
   * @param writeTimedOut whether the cause is a missed deadline, and not the application's close
   */
  @TypeId(12)
  record CloseProducer(int streamId, String producerName, long producerEpoch, boolean writeTimedOut)
      implements StreamCommand {
    public CloseProducer {
      Limits.checkName("producer name", producerName);
    }

    /** Ends an epoch at the application's request. */
    public CloseProducer(int streamId, String producerName, long producerEpoch) {
      this(streamId, producerName, producerEpoch, false);
    }
  }

  /**
   * Decides a write for good: unless it is committed, this ends {@code producerEpoch}. Result:
   * {@link Result.WriteCommitted}, {@link Result.WriteNotCommitted} or {@link
   * ErrorCode#INVALID_ARGUMENT} if the producer has no such epoch or the sequence precedes it.
   * {@link ErrorCode#DATA_LOST} if the stream lacks a write that may have been committed before a
   * restore, an accepted loss or a promotion.
   */
  @TypeId(13)
  record QueryOutcome(int streamId, String producerName, long producerEpoch, long sequence)
      implements StreamCommand {
    public QueryOutcome {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * Compares a producer's committed records from {@code sequence} on, in any epoch, with {@code
   * recordCount} others. Result: {@link Result.WriteCommitted} if one batch holds equal ones,
   * {@link Result.WriteNotCommitted} if not, or {@link ErrorCode#INVALID_ARGUMENT} unless {@code
   * sequence} is committed.
   *
   * @param checksum the CRC32C of those records, encoded as in a batch
   */
  @Since(6)
  @TypeId(130)
  record FindBatch(int streamId, String producerName, long sequence, int recordCount, int checksum)
      implements StreamCommand {
    public FindBatch {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * A linearizable read. Result: {@link Result.EndOffset}.
   *
   * @param isForWatermark lets an owner that lacks space answer with an earlier committed end
   */
  @TypeId(14)
  record GetEndOffset(int streamId, @Since(6) boolean isForWatermark) implements StreamCommand {
    public GetEndOffset(int streamId) {
      this(streamId, /* isForWatermark= */ false);
    }
  }

  /**
   * A linearizable search for the first record whose timestamp is at least {@code timestampMicros}.
   * Result: {@link Result.OffsetFound}, with the end offset if there is no such record.
   */
  @TypeId(18)
  record FindOffset(int streamId, long timestampMicros) implements StreamCommand {}

  /**
   * Asks whether an epoch belongs to a producer. Result: {@link Result.EpochChecked}, or {@link
   * ErrorCode#INVALID_ARGUMENT} if the log has not reached that index.
   */
  @TypeId(19)
  record CheckEpoch(int streamId, String producerName, long producerEpoch)
      implements StreamCommand {
    public CheckEpoch {
      Limits.checkName("producer name", producerName);
    }
  }

  /**
   * Asks for the name of the producer whose {@code producerEpoch} has written the record at {@code
   * offset}. Result: {@link Result.ProducerNamed}.
   */
  @Since(4)
  @TypeId(171)
  record FindProducerName(int streamId, long producerEpoch, long offset) implements StreamCommand {
    public FindProducerName {
      Limits.checkOffset(offset);
    }
  }

  /**
   * Makes the stream's timestamps continue at the cluster time, if they are ahead of it. Result:
   * {@link Result.Done} once that is committed, or {@link ErrorCode#LIMIT_EXCEEDED}.
   */
  @TypeId(15)
  record ResetTimestamps(int streamId) implements StreamCommand {}

  /**
   * Restarts the session timeout of {@code producerEpoch}, if that is the producer's open epoch.
   * Unlike a heartbeat, it needs no session, and has an answer. Result: {@link Result.Done}.
   */
  @TypeId(111)
  record RenewSession(int streamId, String producerName, long producerEpoch)
      implements StreamCommand {
    public RenewSession {
      Limits.checkName("producer name", producerName);
    }
  }

  /** Answered after a synced write. Result: {@link Result.TargetStatus}. */
  @TypeId(20)
  record ProbeTarget() implements TargetCommand {}

  /**
   * Answered at once, without a write. Result: {@link Result.TargetStatus}.
   *
   * @param padding ignored. A broker sends it to test the throughput of its network path.
   */
  @TypeId(23)
  record PingTarget(ByteBuf padding) implements TargetCommand {}

  /**
   * Makes the target reject the stream's segments of epochs below {@code epoch} until it restarts.
   * Result: {@link Result.SegmentStatus} of {@code segmentId}, after every entry that the target
   * accepted earlier is synced.
   */
  @TypeId(21)
  record FenceSegment(int streamId, int epoch, long segmentId) implements TargetCommand {}

  /**
   * Reads consecutive synced entries of a segment, from {@code position} to at most {@code
   * lastIndex}: at least one, and then no more than {@code maxBytes}. Result: {@link
   * Result.EntriesRead}, or {@link ErrorCode#ENTRY_NOT_FOUND} if the target lacks the entry at
   * {@code position} or it is corrupt.
   */
  @TypeId(22)
  record ReadEntries(
      int streamId,
      long segmentId,
      LogPosition position,
      long lastIndex,
      int maxBytes,
      ReadPriority priority)
      implements TargetCommand {
    /** How long a broker waits for the result. */
    public static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Returns whether a takeover waits for the read. Other reads yield to appends. */
    public boolean urgent() {
      return priority == ReadPriority.URGENT;
    }
  }

  /**
   * Finds the first valid entry that the target has of a segment, at or after {@code position}.
   * Result: {@link Result.EntryLocated} or {@link ErrorCode#ENTRY_NOT_FOUND}.
   */
  @TypeId(27)
  record LocateEntry(int streamId, long segmentId, LogPosition position) implements TargetCommand {}

  /**
   * Lists the segments with an id above {@code openSegmentId} that have no header, or that start
   * the log. Result: {@link Result.CopiesListed}.
   */
  @TypeId(120)
  record ListCopies(int streamId, long openSegmentId) implements TargetCommand {}

  /**
   * Asks for the highest watermark of a stream that the target has stored, which older metadata
   * does not lower. Result: {@link Result.WatermarkFound}.
   */
  @Since(4)
  @TypeId(200)
  record GetWatermark(int streamId) implements TargetCommand {}

  /**
   * Makes the target store the metadata version {@code version}, if its stored one is {@code
   * expectedVersion}. Answered at once. Result: {@link Result.VersionRecorded}.
   */
  @TypeId(160)
  record RecordVersion(long expectedVersion, long version) implements TargetCommand {}

  /**
   * Reads a target's copy of the stored rights. It fails unless the target has {@code diskId}.
   * Result: {@link Result.RightsRead} without a time, which omits a table below {@code
   * knownVersion}, or with {@code knownFingerprint}.
   */
  @Since(6)
  @TypeId(124)
  record ReadTargetRights(long diskId, long knownVersion, long knownFingerprint)
      implements TargetCommand {}

  /** Pins the stream's ownership to {@code brokerId}, or removes the pin if that is empty. */
  @TypeId(40)
  record MoveStream(long baseVersion, int streamId, String brokerId)
      implements StreamOperatorCommand {}

  /** Sets the zone in which the stream's owner should be, or removes it if that is empty. */
  @TypeId(60)
  record SetPreferredZone(long baseVersion, int streamId, String zone)
      implements StreamOperatorCommand {}

  /**
   * Ends the stream's ownership for good, so that the brokers fence it and send {@link
   * CompleteDeletion}. Until then, the result is {@link ErrorCode#UNAVAILABLE}.
   */
  @TypeId(70)
  record DeleteStream(long baseVersion, int streamId, boolean deleteObjects)
      implements StreamOperatorCommand {}

  /**
   * From a broker: no entry of the stream can commit. Replaces it with a tombstone, so that its
   * name is free.
   */
  @TypeId(41)
  record CompleteDeletion(long baseVersion, int streamId, boolean deleteObjects)
      implements StreamOperatorCommand {}

  /** Sets the age above which the stream's records expire, or {@link Retention#FOREVER}. */
  @TypeId(50)
  record SetRetention(long baseVersion, int streamId, long maxAgeMillis)
      implements StreamOperatorCommand {
    public SetRetention {
      if (maxAgeMillis != Retention.FOREVER && maxAgeMillis < Retention.MIN_AGE_MILLIS) {
        throw new IllegalArgumentException(
            "a retention of %d ms is below %d ms"
                .formatted(maxAgeMillis, Retention.MIN_AGE_MILLIS));
      }
    }
  }

  /** From a broker: the object store has no object of the deleted stream. */
  @TypeId(42)
  record ConfirmObjectDeletion(long baseVersion, int streamId) implements StreamOperatorCommand {}

  /**
   * Lets a stream continue from what survives of its chain, if {@code openSegmentId} is still its
   * open segment. Any record above the watermark can be lost.
   */
  @TypeId(43)
  record AcceptLoss(long baseVersion, int streamId, long openSegmentId)
      implements StreamOperatorCommand {}

  /** Drains a broker or target, ends its drain, declares it lost or removes it. */
  @TypeId(44)
  record SetNodeMode(long baseVersion, String nodeId, NodeMode mode) implements OperatorCommand {
    public SetNodeMode {
      Limits.checkName("node id", nodeId);
    }
  }

  /**
   * Result: {@link Result.ClusterInspected}, with the metadata after {@code baseVersion}.
   *
   * @param requirement a broker that knows less is unavailable, since another may know more
   * @param acceptsSample whether a controller may omit all but some hundred streams of a large
   *     update, which it otherwise refuses
   */
  @TypeId(45)
  record InspectCluster(long baseVersion, Requirement requirement, @Since(4) boolean acceptsSample)
      implements ControllerCommand {
    public InspectCluster(long baseVersion, Requirement requirement) {
      this(baseVersion, requirement, /* acceptsSample= */ false);
    }

    /** What the broker must know, from the most to the least. */
    public enum Requirement {
      LEADER,
      METADATA,
      NOTHING
    }
  }

  /** Broker to broker, for a status without a leader. Result: {@link Result.ConditionReported}. */
  @TypeId(48)
  record GetCondition() implements Command {}

  /**
   * Broker to broker, before a {@link PromoteStandby}. Result: {@link Result.Done}, or the failure
   * with which the receiver would answer that command. It changes nothing.
   */
  @Since(6)
  @TypeId(131)
  record CheckPromotion() implements Command {}

  /**
   * Broker or client to broker, to test their connection. Result: {@link Result.PathReported} for a
   * broker, and {@link Result.Done} for a client.
   *
   * @param padding ignored. It tests whether the path carries packets of the full size.
   */
  @TypeId(110)
  record PingBroker(ByteBuf padding) implements Command {}

  /**
   * A broker whose path is late to another, which sends {@code bytesPerSecond} of padding to each
   * member of its ensemble. Result: {@link Result.Done} if a quorum got that in time.
   *
   * @param includesReceiving whether the receiver must also get that rate from another zone
   */
  @Since(4)
  @TypeId(202)
  record TestPath(long bytesPerSecond, boolean includesReceiving) implements Command {}

  /**
   * Broker to broker: the receiver sends {@code bytesPerSecond} of padding to the sender's port.
   * Result: {@link Result.Done} if that arrived in time.
   */
  @Since(4)
  @TypeId(203)
  record ProbeLink(long bytesPerSecond) implements Command {}

  /**
   * Follower to owner: lists a producer's committed batches from {@code firstSequence} to {@code
   * lastSequence} inclusive, which the follower has skipped and must acknowledge. The owner answers
   * at once from memory, and only for its own {@code generation} of the stream. Result: {@link
   * Result.BatchesListed}.
   */
  @Since(4)
  @TypeId(170)
  record ListBatches(
      int streamId, int generation, String producerName, long firstSequence, long lastSequence)
      implements Command {}

  /**
   * Makes the running controllers take part in Raft without the log status of {@code controllerId}.
   * Result: {@link Result.Done}.
   *
   * @param acceptDataLoss whether a controller that has no log does so too
   */
  @TypeId(46)
  record DeclareControllerLost(String controllerId, boolean acceptDataLoss)
      implements ControllerCommand {
    public DeclareControllerLost {
      Limits.checkName("controller id", controllerId);
    }
  }

  /** Broker to controller: gives the result of {@code declaration}, and changes nothing. */
  @TypeId(161)
  record CheckControllerLost(DeclareControllerLost declaration) implements ControllerCommand {}

  /**
   * Raises the feature level to the newest schema version of any node. Result: {@link
   * Result.UpgradeFinalized}, or {@link ErrorCode#PRECONDITION_FAILED} while a node lacks that
   * version or does not report.
   *
   * @param baseVersion a metadata version that the sender has read. All its nodes are checked.
   */
  @Since(4)
  @TypeId(240)
  record FinalizeUpgrade(long baseVersion) implements AdminCommand {}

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
  record BeginSnapshot(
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
  record StoreSnapshotPart(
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
  record CommitSnapshot(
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
  record CheckSnapshot(int streamId, String producerName, long offset) implements SnapshotCommand {
    public CheckSnapshot {
      Limits.checkName("producer name", producerName);
    }
  }

  /** Ends an upload, unless it is committed. Result: {@link Result.Done}. */
  @TypeId(83)
  record AbortSnapshot(int streamId, String producerName, long snapshotId)
      implements SnapshotCommand {
    public AbortSnapshot {
      Limits.checkName("producer name", producerName);
    }
  }

  /** A linearizable read. Result: {@link Result.SnapshotsListed}. */
  @TypeId(84)
  record ListSnapshots(int streamId) implements SnapshotCommand {}

  /**
   * Result: {@link Result.SnapshotPartRead}; {@link ErrorCode#EXPIRED} if the part was deleted
   * after its snapshot was replaced; or {@link ErrorCode#UNREADABLE}.
   */
  @TypeId(85)
  record ReadSnapshotPart(int streamId, long snapshotId, int partIndex)
      implements SnapshotCommand {}

  /** Removes a committed snapshot, if it still exists. Result: {@link Result.Done}. */
  @TypeId(86)
  record DeleteSnapshot(int streamId, long snapshotId) implements SnapshotCommand {}

  /** Adds {@code upload} with the next id, unless its producer has begun a later one. */
  @TypeId(87)
  record RecordSnapshotUpload(long baseVersion, int streamId, SnapshotUpload upload)
      implements SnapshotChange {}

  /** Replaces the producer's snapshot with {@code snapshot}, if that is its upload in progress. */
  @TypeId(88)
  record RecordSnapshot(long baseVersion, int streamId, Snapshot snapshot)
      implements SnapshotChange {}

  /**
   * Removes {@code snapshotId} from the committed snapshots if {@code committed}, and otherwise
   * from the uploads.
   */
  @TypeId(89)
  record RemoveSnapshot(long baseVersion, int streamId, long snapshotId, boolean committed)
      implements SnapshotChange {}

  /**
   * From a broker of a standby cluster: creates a mirror, or gives it the primary's settings,
   * unless it has later ones.
   *
   * @param termNumber the standby's, which the command requires
   * @param settingsVersion the stream's metadata version in the primary
   */
  @Since(4)
  @TypeId(241)
  record PutMirror(
      long baseVersion,
      int streamId,
      String name,
      long termNumber,
      long settingsVersion,
      long maxAgeMillis,
      String primaryZone,
      int primarySkipCount)
      implements OperatorCommand {}

  /** From a broker of a standby cluster: a {@link DeleteStream} that the primary has completed. */
  @Since(4)
  @TypeId(242)
  record DeleteMirror(long baseVersion, int streamId) implements StreamOperatorCommand {}

  /** Lets a mirror that has fallen behind the retention restart at the primary's retained start. */
  @Since(4)
  @TypeId(243)
  record SkipExpiredRecords(long baseVersion, int streamId) implements StreamOperatorCommand {}

  /**
   * Makes a cluster that takes no appends a primary. Its streams take appends once each has ended
   * its generation. A broker refuses it while any broker of the primary answers.
   *
   * @param timeMillis the cluster's time, which the broker inserts from feature level 6 on
   */
  @Since(4)
  @TypeId(244)
  record PromoteStandby(long baseVersion, @Since(6) long timeMillis) implements TermCommand {
    public PromoteStandby(long baseVersion) {
      this(baseVersion, /* timeMillis= */ 0);
    }
  }

  /** Changes the cluster's {@link ClusterTerm}. */
  sealed interface TermCommand extends OperatorCommand {
    /** Each command but a promotion names the term that it applies to. */
    @Override
    default long baseVersion() {
      return 0;
    }
  }

  /** From a broker with the key {@code primary}: makes an unused cluster a standby. */
  @Since(4)
  @TypeId(248)
  record JoinPrimary(long primaryIncarnation, ClusterTerm primaryTerm) implements TermCommand {}

  /**
   * From a broker of either cluster: states a committed term of the other one. The receiver yields
   * to it, follows it, or resumes after a cancelled switchover. A broker repeats it for as long as
   * it runs.
   *
   * @param peerAddresses the other cluster's brokers
   */
  @Since(4)
  @TypeId(249)
  record ReportPeerTerm(long peerIncarnation, ClusterTerm peerTerm, List<Address> peerAddresses)
      implements TermCommand {}

  /**
   * From a standby's broker to its primary: ends the appends of the term {@code termNumber}, and
   * offers the next term to that standby.
   */
  @Since(4)
  @TypeId(250)
  record StartHandover(long termNumber, long standbyIncarnation, List<Address> standbyAddresses)
      implements TermCommand {}

  /**
   * From a standby's broker: accepts the primary's {@code offer}, or else cancels it. The first
   * such command decides. An acceptance requires that each stream has confirmed the handover.
   *
   * @param streamCount the number of the primary's streams
   */
  @Since(4)
  @TypeId(251)
  record EndHandover(ClusterTerm offer, int streamCount, boolean isAccepted)
      implements TermCommand {}

  /**
   * Makes a standby the primary, without a loss. Its broker answers with {@code UNAVAILABLE} until
   * the term has changed after {@code baseVersion}.
   */
  @Since(4)
  @TypeId(252)
  record RequestSwitchover(long baseVersion) implements Command {}

  /**
   * Makes a fenced cluster a standby, and discards its unreplicated records. Its broker answers
   * with {@code UNAVAILABLE} until that is complete.
   *
   * @param exportedRanges must include all those records
   * @param isDryRun if set, nothing changes, and the result is {@link Result.RangesListed}
   */
  @Since(4)
  @TypeId(253)
  record RequestFailback(List<UnreplicatedRange> exportedRanges, boolean isDryRun)
      implements Command {}

  /**
   * From a fenced cluster's broker: orders the {@code cuts}, and makes the cluster a standby with
   * the peer's {@code historyId} once they are complete. Requires the term {@code termNumber}.
   */
  @Since(4)
  @TypeId(254)
  record AdvanceFailback(long termNumber, long historyId, List<Cut> cuts) implements TermCommand {
    /** A stream's new origins. Without any, the peer lacks the stream, so it is deleted. */
    public record Cut(int streamId, List<Origin> origins) {}
  }
}
