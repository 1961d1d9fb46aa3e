package io.orderbus.simulation.random;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import java.time.Duration;

/** Requires that an idle cluster offloads and trims everything, and releases its buffers. */
final class ResourceCheck {
  /** The send buffers of a broker's connections, and the headers of its open segments. */
  private static final long MAX_IDLE_BROKER_BYTES = 8 << 10;

  /** The last checkpoint of each stream is never trimmed. */
  private static final long MAX_IDLE_SPILL_FILES_PER_STREAM = 2;

  private ResourceCheck() {}

  static void verifyResources(SimulatedCluster cluster, Duration timeout) {
    cluster.getHosts().stream().filter(ClientHost.class::isInstance).forEach(Host::kill);
    for (StreamHistory stream : cluster.getStreams()) {
      cluster.waitUntil(
          stream.getStreamName() + " is offloaded",
          timeout,
          () -> {
            StreamMetadata metadata = cluster.getMetadata(stream);
            return metadata.offloadedOffset() == stream.getKnownEndOffset()
                && metadata.chain().size() == 1;
          });
    }
    long maxSpillFileCount = MAX_IDLE_SPILL_FILES_PER_STREAM * cluster.getStreams().size();
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      cluster.waitUntil(
          target + " deletes its spill files",
          timeout,
          () -> countSpillFiles(target) <= maxSpillFileCount);
    }
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      cluster.waitUntil(
          broker + " releases its buffers",
          timeout,
          () ->
              broker.getEventLoop().getAllocatedBytes()
                  <= cluster.getConfig().cacheBytes() + MAX_IDLE_BROKER_BYTES);
    }
  }

  /** A rollback of the disk can restore the other directories that {@link DirectoryFaults} made. */
  private static long countSpillFiles(ServerHost target) {
    return target.getDisk().listFiles().stream()
        .filter(file -> file.startsWith(ServerHost.DATA_DIRECTORY))
        .filter(file -> file.getFileName().toString().startsWith("spill-"))
        .count();
  }
}
