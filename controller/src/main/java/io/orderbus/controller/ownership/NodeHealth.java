package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.UploadState;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import java.util.Optional;

/**
 * The controllers' joint verdict on a node: what the metadata should say about it.
 *
 * @param heartbeat the run's newest heartbeat, if any controller hears it
 * @param unreachable whether other brokers cannot forward appends to it; see {@link
 *     BrokerReachability}
 */
public record NodeHealth(
    NodeInfo info, NodeStatus status, Optional<Heartbeat> heartbeat, boolean unreachable) {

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
