package io.orderbus.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class BackoffTest {
  private final Backoff backoff = new Backoff(10, 50);

  @Test
  void doublesUpToMaximumUntilReset() {
    assertThat(LongStream.generate(backoff::increaseDelay).limit(5))
        .containsExactly(10L, 20L, 40L, 50L, 50L);
    backoff.reset();
    assertThat(backoff.getDelayNanos()).isZero();
    assertThat(backoff.increaseDelay()).isEqualTo(10);
    assertThat(backoff.computeDelayNanos(Integer.MAX_VALUE)).isEqualTo(50);
  }

  @Test
  void countsFailuresDuringHoldDownAsOne() {
    assertThat(backoff.isHeldDown(-100)).isFalse();
    assertThat(backoff.startHoldDown(-100)).isTrue();
    assertThat(backoff.startHoldDown(-95)).isFalse();
    assertThat(backoff.isHeldDown(-86)).isTrue();
    assertThat(backoff.isHeldDown(-85)).isFalse();
  }

  @Test
  void doublesHoldDownOnlyForRecurringFailure() {
    backoff.startHoldDown(0);
    backoff.startHoldDown(109);
    assertThat(backoff.getDelayNanos()).isEqualTo(20);
    backoff.startHoldDown(229);
    assertThat(backoff.getDelayNanos()).isEqualTo(10);
  }
}
