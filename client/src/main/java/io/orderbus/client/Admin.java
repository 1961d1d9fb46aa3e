package io.orderbus.client;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Administration. Thread-safe. Unless it says otherwise, a method needs a quorum of controllers. It
 * fails like the requests of {@link OrderbusClient}.
 */
public interface Admin {
  /** Creates a stream, or fails with {@code STREAM_EXISTS}. It can be opened at once. */
  void createStream(String streamName);

  CompletableFuture<Void> createStreamAsync(String streamName);

  /**
   * Returns all streams, ordered by name. They are read in pages, so each is described as of some
   * moment during the call.
   */
  List<StreamDescription> listStreams();

  CompletableFuture<List<StreamDescription>> listStreamsAsync();

  /** Returns one stream, or fails with {@code STREAM_NOT_FOUND}. */
  StreamDescription describeStream(String streamName);

  CompletableFuture<StreamDescription> describeStreamAsync(String streamName);

  ClusterDescription describeCluster();

  CompletableFuture<ClusterDescription> describeClusterAsync();

  /** Diagnoses the cluster. Needs only one broker, and no controller. */
  ClusterStatus getClusterStatus();

  CompletableFuture<ClusterStatus> getClusterStatusAsync();

  /**
   * Pins a stream to a broker, which then owns it whenever it can. Returns before the takeover.
   * Fails with {@code PRECONDITION_FAILED} unless the broker is up.
   */
  void moveStream(String streamName, String brokerId);

  CompletableFuture<Void> moveStreamAsync(String streamName, String brokerId);

  /** Lets the controllers choose the stream's owner again. */
  void unpinStream(String streamName);

  CompletableFuture<Void> unpinStreamAsync(String streamName);

  /**
   * Makes balancing keep a stream's owner in {@code zone}, or removes the preference if that is
   * empty. A pin takes precedence. Fails with {@code NODE_NOT_FOUND} unless the zone has a broker.
   */
  void setPreferredZone(String streamName, String zone);

  CompletableFuture<Void> setPreferredZoneAsync(String streamName, String zone);

  /**
   * Deletes a stream, and in the background its history. Its producers close and its readers fail.
   * A later stream of the same name starts at offset 0, and is unrelated to it. Completes once no
   * write to the stream can commit, which needs all but one of its storage targets. After {@code
   * UNAVAILABLE}, the deletion may complete by itself.
   */
  void deleteStream(String streamName);

  CompletableFuture<Void> deleteStreamAsync(String streamName);

  /**
   * Lets the stream's records expire once they are older than {@code maxAge}: they cannot be read
   * then, and their objects are deleted. If the stream had no limit, its records count as new.
   *
   * @throws IllegalArgumentException unless {@code maxAge} is from 1 second to 36,500 days
   */
  void setRetention(String streamName, Duration maxAge);

  CompletableFuture<Void> setRetentionAsync(String streamName, Duration maxAge);

  /**
   * Like {@link #setRetention}, but fails with {@code PRECONDITION_FAILED} if {@code maxAge} is
   * shorter than the stream's retention, or if another command changes the stream meanwhile. So it
   * never makes a record expire earlier.
   */
  void extendRetention(String streamName, Duration maxAge);

  CompletableFuture<Void> extendRetentionAsync(String streamName, Duration maxAge);

  /** Keeps the records that have not expired, and all later ones, forever. That is the default. */
  void clearRetention(String streamName);

  CompletableFuture<Void> clearRetentionAsync(String streamName);

  /**
   * Gives new records the cluster time, if earlier ones have a future timestamp that they would
   * repeat. <b>Readers then see the timestamps decrease once.</b> Seeks by time rely on the cluster
   * time being right at this call.
   */
  void resetTimestamps(String streamName);

  CompletableFuture<Void> resetTimestampsAsync(String streamName);

  /**
   * Lets a blocked stream continue from what survives. <b>Any record from {@link
   * StreamDescription#offloadedOffset} on can be lost, and new records then reuse its offset.</b>
   * The stream's producers close and its readers fail. Fails with {@code PRECONDITION_FAILED} if
   * the stream is not blocked.
   */
  void acceptDataLoss(String streamName);

  CompletableFuture<Void> acceptDataLossAsync(String streamName);

  /**
   * Lets a standby cluster's stream continue after it has fallen behind the primary's retention.
   * <b>All its records expire</b>, as they have in the primary, and it copies the retained ones.
   * Has no effect on a stream that has not stopped. Fails with {@code PRECONDITION_FAILED} unless
   * the cluster is a standby.
   */
  void skipExpiredRecords(String streamName);

  CompletableFuture<Void> skipExpiredRecordsAsync(String streamName);

  /**
   * Makes a standby cluster a primary. <b>The records that it has not copied are lost, and new
   * records reuse their offsets.</b> A stream takes appends once its description has {@code
   * takeoverComplete} without {@code mirror}. Fails with {@code PRECONDITION_FAILED} while the
   * primary answers, or if the cluster has never been a standby.
   */
  void promoteStandby();

  CompletableFuture<Void> promoteStandbyAsync();

  /**
   * Makes this standby cluster the primary, and its primary the standby. No record is lost, and
   * producers and readers continue. The client must have only the standby's addresses. Fails with
   * {@code PRECONDITION_FAILED} if the cluster is no standby, is behind, or has cancelled the
   * switchover. After {@code UNAVAILABLE}, the switchover can still complete.
   */
  void switchOver();

  CompletableFuture<Void> switchOverAsync();

  /**
   * Returns what {@link #failBack} would discard. The client must have only the addresses of the
   * old primary. Fails with {@code PRECONDITION_FAILED} unless that is fenced, or if it needs a
   * full copy.
   */
  List<UnreplicatedRecords> listUnreplicatedRecords();

  CompletableFuture<List<UnreplicatedRecords>> listUnreplicatedRecordsAsync();

  /**
   * Makes a fenced cluster the standby of the promoted one. <b>It discards its unreplicated
   * records</b> and snapshots, so read them first. After {@code UNAVAILABLE}, call it again.
   *
   * @param exported the result of {@link #listUnreplicatedRecords}
   */
  void failBack(List<UnreplicatedRecords> exported);

  CompletableFuture<Void> failBackAsync(List<UnreplicatedRecords> exported);

  /**
   * Moves the work of a broker or target to other nodes, and keeps it away across restarts. Returns
   * at once; {@link #getClusterStatus} shows the progress. Fails with {@code PRECONDITION_FAILED}
   * unless two zones have another active node of the same role.
   */
  void drainNode(String nodeId);

  CompletableFuture<Void> drainNodeAsync(String nodeId);

  /** Reverts {@link #drainNode} or {@link #declareTargetLost}. */
  void undrainNode(String nodeId);

  CompletableFuture<Void> undrainNodeAsync(String nodeId);

  /**
   * Forgets a broker or target. Fails with {@code PRECONDITION_FAILED} unless it is down, and owns
   * and stores no stream. If it starts again, it joins as a new node.
   */
  void removeNode(String nodeId);

  CompletableFuture<Void> removeNodeAsync(String nodeId);

  /**
   * Makes takeovers treat a target that is down as if it had returned with an empty disk. That
   * loses nothing while it is the only bad disk of an ensemble. A stream with two stays blocked
   * until {@link #acceptDataLoss}.
   */
  void declareTargetLost(String targetId);

  CompletableFuture<Void> declareTargetLostAsync(String targetId);

  /**
   * Lets the running controllers vote without the log status of one that is down, until they
   * restart. Needs no quorum. That loses nothing while their own disks are intact. One whose log is
   * empty fails with {@code PRECONDITION_FAILED}, unless {@code acceptDataLoss}.
   */
  void declareControllerLost(String controllerId, boolean acceptDataLoss);

  CompletableFuture<Void> declareControllerLostAsync(String controllerId, boolean acceptDataLoss);

  /**
   * Raises the cluster's feature level to that of its newest release, and returns the level. No
   * node can return to an earlier release afterwards. Fails with {@code PRECONDITION_FAILED} while
   * a node has an earlier release, or does not report. Does nothing if the cluster has that level.
   */
  int finalizeUpgrade();

  CompletableFuture<Integer> finalizeUpgradeAsync();
}
