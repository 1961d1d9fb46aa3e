package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.runWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/**
 * Processes are killed, paused or stopped under load. Each workload file holds the faults and the
 * limits, and the assertions here show that the faults had their effect.
 */
@Execution(CONCURRENT)
@Tag("timed")
class ProcessFaultsIT {
  @Test
  void replacesAKilledOwnerTwice() throws IOException {
    WorkloadResult run = runWorkload("owner-kill");

    assertThat(run.getOwner(0, 6)).isNotEqualTo(run.getFaultTarget(0));
    assertThat(run.getOwner(0, 16)).isNotEqualTo(run.getFaultTarget(1));
  }

  @Test
  void commitsThroughARestartedTarget() throws IOException {
    WorkloadResult run = runWorkload("target-restart");

    assertThat(run.getStartCount("storage-a1")).isEqualTo(2);
    assertThat(run.readLog(run.getOwner(0, 18))).contains("continues in segment");
    assertThat(run.getOwnerChangeCount()).isZero();
  }

  @Test
  void assignsOwnersAfterTheControllerLeaderIsKilled() throws IOException {
    WorkloadResult run = runWorkload("controller-leader-kill");

    assertThat(run.getFaultTarget(0)).startsWith("controller-");
    assertThat(run.getOwners(0, 0, 3)).containsExactly(run.getFaultTarget(1));
    assertThat(run.getOwner(0, 8)).isNotEqualTo(run.getFaultTarget(1));
  }

  @Test
  void resumesAfterEveryProcessIsKilled() throws IOException {
    WorkloadResult run = runWorkload("all-processes-kill");

    run.assertEveryServerRestarted();
    assertThat(run.getOrderCount("skipped")).as("orders of dead producers").isPositive();
  }

  @Test
  void fencesAPausedOwnerThatResumesAfterItsReplacement() throws IOException {
    WorkloadResult run = runWorkload("owner-pause");

    assertThat(run.getOwners(0, 6, 14)).hasSize(1).doesNotContain(run.getFaultTarget(0));
    assertThat(run.getStartCount(run.getFaultTarget(0))).isOne();
  }

  @Test
  void transfersRecordsOfTheMaximumSizeThroughAFailover() throws IOException {
    WorkloadResult run = runWorkload("large-records");

    assertThat(run.getOwner(0, 6)).isNotEqualTo(run.getFaultTarget(0));
  }

  @Test
  void rejectsNothingDuringARollingRestart() throws IOException {
    WorkloadResult run = runWorkload("rolling-restart");

    run.assertEveryServerRestarted();
    assertThat(run.getOrderCount("rejected")).isZero();
    assertThat(run.getOrderCount("unknown")).isZero();
  }
}
