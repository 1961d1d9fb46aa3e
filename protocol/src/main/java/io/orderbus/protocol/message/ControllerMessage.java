package io.orderbus.protocol.message;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.Codec;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.metadata.WatermarkDelta;
import io.orderbus.protocol.statistics.NodeStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Messages to and from controllers. Every broker and target connects to all controllers. */
public sealed interface ControllerMessage extends Message {

  /**
   * Node to controller, from the node's event loop: at the start of a connection, and then at a
   * fixed interval. It registers the node. The controller pushes {@link MetadataChanged} from the
   * first heartbeat's {@code metadataVersion} on. The lists are empty for a target.
   *
   * @param recordedVersion the last metadata version that a target has stored durably, in any run;
   *     0 for a broker
   * @param acceptsOlderMetadata whether an operator has accepted the loss of {@code
   *     recordedVersion}
   * @param draining whether the node was asked to stop
   * @param reachableTargetIds empty from a node. The controller inserts those of the connection's
   *     last {@link ReportReachability}.
   * @param unavailableStreamIds the streams that this broker owns as of {@code metadataVersion} and
   *     cannot commit to: the takeover is incomplete, or the quorum is lost
   * @param blockedStreamIds those of them whose takeover waits only for failed reads of targets or
   *     for the bundles, so that another owner would wait too
   * @param unreachableBrokerIds the running brokers to which this broker cannot forward appends
   * @param unaffectedStreamIds while the store refuses only the entries of some streams, the other
   *     streams that this broker owns
   * @param recordedTerm with {@code acceptsOlderMetadata}, the last term that the target has stored
   */
  @TypeId(50)
  record Heartbeat(
      NodeInfo node,
      long metadataVersion,
      long recordedVersion,
      boolean acceptsOlderMetadata,
      boolean draining,
      List<String> reachableTargetIds,
      List<Integer> unavailableStreamIds,
      List<Integer> blockedStreamIds,
      List<String> unreachableBrokerIds,
      UploadState uploadState,
      List<Integer> unaffectedStreamIds,
      PathStatus pathStatus,
      @Since(value = 6, fallback = "NONE") ClusterTerm recordedTerm)
      implements ControllerMessage {
    /** Creates a heartbeat without a recorded term. */
    public Heartbeat(
        NodeInfo node,
        long metadataVersion,
        long recordedVersion,
        boolean acceptsOlderMetadata,
        boolean draining,
        List<String> reachableTargetIds,
        List<Integer> unavailableStreamIds,
        List<Integer> blockedStreamIds,
        List<String> unreachableBrokerIds,
        UploadState uploadState,
        List<Integer> unaffectedStreamIds,
        PathStatus pathStatus) {
      this(
          node,
          metadataVersion,
          recordedVersion,
          acceptsOlderMetadata,
          draining,
          reachableTargetIds,
          unavailableStreamIds,
          blockedStreamIds,
          unreachableBrokerIds,
          uploadState,
          unaffectedStreamIds,
          pathStatus,
          ClusterTerm.NONE);
    }

    /** Creates the heartbeat of a node that has recorded no version and uploads nothing. */
    public Heartbeat(
        NodeInfo node,
        long metadataVersion,
        boolean draining,
        List<String> reachableTargetIds,
        List<Integer> unavailableStreamIds) {
      this(
          node,
          metadataVersion,
          /* recordedVersion= */ 0,
          /* acceptsOlderMetadata= */ false,
          draining,
          reachableTargetIds,
          unavailableStreamIds,
          /* blockedStreamIds= */ List.of(),
          /* unreachableBrokerIds= */ List.of(),
          UploadState.IDLE,
          /* unaffectedStreamIds= */ List.of(),
          PathStatus.IDLE);
    }

    public Heartbeat withReachableTargetIds(List<String> targetIds) {
      return new Heartbeat(
          node,
          metadataVersion,
          recordedVersion,
          acceptsOlderMetadata,
          draining,
          targetIds,
          unavailableStreamIds,
          blockedStreamIds,
          unreachableBrokerIds,
          uploadState,
          unaffectedStreamIds,
          pathStatus,
          recordedTerm);
    }
  }

  /**
   * Broker to controller, before the first {@link Heartbeat} of a connection and with each change.
   *
   * @param targetIds the targets that answered this broker's last synced probe
   */
  @TypeId(94)
  record ReportReachability(List<String> targetIds) implements ControllerMessage {}

  /**
   * Leading controller to node, repeatedly while an owner cannot upload. A broker without a recent
   * upload stores an empty object, so that its heartbeats show whether it could offload.
   */
  @TypeId(60)
  record ProbeUpload() implements ControllerMessage {}

  /**
   * Any controller to node, as soon as it has applied a committed change.
   *
   * @param encodedUpdate a {@link MetadataUpdate} to {@code version}, in the connection's wire
   *     version. A controller encodes it once for all nodes, and a node decodes only the first of
   *     its three copies.
   * @param watermarks the further changed streams, in which only the watermark has advanced. A
   *     target gets only those whose chain names it.
   */
  @TypeId(51)
  record MetadataChanged(
      long version, ByteBuf encodedUpdate, @Since(4) List<WatermarkDelta> watermarks)
      implements ControllerMessage {
    private static final Codec<MetadataUpdate> UPDATE_CODEC = Codec.of(MetadataUpdate.class);

    public static MetadataChanged of(MetadataUpdate update, int wireVersion) {
      return new MetadataChanged(
          update.version(), UPDATE_CODEC.forVersion(wireVersion).encode(update), List.of());
    }

    /** Returns the encoded size of the changes. */
    public long countBytes() {
      return encodedUpdate.readableBytes() + (long) watermarks.size() * WatermarkDelta.BYTES;
    }

    public MetadataChanged withWatermarks(List<WatermarkDelta> newWatermarks) {
      return new MetadataChanged(version, encodedUpdate, newWatermarks);
    }

    /** Returns the update with the streams that {@code watermarks} change in {@code metadata}. */
    public MetadataUpdate decodeUpdate(int wireVersion, ClusterMetadata metadata) {
      MetadataUpdate update = decodeUpdate(wireVersion);
      if (watermarks.isEmpty() || update.baseVersion() > metadata.getVersion()) {
        return update;
      }
      List<StreamMetadata> streams = new ArrayList<>(update.streams());
      for (WatermarkDelta delta : watermarks) {
        StreamMetadata stream =
            metadata
                .findStream(delta.streamId())
                .orElseThrow(
                    () -> new MalformedDataException("the metadata lacks the stream of " + delta));
        streams.add(delta.applyTo(stream));
      }
      return update.withStreams(streams);
    }

    /** Omits {@code watermarks}. */
    public MetadataUpdate decodeUpdate(int wireVersion) {
      return UPDATE_CODEC.forVersion(wireVersion).decode(encodedUpdate.duplicate());
    }
  }

  /**
   * Owner to every controller: a change to one of its streams. A controller that is not the leader
   * forwards it. It has no answer: the owner repeats it until the metadata shows the change or a
   * higher epoch.
   */
  @TypeId(52)
  record ProposeChange(int streamId, int epoch, StreamChange change) implements ControllerMessage {}

  /**
   * Controller to node, repeatedly while a command waits for a target that is down. A broker that
   * reaches the target sends it {@code command}, and answers with {@link VersionRelayed}.
   */
  @TypeId(160)
  record RelayVersion(String targetId, Command.RecordVersion command)
      implements ControllerMessage {}

  /** Broker to controller: the target's answer to a {@link RelayVersion}. */
  @TypeId(161)
  record VersionRelayed(String targetId, Result.VersionRecorded result)
      implements ControllerMessage {}

  /** Controller to controller. The controller module defines the payload. */
  @TypeId(53)
  record ControllerPayload(ByteBuf payload) implements ControllerMessage {}

  /**
   * Controller to node, for the status page. The node answers with {@link NodeReport}, and a broker
   * also with {@link StreamReport}s if {@code includesStreams}.
   */
  @TypeId(56)
  record RequestReport(boolean includesStreams) implements ControllerMessage {}

  /** Node to controller. */
  @TypeId(57)
  record NodeReport(NodeStatistics statistics) implements ControllerMessage {}

  /** Broker to controller: some of the streams that it owns or has clients of. */
  @TypeId(58)
  record StreamReport(List<StreamStatistics> streams) implements ControllerMessage {}

  /** Node to controller, after the first heartbeat of a connection and with each change. */
  @TypeId(55)
  record ReportCondition(NodeCondition condition) implements ControllerMessage {}

  /**
   * Any node to every controller, periodically. A broker or target also starts each connection with
   * it, so that it has the time before it has the metadata.
   *
   * @param sendMicros the sender's monotonic time
   */
  @TypeId(90)
  record ReadClock(long sendMicros) implements ControllerMessage {}

  /**
   * Controller to node: the answer to {@link ReadClock}, with its {@code sendMicros}.
   *
   * @param wallMicros the controller's own clock
   * @param confirmed whether {@code clusterMicros} derives from a majority of the controllers
   */
  @TypeId(91)
  record ClockReading(long sendMicros, long wallMicros, long clusterMicros, boolean confirmed)
      implements ControllerMessage {}

  /**
   * Controller to its peers and to the nodes of its zone, once on each connection. They are the
   * witnesses of a clean stop.
   *
   * @param runId random for each start of the controller
   */
  @TypeId(92)
  record CountRun(long runId) implements ControllerMessage {}

  /**
   * The answer to {@link CountRun}.
   *
   * @param count random for the sender's first answer to this controller, and then one higher for
   *     each change of {@code runId}
   */
  @TypeId(93)
  record RunCounted(long count) implements ControllerMessage {}

  /** Broker to every controller, periodically: the streams that it owns, without the idle ones. */
  @TypeId(59)
  record LoadReport(List<StreamRate> rates) implements ControllerMessage {
    public static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  }

  /**
   * The size of the entries that a stream's owner has ordered since its last report, per second.
   */
  record StreamRate(int streamId, long bytesPerSecond) {}
}
