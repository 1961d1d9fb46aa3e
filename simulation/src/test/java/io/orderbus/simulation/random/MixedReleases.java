package io.orderbus.simulation.random;

import io.orderbus.protocol.SchemaVersions;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.List;

/** An operator who restarts random servers with the previous or the current schema version. */
final class MixedReleases {
  private static final WireVersions PREVIOUS =
      new WireVersions(SchemaVersions.OLDEST, SchemaVersions.CURRENT - 1);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private Cancellable timer = Cancellable.NONE;

  MixedReleases(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    // Only a fast upgrade with few rollbacks permits a finalization during the faults.
    scheduleRestart(sampler.drawInt(200, 1000), sampler.drawBoolean(0.5) ? 0.05 : 0.4);
  }

  static void installPreviousRelease(SimulatedCluster cluster) {
    listServers(cluster).forEach(server -> server.setWireVersions(PREVIOUS));
  }

  void stopRestarts() {
    timer.cancel();
  }

  /**
   * Restarts the servers that have the previous version, one at a time. A start can find earlier
   * damage, for which {@code repairHosts} replaces the disk.
   */
  void upgradeRemainingServers(Runnable repairHosts) {
    for (ServerHost server : listServers(cluster)) {
      if (server.getWireVersions().equals(PREVIOUS)) {
        installRelease(server, WireVersions.CURRENT);
        repairHosts.run();
        cluster.runFor(Duration.ofSeconds(1));
      }
    }
  }

  private void scheduleRestart(int maxDelayMillis, double rollbackProbability) {
    timer =
        cluster.schedule(
            sampler.drawNanos(10, maxDelayMillis),
            () -> {
              restartRandomServer(
                  sampler.drawBoolean(rollbackProbability) ? PREVIOUS : WireVersions.CURRENT);
              scheduleRestart(maxDelayMillis, rollbackProbability);
            });
  }

  private void restartRandomServer(WireVersions versions) {
    // The previous release refuses a file of the new level, which this code would read.
    boolean excludesDisks =
        versions.equals(PREVIOUS) && cluster.getMetadata().getFeatureLevel() > PREVIOUS.max();
    List<ServerHost> candidates =
        listServers(cluster).stream()
            .filter(server -> !server.getWireVersions().equals(versions) && !server.isPaused())
            .filter(server -> !excludesDisks || server.getRole() == Role.BROKER)
            .toList();
    if (!candidates.isEmpty()) {
      installRelease(sampler.drawElement(candidates), versions);
    }
  }

  /** A server that is down stays down. */
  private static void installRelease(ServerHost server, WireVersions versions) {
    server.setWireVersions(versions);
    if (server.isRunning()) {
      server.kill();
      server.start();
    }
  }

  private static List<ServerHost> listServers(SimulatedCluster cluster) {
    return cluster.getHosts().stream()
        .filter(ServerHost.class::isInstance)
        .map(ServerHost.class::cast)
        .toList();
  }
}
