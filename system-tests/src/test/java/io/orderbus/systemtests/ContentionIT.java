package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.runWorkloadWithDefaultJvms;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Many producers share one stream. */
@Isolated("Whether this rate meets backpressure must not depend on the load of other tests")
@Tag("timed")
class ContentionIT {
  @Test
  void commitsEveryOrderOfTwelveProducersWithoutAChangeOfOwner() throws IOException {
    WorkloadResult run = runWorkloadWithDefaultJvms("contention");

    assertThat(run.getOrderCount("rejected")).isZero();
    assertThat(run.getOwnerChangeCount()).isZero();
  }
}
