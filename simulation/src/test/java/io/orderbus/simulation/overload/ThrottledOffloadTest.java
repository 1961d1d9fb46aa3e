package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.RejectReason;
import io.orderbus.simulation.cluster.ClusterConfig;
import io.orderbus.simulation.history.Write;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The uplink of one zone carries its owner's commits, but delays that owner's offload. */
final class ThrottledOffloadTest {
  private static final long UPLINK_BYTES_PER_SECOND = 150_000;
  private static final long SMALL_SPILL_BYTES = 72 << 10;

  @Test
  void refusesNothingWithSmallSpillAndUnlimitedUplink() {
    assertThat(
            countLateRefusals(/* seed= */ 1, SMALL_SPILL_BYTES, 1L << 30, /* intervalMillis= */ 60))
        .isZero();
  }

  @Test
  void refusesNothingWithSpillForTheWholeRun() {
    assertThat(
            countLateRefusals(
                /* seed= */ 1, 4 << 20, UPLINK_BYTES_PER_SECOND, /* intervalMillis= */ 60))
        .isZero();
  }

  @Test
  @ExpectedToFail(
      value = "An owner whose offload is only slow keeps its stream while the targets fill up",
      withExceptions = AssertionError.class)
  void refusesNothingWithSmallSpill() {
    // When the targets are full depends on the trace, and each seed and interval has its own.
    for (long seed = 1; seed <= 5; seed++) {
      for (int intervalMillis : List.of(60, 50, 40, 30)) {
        assertThat(
                countLateRefusals(seed, SMALL_SPILL_BYTES, UPLINK_BYTES_PER_SECOND, intervalMillis))
            .isZero();
      }
    }
  }

  /** Counts the other zones' {@code NO_SPACE} results from 5 s after the start of the limit. */
  private static long countLateRefusals(
      long seed, long spillLimitBytes, long uplinkBytesPerSecond, int intervalMillis) {
    var load =
        new OverloadCluster(
            seed, ClusterConfig.DEFAULT.withStorage(64 << 10, spillLimitBytes), 3, 3);
    load.producers.forEach(producer -> producer.startLoad(ofMillis(intervalMillis), 1, 100));
    load.runForSeconds(12);
    String zone = load.cluster.findLeader().orElseThrow().getZone();

    load.cluster
        .getNetworkFaults()
        .limitUplink(host -> host.getZone().equals(zone), uplinkBytesPerSecond);
    long startNanos = load.runForSeconds(5);
    load.runForSeconds(7);

    return load.producers.stream()
        .filter(producer -> !producer.getHost().getZone().equals(zone))
        .flatMap(producer -> producer.getWrites().stream())
        .filter(write -> write.getAppendNanos() >= startNanos)
        .filter(Write::isRejected)
        .filter(write -> write.getRejectReason() == RejectReason.NO_SPACE)
        .count();
  }
}
