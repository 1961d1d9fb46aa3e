package io.orderbus.server;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.process.HugePages;
import io.orderbus.server.process.SoftHeapLimit;
import io.orderbus.server.warmup.CompilerExclusions;
import io.orderbus.server.warmup.WarmUp;
import io.orderbus.transport.netty.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Runs the code that a server needs for its start and its first takeovers, to find the classes for
 * the class data archive. A class that this omits is loaded from its jar, which is only slower.
 */
public final class ServerClasses {
  private static final String CONFIGURATION =
      """
      cluster_id: example
      node_id: controller-a
      zone: a
      listen: 127.0.0.1:7000
      data_directory: data
      controllers: {controller-a: '127.0.0.1:7000', b: '127.0.0.1:7001', c: '127.0.0.1:7002'}
      """;

  private ServerClasses() {}

  /** Blocks for some seconds. Its traffic stays within this process, on loopback sockets. */
  public static void loadClasses() throws IOException {
    Path file = Files.createTempFile("orderbus-", ".yaml");
    try {
      ConfigFiles.readController(Files.writeString(file, CONFIGURATION), /* nodeId= */ null);
    } finally {
      Files.delete(file);
    }
    SchedulerCalls.find().ifPresent(SchedulerCalls::getCurrentThreadId);
    CompilerExclusions.excludeUnusedCode(Role.BROKER);
    SoftHeapLimit.followLiveHeap();
    HugePages.collapseHeap();
    ServerCommand.deriveCodecs();
    WarmUp.runWithoutCompiling(
        new WarmUp.Options(Role.BROKER, /* usesTls= */ true, NettyRuntime.Options.DEFAULT));
  }
}
