package io.orderbus.server;

import io.orderbus.controller.ControllerConfig;
import io.orderbus.controller.ControllerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "controller",
    description = "Run a controller. SIGTERM drains and stops it.",
    footer = "%nExample:%n  ./orderbus controller --config controller-a.yaml")
public final class ControllerCommand extends ServerCommand {
  /** The buffers of its connections. */
  private static final long DIRECT_BYTES = 32 << 20;

  @Override
  public Void call() throws IOException, InterruptedException {
    ControllerConfig config = ConfigFiles.readController(configFile, nodeId);
    return runNode(
        Role.CONTROLLER,
        config.node(),
        DIRECT_BYTES,
        loop -> (network, _) -> () -> ControllerNode.start(config, loop, network, new LocalDisk()));
  }

  @Override
  NodeConfig readNodeConfig() {
    return ConfigFiles.readController(configFile, nodeId).node();
  }
}
