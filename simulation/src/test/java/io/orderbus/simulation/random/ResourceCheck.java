package io.orderbus.simulation.random;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ClientHost;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.history.StreamHistory;
import io.orderbus.simulation.scenario.Operator;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Requires that an idle cluster offloads and trims everything, and releases its buffers. */
final class ResourceCheck {
  /** A broker keeps the buffer of a client that has lost power in standby for this long. */
  private static final Duration STANDBY_IDLE_TIMEOUT = Duration.ofSeconds(40);

  /** The send buffers of a broker's connections, and the headers of its open segments. */
  private static final long MAX_IDLE_BROKER_BYTES = 8 << 10;

  /** The last checkpoint of each stream is never trimmed. */
  private static final long MAX_IDLE_SPILL_FILES_PER_STREAM = 2;

  /** The initial capacity of a {@code MessageBatcher}. */
  private static final long LINK_BUFFER_BYTES = 256;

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

  /** Deletes every stream, after which servers may hold only the send buffers of their links. */
  static void verifyNoBufferLeak(SimulatedCluster cluster, Duration timeout) {
    cluster.getHosts().stream().filter(ClientHost.class::isInstance).forEach(Host::kill);
    Operator operator = new Operator(cluster, SimulatedCluster.ZONES.getFirst());
    for (String name :
        cluster.getMetadata().getStreams().stream().map(StreamMetadata::name).toList()) {
      operator.execute(admin -> admin.deleteStreamAsync(name));
    }
    cluster.getHosts().stream().filter(ClientHost.class::isInstance).forEach(Host::kill);
    for (ServerHost server : cluster.getServers().stream().filter(Host::isRunning).toList()) {
      LongSupplier allocatedBytes = server.getEventLoop()::getAllocatedBytes;
      // A broker has a link to, and one from, each other broker.
      long maxLinkBytes =
          server.getRole() == Role.BROKER
              ? 2 * LINK_BUFFER_BYTES * (cluster.getServers(Role.BROKER).size() - 1)
              : 0;
      cluster
          .getViolations()
          .check(
              cluster.runUntil(
                  () ->
                      allocatedBytes.getAsLong() <= maxLinkBytes
                          && allocatedBytes.getAsLong() % LINK_BUFFER_BYTES == 0,
                  server.getRole() == Role.BROKER ? STANDBY_IDLE_TIMEOUT.plus(timeout) : timeout),
              () ->
                  "%s holds %d bytes of buffers without a stream"
                      .formatted(server, allocatedBytes.getAsLong()));
    }
    cluster.getViolations().throwFirstFailure();
  }

  /** A rollback of the disk can restore the other directories that {@link DirectoryFaults} made. */
  private static long countSpillFiles(ServerHost target) {
    return target.getDisk().listFiles().stream()
        .filter(file -> file.startsWith(ServerHost.DATA_DIRECTORY))
        .filter(file -> file.getFileName().toString().startsWith("spill-"))
        .count();
  }
}
