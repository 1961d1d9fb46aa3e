package io.orderbus.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.simulation.cluster.ServerHost;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Twelve producers share a stream whose servers are often descheduled. No disk is saturated. */
final class SharedCoresTest {
  private static final int STEP_MILLIS = 10;
  private static final double MEAN_PAUSE_MILLIS = 120;
  private static final double MEAN_RUN_MILLIS = 300;

  private final OverloadCluster load = new OverloadCluster(OverloadCluster.CONFIG, 1, 12);

  @Test
  void refusesNothingAndKeepsTheOwner() {
    List<Integer> epochs = load.getOwnerEpochs();
    load.setTotalRate(6_000_000);
    load.runForSeconds(1);
    Random random = new Random(1);
    for (int step = 0; step < 1000; step++) {
      for (ServerHost server : load.cluster.getServers()) {
        if (random.nextDouble(server.isPaused() ? MEAN_PAUSE_MILLIS : MEAN_RUN_MILLIS)
            < STEP_MILLIS) {
          server.setPaused(!server.isPaused());
        }
      }
      load.cluster.runFor(Duration.ofMillis(STEP_MILLIS));
    }

    var statistics = WriteStatistics.of(load.producers);
    assertThat(statistics.committedCount()).isGreaterThan(30_000);
    assertThat(statistics.backpressureCount()).isZero();
    assertThat(statistics.unknownCount() + statistics.rejectedCount()).isZero();
    assertThat(load.getOwnerEpochs()).isEqualTo(epochs);
  }
}
