package io.orderbus.systemtests;

import static io.orderbus.systemtests.WorkloadResult.runWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Many producers share one stream. */
@Isolated("Beside other clusters this rate can be an overload, which rightly gives backpressure")
class ContentionIT {
  @Test
  void commitsEveryOrderOfTwelveProducersWithoutAChangeOfOwner() throws IOException {
    WorkloadResult run = runWorkload("contention");

    assertThat(run.getOrderCount("rejected")).isZero();
    assertThat(run.getOwnerChangeCount()).isZero();
  }
}
