package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.runWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** Streams outgrow a WAL of the minimum size. */
@Execution(CONCURRENT)
@Tag("timed")
class OffloadIT {
  private static final long WAL_BYTES = 64 << 20;
  private static final int ORDER_BYTES = 3000;

  @Test
  void readsFromOffsetZeroAfterTheWalWasTrimmed() throws IOException {
    WorkloadResult run = runWorkload("read-after-trim");

    assertThat(run.getOrderCount("committed") * ORDER_BYTES).isGreaterThan(3 * WAL_BYTES);
    for (String target : TargetDiskUsage.TARGET_NAMES) {
      assertThat(run.diskUsage().getPeakWalBytes(target)).isLessThanOrEqualTo(WAL_BYTES);
      assertThat(run.diskUsage().getFinalSpillBytes(target)).isLessThan(WAL_BYTES);
    }
  }

  @Test
  void spillsThroughAnObjectStoreOutageAndDrainsAfterIt() throws IOException {
    WorkloadResult run = runWorkload("object-store-outage");

    for (String target : TargetDiskUsage.TARGET_NAMES) {
      assertThat(run.diskUsage().getPeakWalBytes(target)).isLessThanOrEqualTo(WAL_BYTES);
      assertThat(run.diskUsage().getPeakSpillBytes(target)).isGreaterThan(3 * WAL_BYTES);
      assertThat(run.diskUsage().getFinalSpillBytes(target)).isLessThan(WAL_BYTES);
    }
    assertThat(run.getOwner(0, 18)).isNotEqualTo(run.getOwner(0, 12));
    assertThat(run.getStartCount("storage-b1")).isEqualTo(2);
    assertThat(run.getWindow(1).at("/output_latency_us/samples").asLong())
        .as("outputs of matchers that caught up before the outage ended")
        .isPositive();
  }
}
