package io.orderbus.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;

final class RetrySchedulerTest {
  private final Simulator simulator = new Simulator(/* seed= */ 1);
  private final RetryScheduler retries =
      new RetryScheduler(new SimulatedEventLoop(simulator, Assertions::fail));

  @Test
  void runsEachPendingRetryOnceWhenDelaysAreSkipped() {
    List<String> names = new ArrayList<>();
    retries.scheduleRetry(/* retryCount= */ 10, () -> names.add("pending"));
    retries.scheduleRetry(/* retryCount= */ 10, () -> names.add("cancelled")).cancel();

    retries.skipDelays();
    simulator.runFor(Duration.ofMillis(1));
    assertThat(names).containsExactly("pending");

    retries.skipDelays();
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(names).containsExactly("pending");
  }
}
