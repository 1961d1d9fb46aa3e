package io.orderbus.simulation.random;

import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.NetworkFaults;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.simulation.standby.Regions;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Overlapping faults in two clusters, and on the link between them. */
final class RegionFaults {
  private final Regions regions;
  private final Sampler sampler;
  private final List<FaultInjector> injectors = new ArrayList<>();
  private final List<FaultSchedule> schedules = new ArrayList<>();
  private final List<Supplier<FaultSchedule>> scheduleFactories = new ArrayList<>();
  private Cancellable linkFault = Cancellable.NONE;
  private Cancellable linkTimer = Cancellable.NONE;

  /** Starts the faults within the clusters. */
  RegionFaults(Regions regions, Sampler sampler) {
    this.regions = regions;
    this.sampler = sampler;
    for (SimulatedCluster cluster : List.of(regions.primary, regions.standby)) {
      List<Host> hosts = cluster.getHosts().stream().filter(Host::isRunning).toList();
      var injector = new FaultInjector(cluster, sampler, hosts);
      injectors.add(injector);
      scheduleFactories.add(() -> new FaultSchedule(cluster, sampler, injector, hosts));
      schedules.add(scheduleFactories.getLast().get());
    }
  }

  /**
   * Runs all kinds of faults again for {@code duration}, and heals them. The injectors stay, since
   * they keep the damage of the disks within the fault model.
   */
  void repeatFaults(Duration duration) {
    schedules.clear();
    scheduleFactories.forEach(factory -> schedules.add(factory.get()));
    replaceLinkFault();
    regions.primary.runFor(duration);
    healLink();
    healClusters();
    correctAllClocks();
  }

  /** Draws a fault of the link, and then the next ones until {@link #healLink}. */
  void replaceLinkFault() {
    NetworkFaults network = regions.primary.getNetworkFaults();
    Predicate<Host> local = regions.primary::hasHost;
    Predicate<Host> remote = regions.standby::hasHost;
    linkFault.cancel();
    linkFault =
        switch (sampler.drawInt(0, 7)) {
          case 0 -> regions.cutLink();
          case 1 -> network.cutOneWay(local, remote);
          case 2 -> network.cutOneWay(remote, local);
          case 3 -> network.addDelay(local, remote, () -> sampler.drawNanos(1, 300));
          case 4 -> {
            network.resetConnections(local, remote);
            yield Cancellable.NONE;
          }
          default -> Cancellable.NONE;
        };
    linkTimer = regions.primary.schedule(sampler.drawNanos(50, 4000), this::replaceLinkFault);
  }

  void healLink() {
    linkTimer.cancel();
    linkFault.cancel();
  }

  void healClusters() {
    schedules.forEach(FaultSchedule::healAllFaults);
  }

  void correctAllClocks() {
    injectors.forEach(injector -> injector.getClockFaults().correctAllClocks());
  }
}
