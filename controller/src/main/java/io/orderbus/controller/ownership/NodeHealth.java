package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.UploadState;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import java.util.Optional;

/**
 * The controllers' joint verdict on a node: what the metadata should say about it. A {@link
 * ClusterHealth} has one for each node, so they are compared by identity.
 */
final class NodeHealth {
  private final NodeInfo info;
  private final NodeStatus status;
  private final Optional<Heartbeat> heartbeat;
  private final boolean unreachable;

  NodeHealth(NodeInfo info, NodeStatus status, Optional<Heartbeat> heartbeat, boolean unreachable) {
    this.info = info;
    this.status = status;
    this.heartbeat = heartbeat;
    this.unreachable = unreachable;
  }

  NodeInfo info() {
    return info;
  }

  NodeStatus status() {
    return status;
  }

  /** Returns the run's newest heartbeat, if any controller hears it. */
  Optional<Heartbeat> heartbeat() {
    return heartbeat;
  }

  /** Returns whether other brokers cannot forward appends to it; see {@link BrokerReachability}. */
  boolean unreachable() {
    return unreachable;
  }

  NodeHealth asUnreachable() {
    return new NodeHealth(info, status, heartbeat, /* unreachable= */ true);
  }

  String getNodeId() {
    return info.nodeId();
  }

  UploadState getUploadState() {
    return heartbeat.map(Heartbeat::uploadState).orElse(UploadState.IDLE);
  }

  PathStatus getPathStatus() {
    return heartbeat.map(Heartbeat::pathStatus).orElse(PathStatus.IDLE);
  }
}
