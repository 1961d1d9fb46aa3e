package io.orderbus.broker.role;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage.FairShare;
import org.junit.jupiter.api.Test;

class FairShareMeterTest {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);

  private final FairShareMeter meter = new FairShareMeter();
  private long nowNanos;

  @Test
  void dividesWhatSmallProducersLeaveAmongTheOthers() {
    for (int step = 0; step < 20; step++) {
      nowNanos += STEP_NANOS;
      recordCommit(1, 1, 1000, 400);
      recordCommit(1, 2, 40_000, 400);
      recordCommit(2, 2, 63_000, 400);
    }

    assertThat(meter.findShare(nowNanos)).isEqualTo(new FairShare(500_000, 2));
  }

  @Test
  void omitsTheProducersOfAFasterBottleneck() {
    for (int step = 0; step < 20; step++) {
      nowNanos += STEP_NANOS;
      recordCommit(1, 1, 10_000, 400);
      recordCommit(2, 1, 900_000, 60);
    }

    assertThat(meter.findShare(nowNanos)).isEqualTo(new FairShare(100_000, 1));
  }

  @Test
  void forgetsEarlierCommitsAfterAnIdleWindow() {
    recordCommit(1, 1, 900_000, 100);
    nowNanos += FairShareMeter.WINDOW_NANOS;
    assertThat(meter.findShare(nowNanos)).isNull();

    recordCommit(1, 2, 50_000, 500);

    assertThat(meter.findShare(nowNanos)).isEqualTo(new FairShare(100_000, 1));
  }

  private void recordCommit(int streamId, long producerEpoch, long byteCount, long latencyMillis) {
    meter.recordCommit(
        streamId, producerEpoch, byteCount, MILLISECONDS.toNanos(latencyMillis), nowNanos);
  }
}
