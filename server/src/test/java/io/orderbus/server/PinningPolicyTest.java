package io.orderbus.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PinningPolicyTest {
  private PinningPolicy.Sample sample = new PinningPolicy.Sample(0, 0, 0);
  private final PinningPolicy policy = new PinningPolicy(sample);

  @Test
  void pinsOnlyUnderLoad() {
    assertThat(runInterval(5, 0)).isFalse();
    assertThat(runInterval(50, 8)).isTrue();
    assertThat(runInterval(50, 8)).isTrue();
    assertThat(runInterval(5, 0)).isFalse();
  }

  @Test
  void triesContendedCoreAtDoublingIntervals() {
    assertThat(IntStream.range(0, 200).filter(_ -> runInterval(50, 50)))
        .containsExactly(0, 11, 32, 73, 154);
  }

  @Test
  void forgetsContentionAfterUncontendedPeriod() {
    for (int count = 0; count < 5; count++) {
      assertThat(IntStream.range(0, 100).filter(_ -> !runInterval(50, 0)).count()).isLessThan(10);
      assertThat(IntStream.range(0, 10).filter(_ -> !runInterval(50, 50))).containsExactly(9);
    }
  }

  @Test
  void keepsUncontendedCoreThroughShortContention() {
    runInterval(50, 0);
    for (int count = 0; count < 5; count++) {
      assertThat(runInterval(50, 0)).isTrue();
      assertThat(IntStream.range(0, 9).filter(_ -> !runInterval(50, 50))).isEmpty();
    }
  }

  private boolean runInterval(long cpuMillis, long waitMillis) {
    sample =
        new PinningPolicy.Sample(
            sample.timeNanos() + 100_000_000,
            sample.cpuNanos() + cpuMillis * 1_000_000,
            sample.waitNanos() + waitMillis * 1_000_000);
    return policy.shouldPin(sample);
  }
}
