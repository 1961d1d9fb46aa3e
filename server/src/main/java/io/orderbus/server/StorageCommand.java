package io.orderbus.server;

import io.orderbus.node.NodeConfig;
import io.orderbus.node.disk.LocalDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.storage.StorageConfig;
import io.orderbus.storage.StorageNode;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "storage",
    description = "Run a storage target. SIGTERM drains and stops it.",
    footer = "%nExample:%n  ./orderbus storage --config storage-a.yaml")
public final class StorageCommand extends ServerCommand {
  /** Holds the send queues of a few connections that relay entries or answer reads. */
  private static final long RESERVED_BYTES = 32 << 20;

  /** The reserve, and the buffers of the WAL writer, the reads and the spill. */
  private static final long DIRECT_BYTES = 4 * RESERVED_BYTES;

  @Override
  public Void call() throws IOException, InterruptedException {
    StorageConfig config = ConfigFiles.readStorage(configFile, nodeId);
    return runNode(
        Role.STORAGE,
        config.node(),
        DIRECT_BYTES,
        loop -> {
          loop.execute(() -> loop.reserveMemory(RESERVED_BYTES));
          return (network, _) -> StorageNode.open(config, loop, network, new LocalDisk());
        });
  }

  @Override
  NodeConfig readNodeConfig() {
    return ConfigFiles.readStorage(configFile, nodeId).node();
  }
}
