package io.orderbus.simulation.random;

import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.scenario.Operator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts all controllers on a backup, and then on their newest directories again. */
public final class ControllerRollback {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerRollback.class);
  private static final int MAX_START_DELAY_MILLIS = 3000;

  private ControllerRollback() {}

  /** Returns the action that restores the backup to the stopped controllers. */
  public static Runnable backUpControllers(SimulatedCluster cluster) {
    return backUpServers(cluster, Role.CONTROLLER);
  }

  /** The same for the servers of {@code role}. */
  public static Runnable backUpServers(SimulatedCluster cluster, Role role) {
    Map<SimulatedDisk, SimulatedDisk.Snapshot> backups = new LinkedHashMap<>();
    cluster
        .getServers(role)
        .forEach(host -> backups.put(host.getDisk(), host.getDisk().takeSnapshot()));
    return () -> backups.forEach(SimulatedDisk::restore);
  }

  /** Creates the file accept-older-metadata on each stopped target. */
  public static void acceptOlderMetadata(SimulatedCluster cluster) throws IOException {
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      target
          .getDisk()
          .replaceFile(
              ServerHost.DATA_DIRECTORY.resolve("accept-older-metadata"), ByteBuffer.allocate(0));
    }
  }

  /**
   * Requires that the status reports {@code backup}. No node but a controller restarts after it.
   */
  static void runWithBackup(
      SimulatedCluster cluster, Sampler sampler, DiskDamage diskDamage, Runnable backup) {
    // The backup then lacks at least this change.
    ServerHost broker =
        sampler.drawElement(
            cluster.getServers(Role.BROKER).stream().filter(ServerHost::isRunning).toList());
    broker.kill();
    broker.start();
    cluster.runFor(Duration.ofSeconds(1));

    double restartProbability = sampler.drawElement(List.of(0.0, 0.5, 1.0, 1.0));
    List<ServerHost> restarted =
        cluster.getServers().stream()
            .filter(ServerHost::isRunning)
            .filter(
                host ->
                    host.getRole() == Role.CONTROLLER || sampler.drawBoolean(restartProbability))
            .toList();
    LOG.info("Restarting {}, with the controllers on a backup", restarted);
    restarted.forEach(ServerHost::powerOff);
    Runnable newest = backUpControllers(cluster);
    backup.run();
    for (ServerHost host : restarted) {
      int delayMillis =
          host.getRole() == Role.CONTROLLER ? 0 : sampler.drawInt(0, MAX_START_DELAY_MILLIS);
      cluster.schedule(Duration.ofMillis(delayMillis).toNanos(), host::start);
    }
    cluster.runFor(Duration.ofMillis(MAX_START_DELAY_MILLIS + 1));
    diskDamage.replaceUnusableDisks();
    new Operator(cluster, "a")
        .waitForStatus(
            "a report of the backup",
            status ->
                status.problems().stream()
                    .anyMatch(problem -> problem.description().contains("older metadata")));

    LOG.info("Restarting the controllers with their newest directories");
    cluster.getServers(Role.CONTROLLER).forEach(ServerHost::kill);
    newest.run();
    cluster.getServers(Role.CONTROLLER).forEach(ServerHost::start);
    diskDamage.replaceUnusableDisks();
  }
}
