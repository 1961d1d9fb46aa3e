package io.orderbus.simulation.random;

import io.orderbus.node.disk.DirectoryMismatchException;
import io.orderbus.node.disk.SimulatedDisk;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loses, rolls back or corrupts disks within the fault model: in one run, only one target and one
 * controller are ever damaged, so no ensemble has two bad disks.
 */
final class DiskDamage {
  private static final Logger LOG = LoggerFactory.getLogger(DiskDamage.class);
  private static final long SNAPSHOT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final Map<Role, ServerHost> hostsByRole = new EnumMap<>(Role.class);
  private final Map<Role, List<SimulatedDisk.Snapshot>> snapshotsByRole = new EnumMap<>(Role.class);

  DiskDamage(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
    for (Role role : List.of(Role.STORAGE, Role.CONTROLLER)) {
      hostsByRole.put(role, sampler.drawElement(cluster.getServers(role)));
      snapshotsByRole.put(role, new ArrayList<>());
    }
    takeSnapshots();
  }

  /** Damages a disk, mostly after a kill. The result starts the host again. */
  Cancellable damageDisk() {
    Role role = sampler.drawBoolean(0.75) ? Role.STORAGE : Role.CONTROLLER;
    ServerHost host = hostsByRole.get(role);
    SimulatedDisk disk = host.getDisk();
    host.setDiskErrorExpected(true);
    int variant = sampler.drawInt(0, 4);
    if (variant < 4 || disk.listFiles().isEmpty()) {
      host.kill();
    }
    if (variant == 0 || disk.listFiles().isEmpty()) {
      LOG.info("Erasing the disk of {}", host);
      disk.erase();
    } else if (variant <= 2) {
      LOG.info("Rolling back the disk of {}", host);
      List<SimulatedDisk.Snapshot> snapshots = snapshotsByRole.get(role);
      disk.restore(snapshots.get(snapshots.size() - sampler.drawLogUniform(1, snapshots.size())));
    } else {
      // Most blocks hold only probes or trimmed entries, so a single flip rarely has an effect.
      int flipCount = sampler.drawLogUniform(1, 200);
      LOG.info("Flipping {} bits on {}", flipCount, host);
      for (int count = 0; count < flipCount; count++) {
        disk.flipRandomBit(sampler.drawElement(disk.listFiles()));
      }
    }
    return host::start;
  }

  /** Returns the one host of {@code role} whose disk may be damaged. */
  ServerHost getHost(Role role) {
    return hostsByRole.get(role);
  }

  boolean canDamage(ServerHost host) {
    return hostsByRole.containsValue(host);
  }

  /** Does what an operator would for a damaged host that refuses to start: replaces its disk. */
  void replaceUnusableDisks() {
    for (ServerHost host : hostsByRole.values()) {
      if (host.findExitCause()
          .filter(cause -> cause.getCause() instanceof DirectoryMismatchException)
          .isPresent()) {
        host.getDisk().erase();
        host.start();
      }
    }
  }

  private void takeSnapshots() {
    hostsByRole.forEach(
        (role, host) -> snapshotsByRole.get(role).add(host.getDisk().takeSnapshot()));
    cluster.schedule(SNAPSHOT_INTERVAL_NANOS, this::takeSnapshots);
  }
}
