package io.orderbus.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private static final long TICK_MILLIS = 10;
  private static final long BYTES_PER_MILLI = 1000;

  private final AdmissionControl admission =
      new AdmissionControl(TimeUnit.MILLISECONDS.toNanos(1500), 0);
  private long nowMillis;
  private long ackedBytes;

  @Test
  void refusesNothingWhileAcknowledgementsSlowDownBriefly() {
    assertThat(isLimitReachedDuringSlowdown(200)).isFalse();
  }

  @Test
  void reachesLimitWhenAcknowledgementsStaySlow() {
    assertThat(isLimitReachedDuringSlowdown(700)).isTrue();
  }

  /** The sequence of a real run on shared cores, in which no write waited for more than 280 ms. */
  @Test
  void refusesNothingWhenASmallAcknowledgementEndsAShortPause() {
    while (nowMillis < 2000) {
      runTick(BYTES_PER_MILLI * TICK_MILLIS);
    }

    assertThat(isLimitReachedAfterPause(120, 40_000)).isFalse();
    assertThat(isLimitReachedAfterPause(180, 7_000)).isFalse();
    assertThat(isLimitReachedAfterPause(40, 90_000)).isFalse();
  }

  @Test
  void refusesNothingWhenBrokerDropsBacklogOfStall() {
    while (nowMillis < 2000) {
      runTick(BYTES_PER_MILLI * TICK_MILLIS);
    }
    isLimitReachedAfterPause(400, 1000);

    admission.handleDrop();

    assertThat(runTick(1000)).isFalse();
  }

  @Test
  void limitsBacklogWhenBrokerDropsBatchWithoutStall() {
    isLimitReachedDuringSlowdown(100);

    admission.handleDrop();

    assertThat(admission.getLimitBytes()).isLessThan(400 * BYTES_PER_MILLI);
  }

  /** The latency rises to 250 ms, and stays there. */
  @Test
  void refusesNothingAfterDropWhileRateAndLatencyAreSteady() {
    isLimitReachedDuringSlowdown(100);
    admission.handleDrop();

    boolean isLimitReached = false;
    while (nowMillis < 4000) {
      boolean isLatencyRising = nowMillis < 2420;
      isLimitReached |= runTick(BYTES_PER_MILLI * TICK_MILLIS / (isLatencyRising ? 2 : 1));
    }

    assertThat(isLimitReached).isFalse();
  }

  @Test
  void endsOverloadLimitWhileIdle() {
    assertThat(isLimitReachedDuringSlowdown(1000)).isTrue();

    runIdleTicks(200);

    assertThat(admission.getLimitBytes()).isEqualTo(AdmissionControl.NO_LIMIT);
  }

  @Test
  void endsLimitOfMissedDeadlineWhileIdle() {
    admission.handleExpiry(1 << 20);
    assertThat(admission.getLimitBytes()).isLessThan(1 << 20);

    runIdleTicks(200);

    assertThat(admission.getLimitBytes()).isEqualTo(AdmissionControl.NO_LIMIT);
  }

  /** Acknowledges the whole backlog, and appends nothing more. */
  private void runIdleTicks(long durationMillis) {
    ackedBytes = nowMillis * BYTES_PER_MILLI;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += TICK_MILLIS;
      admission.update(TimeUnit.MILLISECONDS.toNanos(nowMillis), 0, 0, ackedBytes);
    }
  }

  private boolean isLimitReachedAfterPause(long pauseMillis, long newlyAckedBytes) {
    for (long millis = TICK_MILLIS; millis < pauseMillis; millis += TICK_MILLIS) {
      runTick(0);
    }
    return runTick(newlyAckedBytes);
  }

  /** Appends at a constant rate, of which only a tenth is acknowledged after the first 2 s. */
  private boolean isLimitReachedDuringSlowdown(long durationMillis) {
    while (nowMillis < 2000) {
      runTick(BYTES_PER_MILLI * TICK_MILLIS);
    }
    boolean isLimitReached = false;
    while (nowMillis < 2000 + durationMillis) {
      isLimitReached |= runTick(BYTES_PER_MILLI * TICK_MILLIS / 10);
    }
    return isLimitReached;
  }

  /** Returns whether the backlog has reached the limit. */
  private boolean runTick(long newlyAckedBytes) {
    nowMillis += TICK_MILLIS;
    ackedBytes += newlyAckedBytes;
    long backlogBytes = nowMillis * BYTES_PER_MILLI - ackedBytes;
    admission.update(
        TimeUnit.MILLISECONDS.toNanos(nowMillis),
        backlogBytes,
        TimeUnit.MILLISECONDS.toNanos(backlogBytes / BYTES_PER_MILLI),
        ackedBytes);
    return backlogBytes >= admission.getLimitBytes();
  }
}
