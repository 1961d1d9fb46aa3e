package io.orderbus.simulation.random;

import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import java.time.Duration;

/** Sets wall clocks wrong. */
final class ClockFaults {
  private final SimulatedCluster cluster;
  private final Sampler sampler;

  ClockFaults(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
  }

  /**
   * Shifts the clock of the current process by up to an hour. Any number of hosts can have that.
   */
  void shiftProcessClock(Host host) {
    host.getEventLoop().shiftWallClock(1_000_000L * sampler.drawInt(-3600, 3600));
  }

  void correctAllClocks() {
    cluster.getHosts().forEach(host -> host.setClockOffset(Duration.ZERO));
  }
}
