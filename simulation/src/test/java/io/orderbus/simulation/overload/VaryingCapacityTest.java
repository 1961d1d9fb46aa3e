package io.orderbus.simulation.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.metadata.Role;
import io.orderbus.simulation.cluster.ServerHost;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** An overload in which each broker's speed changes, as it does on shared cores or in new code. */
final class VaryingCapacityTest {
  private static final long SEED = 1;
  private static final int STEP_COUNT = 16;

  private final PeakCluster peak = new PeakCluster(SEED);
  private final Random random = new Random(SEED);

  @Test
  void commitsEveryAcceptedWriteAtFourTimesThePeak() {
    peak.setRateFactor(1);
    peak.runFor(ofSeconds(1));

    for (int step = 1; step <= STEP_COUNT; step++) {
      peak.setRateFactor(Math.min(4, 1 + 0.75 * step));
      if (step > 2) {
        peak.cluster.getServers(Role.BROKER).forEach(this::changeSpeed);
      }
      peak.runFor(ofMillis(250));
    }

    WriteStatistics writes = WriteStatistics.of(peak.producers);
    assertThat(writes.backpressureCount()).isPositive();
    assertThat(writes.rejectedCount() + writes.unknownCount()).as("%s", writes).isZero();
  }

  private void changeSpeed(ServerHost broker) {
    broker.setCpuCost(PeakCluster.createCpuCost(/* slowdownFactor= */ 1 + random.nextInt(3)));
  }
}
