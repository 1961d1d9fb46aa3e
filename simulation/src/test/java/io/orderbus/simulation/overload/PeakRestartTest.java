package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulated form of workloads/peak-power-loss.yaml. */
final class PeakRestartTest {
  /** Profiling code is about this much slower than optimized code. */
  private static final int COLD_SLOWDOWN_FACTOR = 3;

  /** In its first second, a server interprets most of its code. */
  private static final int INTERPRETER_SLOWDOWN_FACTOR = 8;

  private final PeakCluster peak = new PeakCluster(/* seed= */ 1);

  @Test
  void returnsEachStreamToItsOwnerOnceAndCommitsAcceptedWritesWhileServersAreCold() {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(1));
    List<StreamMetadata> before = listStreams();
    peak.cluster.getServers().forEach(ServerHost::powerOff);
    // At the takeovers, each producer has queued writes for 1.3 s since its last timeout.
    long startNanos = peak.runFor(ofMillis(4200));

    setSlowdown(INTERPRETER_SLOWDOWN_FACTOR);
    peak.cluster.getServers(Role.CONTROLLER).forEach(ServerHost::start);
    peak.runFor(ofMillis(500));
    peak.cluster.getServers(Role.STORAGE).forEach(ServerHost::start);
    for (ServerHost broker : peak.cluster.getServers(Role.BROKER)) {
      broker.start();
      peak.runFor(ofMillis(100));
    }
    peak.runFor(ofSeconds(1));
    setSlowdown(COLD_SLOWDOWN_FACTOR);
    long servingNanos = peak.runFor(ofSeconds(1));
    long compiledNanos = peak.runFor(ofSeconds(2));
    setSlowdown(1);
    long recoveredNanos = peak.runFor(ofSeconds(3));
    long endNanos = peak.runFor(ofMillis(500));

    assertThat(listStreams())
        .zipSatisfy(
            before,
            (stream, previous) -> {
              assertThat(stream.ownerId()).isEqualTo(previous.ownerId());
              assertThat(stream.epoch()).isEqualTo(previous.epoch() + 1);
            });
    peak.cluster.verifyHistories();
    WriteStatistics cold = WriteStatistics.of(peak.producers, servingNanos, compiledNanos);
    assertThat(cold.backpressureCount()).as("%s", cold).isBetween(1L, cold.committedCount());
    assertThat(
            WriteStatistics.of(peak.producers, startNanos - ofSeconds(3).toNanos(), endNanos)
                .unknownCount())
        .isZero();
    WriteStatistics warm = WriteStatistics.of(peak.producers, recoveredNanos, endNanos);
    assertThat(warm.backpressureCount() + warm.rejectedCount()).as("%s", warm).isZero();
  }

  private void setSlowdown(int factor) {
    peak.cluster.getServers().forEach(host -> host.setCpuCost(PeakCluster.createCpuCost(factor)));
  }

  private List<StreamMetadata> listStreams() {
    return peak.streams.stream().map(peak.cluster::getMetadata).toList();
  }
}
