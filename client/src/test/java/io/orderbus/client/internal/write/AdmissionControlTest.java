package io.orderbus.client.internal.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionControlTest {
  private static final long TICK_MILLIS = 10;
  private static final long BYTES_PER_MILLI = 1000;

  private final AdmissionControl admission =
      new AdmissionControl(TimeUnit.MILLISECONDS.toNanos(1500), 0);
  private long nowMillis;
  private long bytesPerMilli = BYTES_PER_MILLI;
  private long appendedBytes;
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
  void limitsBacklogWhenBrokerDropsBatchOfSurge() {
    runSteadyLoad();
    bytesPerMilli *= 2;
    runTicks(200, BYTES_PER_MILLI);

    admission.handleDrop();
    runTick(BYTES_PER_MILLI * TICK_MILLIS);

    assertThat(admission.getLimitBytes()).isLessThan(400 * BYTES_PER_MILLI);
  }

  /** The latency reaches 400 ms. */
  @Test
  void refusesNothingDuringASlowdownOfOneSecond() {
    runSteadyLoad();

    assertThat(runTicks(1000, BYTES_PER_MILLI * 6 / 10)).isFalse();
    assertThat(runTicks(1000, BYTES_PER_MILLI * 14 / 10)).isFalse();
  }

  @Test
  void refusesNothingOfNewProducerWithConstantHighLatency() {
    assertThat(runTicks(190, 0)).isFalse();
    assertThat(runTicks(2000, BYTES_PER_MILLI)).isFalse();
  }

  @Test
  void limitsSurgeDuringStall() {
    runSteadyLoad();
    bytesPerMilli *= 10;

    assertThat(runTicks(150, 0)).isTrue();
  }

  @Test
  void startsNoOverloadLimitBelowTheShare() {
    admission.setShare(2 * BYTES_PER_MILLI * 1000);

    assertThat(isLimitReachedDuringSlowdown(1000)).isFalse();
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

  /** After the overload, the stream has four times the capacity that the producer needs. */
  @ParameterizedTest
  @CsvSource({"200, 1200", "300, 1200", "350, 1200", "200, 500", "300, 700"})
  void endsOverloadLimitDespiteRepeatedStalls(long stallMillis, long periodMillis) {
    Deque<Long> appendTimes = new ArrayDeque<>();
    runQueue(appendTimes, 5000, /* writesPerMilli= */ 4);
    assertThat(runQueue(appendTimes, 3000, 0.6)).as("refusals in the overload").isPositive();

    int refusalCount = 0;
    while (nowMillis < 30_000) {
      refusalCount = nowMillis < 12_000 ? 0 : refusalCount;
      refusalCount += runQueue(appendTimes, periodMillis - stallMillis, 4);
      refusalCount += runQueue(appendTimes, stallMillis, 0);
    }

    assertThat(refusalCount).isZero();
  }

  /**
   * Offers one write in each millisecond, and commits up to {@code writesPerMilli} that are 5 ms
   * old. Returns the number of refusals.
   */
  private int runQueue(Deque<Long> appendTimes, long durationMillis, double writesPerMilli) {
    long writeBytes = 10_000;
    int refusalCount = 0;
    double credit = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      if (appendTimes.size() * writeBytes < admission.getLimitBytes()) {
        appendTimes.add(nowMillis);
      } else {
        refusalCount++;
      }
      credit = Math.min(4, credit + writesPerMilli);
      for (;
          credit >= 1 && !appendTimes.isEmpty() && nowMillis - appendTimes.element() >= 5;
          credit--) {
        appendTimes.remove();
        ackedBytes += writeBytes;
      }
      if (nowMillis % TICK_MILLIS == 0) {
        admission.update(
            TimeUnit.MILLISECONDS.toNanos(nowMillis),
            appendTimes.size() * writeBytes,
            TimeUnit.MILLISECONDS.toNanos(
                appendTimes.isEmpty() ? 0 : nowMillis - appendTimes.element()),
            ackedBytes);
      }
    }
    return refusalCount;
  }

  private void runSteadyLoad() {
    runTicks(2000, BYTES_PER_MILLI);
  }

  /** Returns whether the backlog has reached the limit at any tick. */
  private boolean runTicks(long durationMillis, long ackedBytesPerMilli) {
    boolean isLimitReached = false;
    for (long millis = 0; millis < durationMillis; millis += TICK_MILLIS) {
      isLimitReached |= runTick(ackedBytesPerMilli * TICK_MILLIS);
    }
    return isLimitReached;
  }

  /** Acknowledges the whole backlog, and appends nothing more. */
  private void runIdleTicks(long durationMillis) {
    ackedBytes = appendedBytes;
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
    appendedBytes += bytesPerMilli * TICK_MILLIS;
    long backlogBytes = appendedBytes - ackedBytes;
    admission.update(
        TimeUnit.MILLISECONDS.toNanos(nowMillis),
        backlogBytes,
        TimeUnit.MILLISECONDS.toNanos(backlogBytes / bytesPerMilli),
        ackedBytes);
    return backlogBytes >= admission.getLimitBytes();
  }
}
