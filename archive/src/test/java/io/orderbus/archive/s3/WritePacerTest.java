package io.orderbus.archive.s3;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One thread writes as fast as it may, and each write takes 1 ms. */
class WritePacerTest {
  private final WritePacer pacer = new WritePacer();
  private long nowNanos = -SECONDS.toNanos(20);
  private int acceptedCount;
  private int refusedCount;

  @Test
  void usesMostOfTheServersLimitWithFewRefusals() {
    writeFor(/* seconds= */ 12, /* maxRate= */ 200);

    writeFor(/* seconds= */ 60, /* maxRate= */ 200);

    assertThat(acceptedCount).isGreaterThan(60 * 160);
    assertThat(refusedCount).isLessThan(acceptedCount / 4);
  }

  /** A server can refuse a share of the writes at any rate, and then a lower one does not help. */
  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.05, 0.1, 0.2})
  void keepsItsRateDespiteSporadicRefusals(double refusedShare) {
    Random random = new Random(1);
    int writeCount = 0;

    // Without pacing, the thread sends 100 writes a second.
    for (long endNanos = nowNanos + SECONDS.toNanos(120); nowNanos < endNanos; writeCount++) {
      nowNanos += Math.max(pacer.reserveWrite(nowNanos), MILLISECONDS.toNanos(10));
      if (random.nextDouble() < refusedShare) {
        pacer.recordSlowDown(nowNanos);
      }
    }

    assertThat(writeCount / 120).isGreaterThan(70);
  }

  @Test
  void keepsWritingWhileAllWritesAreRefused() {
    writeFor(/* seconds= */ 30, /* maxRate= */ 0);

    writeFor(/* seconds= */ 10, /* maxRate= */ 0);

    assertThat(refusedCount).isBetween(100, 200);
  }

  @Test
  void stopsPacingAfterTheRefusalsHaveEnded() {
    writeFor(/* seconds= */ 30, /* maxRate= */ 0);
    writeFor(/* seconds= */ 16, /* maxRate= */ 10_000);

    writeFor(/* seconds= */ 1, /* maxRate= */ 10_000);

    assertThat(acceptedCount).isEqualTo(1000);
  }

  /** The server's token bucket holds the writes of one second. */
  private void writeFor(int seconds, double maxRate) {
    acceptedCount = 0;
    refusedCount = 0;
    double tokenCount = maxRate;
    for (long endNanos = nowNanos + SECONDS.toNanos(seconds); nowNanos < endNanos; ) {
      long elapsedNanos = pacer.reserveWrite(nowNanos) + MILLISECONDS.toNanos(1);
      nowNanos += elapsedNanos;
      tokenCount = Math.min(maxRate, tokenCount + maxRate * elapsedNanos / SECONDS.toNanos(1));
      if (tokenCount >= 1) {
        tokenCount--;
        acceptedCount++;
      } else {
        refusedCount++;
        pacer.recordSlowDown(nowNanos);
      }
    }
  }
}
