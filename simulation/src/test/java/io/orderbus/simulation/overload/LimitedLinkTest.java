package io.orderbus.simulation.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.Host;
import io.orderbus.simulation.cluster.ServerHost;
import io.orderbus.simulation.cluster.SimulatedCluster;
import io.orderbus.transport.Cancellable;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The peak on machines that each run a broker and a target, and whose uplinks have little slack.
 */
final class LimitedLinkTest {
  /** In real bytes. It is 1.2 times what the busiest machine sends without a fault. */
  private static final long UPLINK_BYTES_PER_SECOND = 400_000_000;

  @Test
  @ExpectedToFail(
      value = "After a roll, the owner keeps sending copies to a follower with a gap",
      withExceptions = AssertionError.class)
  void carriesThePeakAgainSoonAfterAHeal() {
    LongStream.rangeClosed(1, 40).forEach(LimitedLinkTest::verifyHeal);
  }

  private static void verifyHeal(long seed) {
    var peak = new PeakCluster(seed);
    SimulatedCluster cluster = peak.cluster;
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(6));
    for (ServerHost broker : cluster.getServers(Role.BROKER)) {
      limitUplink(cluster, broker, UPLINK_BYTES_PER_SECOND);
    }
    peak.runFor(ofSeconds(3));
    String zone = cluster.getOwner(peak.streams.getFirst()).getZone();
    Cancellable cut = cluster.getNetworkFaults().isolateZone(zone);
    peak.runFor(ofSeconds(6));

    cut.cancel();
    long recoveryNanos = peak.runFor(ofSeconds(10));
    long endNanos = peak.runFor(ofSeconds(4));
    peak.runFor(ofSeconds(1));

    verifyAllCommitted(WriteStatistics.of(peak.producers, recoveryNanos, endNanos));
  }

  private static Cancellable limitUplink(
      SimulatedCluster cluster, ServerHost broker, long bytesPerSecond) {
    return cluster
        .getNetworkFaults()
        .limitUplink(host -> isOnMachineOf(broker, host), bytesPerSecond / PeakCluster.BYTE_SCALE);
  }

  private static void verifyAllCommitted(WriteStatistics writes) {
    assertThat(writes.committedCount()).isPositive();
    assertThat(writes.backpressureCount() + writes.rejectedCount() + writes.unknownCount())
        .as("%s", writes)
        .isZero();
  }

  /** The names of a machine's servers end alike, as {@code broker-a1} and {@code target-a1}. */
  private static boolean isOnMachineOf(ServerHost broker, Host host) {
    return host.equals(broker)
        || host.getName().equals(broker.getName().replace("broker", "target"));
  }
}
