package io.orderbus.simulation.random;

import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sets wall clocks wrong. */
final class ClockFaults {
  private static final Logger LOG = LoggerFactory.getLogger(ClockFaults.class);
  private static final int MAX_OFFSET_SECONDS = (int) Duration.ofDays(3650).toSeconds();

  private final SimulatedCluster cluster;
  private final Sampler sampler;
  private final Set<Host> affectedHosts = new HashSet<>();
  private Host wrongHost;

  ClockFaults(SimulatedCluster cluster, Sampler sampler) {
    this.cluster = cluster;
    this.sampler = sampler;
  }

  /**
   * Shifts the clock of the current process by up to an hour. Any number of hosts can have that.
   */
  void shiftProcessClock(Host host) {
    affectedHosts.add(host);
    host.getEventLoop().shiftWallClock(1_000_000L * sampler.drawInt(-3600, 3600));
  }

  /** Offsets one machine's clock by up to ten years: that of the run's first {@code candidate}. */
  Cancellable offsetMachineClock(Host candidate) {
    if (wrongHost == null) {
      wrongHost = candidate;
    }
    affectedHosts.add(wrongHost);
    Duration magnitude = Duration.ofSeconds(sampler.drawLogUniform(1, MAX_OFFSET_SECONDS));
    Duration offset = sampler.drawBoolean(0.7) ? magnitude : magnitude.negated();
    LOG.info("Setting the clock of {} to offset={}", wrongHost, offset);
    wrongHost.setClockOffset(offset);
    return () -> wrongHost.setClockOffset(Duration.ZERO);
  }

  /** Returns whether at most one host has ever had a wrong clock. */
  boolean isWithinFaultModel() {
    return affectedHosts.size() <= 1;
  }

  void correctAllClocks() {
    cluster.getHosts().forEach(host -> host.setClockOffset(Duration.ZERO));
  }
}
