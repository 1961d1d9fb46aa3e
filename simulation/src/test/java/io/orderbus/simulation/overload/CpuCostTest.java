package io.orderbus.simulation.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.LoopMonitor;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.TrafficCounter.Traffic;
import org.junit.jupiter.api.Test;

/** Checks that the simulated peak loads the loops as the real one does. */
final class CpuCostTest {
  private final PeakCluster peak = new PeakCluster(1);

  @Test
  void carriesThePeakWithoutSaturation() {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(2));
    LoopMonitor monitor = monitorHotOwner();
    peak.traffic.reset();
    assertThat(peak.measureUtilization(Role.BROKER, ofSeconds(1)).values())
        .allSatisfy(share -> assertThat(share).isBetween(0.3, 0.9));

    assertThat(monitor.isSaturated()).isFalse();
    assertThat(WriteStatistics.of(peak.producers).backpressureCount()).isZero();
    Traffic appends = peak.traffic.getTraffic(Role.CLIENT, Role.BROKER);
    assertThat(appends.byteCount() * PeakCluster.BYTE_SCALE).isBetween(290_000_000L, 350_000_000L);
  }

  @Test
  void saturatesTheHotOwnerAtThreeTimesThePeak() {
    LoopMonitor monitor = monitorHotOwner();
    peak.setRateFactor(3);

    peak.cluster.waitUntil("saturation", ofSeconds(2), monitor::isSaturated);
  }

  private LoopMonitor monitorHotOwner() {
    ServerHost owner = peak.cluster.getOwner(peak.streams.getFirst());
    return new LoopMonitor(owner.createNodeConfig(), owner.getEventLoop());
  }
}
