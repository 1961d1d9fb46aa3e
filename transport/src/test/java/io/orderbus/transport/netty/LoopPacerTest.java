package io.orderbus.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

final class LoopPacerTest {
  private static final LoopPacer.Budget BUDGET = LoopPacer.Budget.DEDICATED;
  private static final int ITERATION_COUNT = 10_000;

  private final LoopPacer pacer = new LoopPacer(BUDGET, 0);
  private long nowNanos;

  @Test
  void neverPausesLoopBelowItsShare() {
    assertThat(runIterations(40_000, 160_000, 0)).isZero();
  }

  @Test
  void doesNotDelayShortBurstOfIdleLoop() {
    for (int count = 0; count < 10; count++) {
      assertThat(runIteration(40_000, 0, 0)).isZero();
    }
  }

  @Test
  void holdsBusyLoopToItsShare() {
    runIterations(40_000, 0, 0);

    assertThat(40_000.0 * ITERATION_COUNT / nowNanos).isCloseTo(BUDGET.baseShare(), within(0.01));
  }

  @Test
  void boundsPeriodOfLongIterations() {
    runIterations(300_000, 0, 0);

    assertThat(runIteration(300_000, 0, 0)).isEqualTo(BUDGET.maxPeriodNanos() - 300_000);
  }

  @Test
  void neverPausesSaturatedLoop() {
    assertThat(runIterations(BUDGET.maxPeriodNanos(), 0, 0)).isZero();
  }

  @Test
  void endsPausesWithOverload() {
    runIterations(10_000_000, 0, 0);

    assertThat(runIteration(40_000, 1_000_000, 0)).isZero();
  }

  @Test
  void givesWholeCoreOnlyWhileInputIsHigh() {
    runIterations(100_000, 0, 10_000);
    assertThat(pacer.hasFullShare()).isTrue();
    assertThat(runIterations(100_000, 0, 10_000)).isZero();

    runIterations(100_000, 0, 100);
    assertThat(pacer.hasFullShare()).isFalse();
  }

  /** Returns the sum of the pauses. */
  private long runIterations(long workNanos, long idleNanos, int inputBytes) {
    long totalPauseNanos = 0;
    for (int count = 0; count < ITERATION_COUNT; count++) {
      totalPauseNanos += runIteration(workNanos, idleNanos, inputBytes);
    }
    return totalPauseNanos;
  }

  private long runIteration(long workNanos, long idleNanos, int inputBytes) {
    long startNanos = nowNanos + idleNanos;
    pacer.recordInput(inputBytes);
    long pauseNanos = pacer.finishIteration(startNanos, startNanos + workNanos);
    nowNanos = startNanos + workNanos + pauseNanos;
    return pauseNanos;
  }
}
