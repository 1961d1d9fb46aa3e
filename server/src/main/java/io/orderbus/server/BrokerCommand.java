package io.orderbus.server;

import io.orderbus.archive.s3.DownloadPool;
import io.orderbus.archive.s3.S3ObjectStore;
import io.orderbus.broker.BrokerNode;
import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.BrokerMemory;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.netty.MemoryReserve;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;

@Command(
    name = "broker",
    description = "Run a broker. SIGTERM drains and stops it.",
    footer = "%nExample:%n  ./orderbus broker --config broker-a.yaml")
public final class BrokerCommand extends ServerCommand {
  /** A new chunk of the pool would be cleared on the event loop, which takes about 20 ms. */
  private static final MemoryReserve DOWNLOAD_RESERVE =
      new MemoryReserve(DownloadPool.ALLOCATOR, DownloadPool.CHUNK_BYTES);

  @Override
  public Void call() throws IOException, InterruptedException {
    ConfigFiles.BrokerFile config = ConfigFiles.readBroker(configFile, nodeId);
    BrokerMemory.checkJvmLimit(config.broker());
    return runNode(
        Role.BROKER,
        config.broker().node(),
        BrokerMemory.getDirectBytes(config.broker()),
        loop -> prepareBroker(config, loop));
  }

  private static NodeStarter prepareBroker(ConfigFiles.BrokerFile config, EventLoop loop) {
    var objectStore =
        CompletableFuture.supplyAsync(() -> new S3ObjectStore(config.objectStore(), loop));
    loop.execute(() -> loop.reserveMemory(config.broker().getExpectedBufferBytes()));
    return (network, security) ->
        () -> {
          Thread.ofPlatform()
              .name("download-reserve")
              .daemon()
              .start(() -> DOWNLOAD_RESERVE.reserveBytes(DownloadPool.EXPECTED_BYTES));
          BrokerNode broker =
              BrokerNode.start(
                  config.broker(), loop, network, objectStore.join(), security.getPolicy());
          security.setPolicyListener(policy -> loop.execute(() -> broker.setAccessPolicy(policy)));
          return broker;
        };
  }

  @Override
  NodeConfig readNodeConfig() {
    return ConfigFiles.readBroker(configFile, nodeId).broker().node();
  }
}
