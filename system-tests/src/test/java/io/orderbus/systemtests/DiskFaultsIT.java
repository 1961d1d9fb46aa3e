package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.runWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks are slow, lose unsynced writes, or return empty or old, under load. */
@Execution(CONCURRENT)
@Tag("timed")
class DiskFaultsIT {
  @Test
  void keepsEveryAcknowledgedWriteWhenAllServersLosePower() throws IOException {
    WorkloadResult run = runWorkload("power-loss");

    run.assertEveryServerRestarted();
    assertThat(run.getOrderCount("unknown")).as("orders in flight").isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "old"})
  void failsOverThroughATargetThatReturnedWithAnotherDisk(String disk) throws IOException {
    WorkloadResult run = runWorkload("target-" + disk + "-disk");

    assertThat(run.getStartCount("storage-a1")).isEqualTo(2);
    assertThat(run.getOwner(0, 18)).isNotEqualTo(run.getOwner(0, 12));
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "old"})
  void assignsOwnersThroughAControllerThatReturnedWithAnotherDisk(String disk) throws IOException {
    WorkloadResult run = runWorkload("controller-" + disk + "-disk");

    assertThat(run.getStartCount("controller-a")).isEqualTo(2);
    for (int stream = 0; stream < 3; stream++) {
      assertThat(run.getOwner(stream, 26)).isEqualTo("broker-a1");
    }
  }

  @Test
  void commitsWithoutASlowDiskAndKeepsOwnersWhenAllAreSlow() throws IOException {
    WorkloadResult run = runWorkload("slow-disk");

    assertThat(run.readLog(run.getOwner(0, 1)))
        .contains("Target " + run.getFaultTarget(0) + " is unhealthy");
    assertThat(run.getWindow(1).at("/ack_latency_us/p50").asLong())
        .as("ack latency, which includes one delayed sync")
        .isGreaterThan(100_000);
    assertThat(run.getOwnerChangeCount()).isZero();
  }
}
