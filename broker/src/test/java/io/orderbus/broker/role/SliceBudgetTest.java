package io.orderbus.broker.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SliceBudgetTest {
  private final Simulator simulator = new Simulator(1);
  private final SliceBudget budget =
      new SliceBudget(new SimulatedEventLoop(simulator, _ -> {}), /* minCount= */ 10);

  @ParameterizedTest
  @CsvSource({"0, 0, 10", "6, 0, 30", "1000, 0, 80", "1000, 400, 20", "1000, 5000, 10"})
  void growsWithTheWaitOfABacklog(int waitMillis, int itemMicros, int expectedCount) {
    assertThat(runSlice(Duration.ZERO)).isEqualTo(10);
    simulator.runFor(Duration.ofMillis(waitMillis));

    assertThat(runSlice(Duration.ofNanos(1000L * itemMicros))).isEqualTo(expectedCount);
  }

  @Test
  void savesNothingWithoutABacklog() {
    budget.tryTakeItem();
    budget.endSlice();
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(runSlice(Duration.ZERO)).isEqualTo(10);
  }

  private int runSlice(Duration itemDuration) {
    int count = 0;
    for (; budget.tryTakeItem(); count++) {
      simulator.runFor(itemDuration);
    }
    budget.endSlice();
    return count;
  }
}
