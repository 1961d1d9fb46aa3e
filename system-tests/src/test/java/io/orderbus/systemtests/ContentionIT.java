package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.runWorkload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** Many producers share one stream. */
@Execution(CONCURRENT)
class ContentionIT {
  @Test
  void commitsEveryOrderOfTwelveProducersWithoutAChangeOfOwner() throws IOException {
    WorkloadResult run = runWorkload("contention");

    assertThat(run.getOrderCount("rejected")).isZero();
    assertThat(run.getOwnerChangeCount()).isZero();
  }
}
