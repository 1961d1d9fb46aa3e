package io.orderbus.simulation.random;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.List;

/** Faults in which an address or a node id leads to the wrong process. */
record IdentityFaults(SimulatedCluster cluster, Sampler sampler, DiskDamage diskDamage) {
  Cancellable reuseAddress(Host host) {
    ServerHost stopped = getServer(host);
    List<ServerHost> candidates =
        sampler.drawBoolean(0.8) ? cluster.getServers(stopped.getRole()) : cluster.getServers();
    stopped.kill();
    Cancellable redirect =
        cluster
            .getNetwork()
            .redirectAddress(stopped.getAddress(), sampler.drawElement(candidates).getAddress());
    return () -> {
      redirect.cancel();
      stopped.start();
    };
  }

  Cancellable startDuplicate(Host host) {
    ServerHost original = getServer(host);
    Role role = original.getRole();
    if (role == Role.STORAGE) {
      // One that starts while the target is down replaces its disk, so this is the one bad disk.
      original = diskDamage.getHost(Role.STORAGE);
      role = sampler.drawElement(List.of(Role.STORAGE, Role.BROKER));
    }
    return cluster.startDuplicate(original, role)::kill;
  }

  /** Returns {@code host} unless it is a client or a duplicate. */
  private ServerHost getServer(Host host) {
    return host instanceof ServerHost server && cluster.getServers().contains(server)
        ? server
        : sampler.drawElement(cluster.getServers());
  }
}
