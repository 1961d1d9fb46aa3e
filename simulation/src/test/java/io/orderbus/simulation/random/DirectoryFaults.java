package io.orderbus.simulation.random;

import static io.orderbus.simulation.cluster.ServerHost.DATA_DIRECTORY;
import static io.orderbus.simulation.cluster.ServerHost.SPILL_DIRECTORY;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.storage.StorageConfig;
import io.orderbus.transport.Cancellable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Restarts nodes with wrong directories. Cancelling a fault restarts them with the right ones. */
final class DirectoryFaults {
  private enum Variant {
    EMPTY_DATA,
    FOREIGN_DATA,
    EMPTY_SPILL,
    FOREIGN_SPILL,
    SWAPPED
  }

  private static final Logger LOG = LoggerFactory.getLogger(DirectoryFaults.class);

  /** The variants with which a target must not start. */
  private static final List<Variant> REFUSED_VARIANTS =
      List.of(Variant.FOREIGN_DATA, Variant.EMPTY_SPILL, Variant.FOREIGN_SPILL, Variant.SWAPPED);

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final DiskDamage diskDamage;
  private int mountCount;

  DirectoryFaults(SimulatedCluster cluster, Sampler sampler, DiskDamage diskDamage) {
    this.cluster = cluster;
    this.sampler = sampler;
    this.diskDamage = diskDamage;
  }

  Cancellable misconfigureHost(ServerHost host) {
    List<Variant> variants =
        new ArrayList<>(
            host.getRole() == Role.STORAGE ? REFUSED_VARIANTS : List.of(Variant.FOREIGN_DATA));
    if (diskDamage.canDamage(host)) {
      // An empty data directory is a new disk, and the revert loses that disk.
      variants.add(Variant.EMPTY_DATA);
    }
    return applyVariant(host, sampler.drawElement(variants));
  }

  /** Gives all targets the same wrong setting in a rolling restart. */
  Cancellable misconfigureAllTargets() {
    Variant variant = sampler.drawElement(REFUSED_VARIANTS);
    List<Cancellable> faults = new ArrayList<>();
    long delayNanos = 0;
    for (ServerHost target : cluster.getServers(Role.STORAGE)) {
      faults.add(cluster.schedule(delayNanos, () -> faults.add(applyVariant(target, variant))));
      delayNanos += sampler.drawNanos(1, 700);
    }
    return () -> faults.forEach(Cancellable::cancel);
  }

  private Cancellable applyVariant(ServerHost host, Variant variant) {
    LOG.info("Restarting {} with {}", host, variant);
    host.kill();
    host.setDiskErrorExpected(true);
    Path otherData = Path.of("/mount-" + ++mountCount);
    Path otherSpill = otherData.resolve(StorageConfig.DEFAULT_SPILL_DIRECTORY);
    if (variant == Variant.FOREIGN_DATA || variant == Variant.FOREIGN_SPILL) {
      host.getDisk().copyDirectory(drawIntactPeer(host).getDisk(), DATA_DIRECTORY, otherData);
    }
    switch (variant) {
      case EMPTY_DATA, FOREIGN_DATA -> host.setDirectories(otherData, otherSpill);
      case EMPTY_SPILL, FOREIGN_SPILL -> host.setDirectories(DATA_DIRECTORY, otherSpill);
      case SWAPPED -> host.setDirectories(/* data= */ SPILL_DIRECTORY, /* spill= */ DATA_DIRECTORY);
    }
    host.start();
    return () -> {
      host.kill();
      host.getDisk().eraseDirectory(otherData);
      host.setDirectories(DATA_DIRECTORY, SPILL_DIRECTORY);
      host.start();
    };
  }

  private ServerHost drawIntactPeer(ServerHost host) {
    return sampler.drawElement(
        cluster.getServers(host.getRole()).stream()
            .filter(peer -> !peer.equals(host) && !diskDamage.canDamage(peer))
            .toList());
  }
}
