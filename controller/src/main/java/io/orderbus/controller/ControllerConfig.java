package io.orderbus.controller;

import io.orderbus.node.NodeConfig;
import java.nio.file.Path;

/**
 * The settings of a controller.
 *
 * @param dataDirectory holds the Raft log; created if missing
 */
public record ControllerConfig(NodeConfig node, Path dataDirectory) {
  public ControllerConfig {
    if (!node.controllers().containsKey(node.nodeId())) {
      throw new IllegalArgumentException(
          "node_id=%s is not one of controllers=%s"
              .formatted(node.nodeId(), node.controllers().keySet()));
    }
  }
}
