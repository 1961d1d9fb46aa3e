package io.orderbus.server.monitoring;

import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code /status.json}. A null figure is unknown or does not apply.
 *
 * @param hasLeader if false, the states of the nodes and streams are the last that were committed
 * @param acks of the whole cluster, in the last 10 s
 */
record StatusDocument(
    String clusterId,
    String servedBy,
    long timeMillis,
    String verdict,
    boolean hasLeader,
    List<ProblemStatus> problems,
    Activity acks,
    List<ControllerStatus> controllers,
    List<ZoneStatus> zones,
    List<StreamStatus> streams) {

  record ProblemStatus(
      String kind, String verdict, List<String> subjects, String description, String action) {}

  /** The rate and latency of acknowledged records, or of synced writes. */
  record Activity(
      @Nullable Long perSecond,
      @Nullable Long p50Micros,
      @Nullable Long p99Micros,
      @Nullable Long p9999Micros) {}

  record ControllerStatus(String id, String address, String state) {}

  /** A zone's nodes. {@code ackHistory} has one element per second, oldest first. */
  record ZoneStatus(
      String name, Activity acks, List<Activity> ackHistory, List<ServerStatus> nodes) {}

  record ServerStatus(
      String id,
      String role,
      String address,
      String state,
      Activity activity,
      @Nullable BrokerStatus broker,
      @Nullable TargetStatus target) {}

  record BrokerStatus(int ownedStreamCount, int clientConnectionCount) {}

  record TargetStatus(
      long walBytes,
      long walUsedBytes,
      long spillUsedBytes,
      long spillFreeBytes,
      @Nullable Long secondsUntilSpillIsFull,
      boolean full) {}

  record StreamStatus(
      String name,
      String state,
      String owner,
      int epoch,
      List<String> replicaZones,
      @Nullable StreamFigures figures) {}

  /** What the brokers that report on a stream add up to. */
  record StreamFigures(
      long endOffset,
      @Nullable Long recordsPerSecond,
      @Nullable Long meanAckMicros,
      @Nullable Double slowAckFraction,
      int producerCount,
      int readerCount,
      Lag readerLag,
      @Nullable Lag offloadLag) {}
}
