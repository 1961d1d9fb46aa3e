package io.orderbus.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two meters whose clocks differ by an hour, and that advance in steps of a millisecond. */
final class LinkMeterTest {
  private static final int INTERVAL_MILLIS = 40;

  private record Packet(long arrivalMillis, LinkMeter.Report report) {}

  private static final class End {
    final LinkMeter meter = new LinkMeter(MILLISECONDS.toNanos(INTERVAL_MILLIS));
    final Queue<Packet> input = new ArrayDeque<>();
    long clockNanos;
    long inputDelayMillis = 1;
    long inputBytesPerMilli;
    boolean standby;

    long getRoundTripMillis() {
      return NANOSECONDS.toMillis(meter.getRoundTripNanos());
    }

    long getReceiveDelayMillis() {
      return NANOSECONDS.toMillis(meter.getReceiveDelayNanos());
    }
  }

  private final End follower = new End();
  private final End owner = new End();
  private long nowMillis;
  private long ownerDriftNanosPerMilli;

  @BeforeEach
  void exchangeFirstReports() {
    owner.clockNanos = MILLISECONDS.toNanos(3_600_000);
    runFor(200);
  }

  @Test
  void attributesQueueToItsDirection() {
    owner.inputDelayMillis = 301;

    runFor(1000);

    assertThat(owner.getReceiveDelayMillis()).isEqualTo(300);
    assertThat(follower.getReceiveDelayMillis()).isZero();
    assertThat(owner.getRoundTripMillis()).isEqualTo(302);
    assertThat(follower.getRoundTripMillis()).isEqualTo(302);
  }

  @Test
  void measuresRateAtBothEnds() {
    owner.inputBytesPerMilli = 500;

    runFor(3000);

    assertThat(owner.meter.getReceiveBytesPerSecond()).isCloseTo(500_000, withinPercentage(1));
    assertThat(follower.meter.getSendBytesPerSecond()).isCloseTo(500_000, withinPercentage(1));
    assertThat(owner.meter.getSendBytesPerSecond()).isZero();
  }

  @Test
  void boundsDelayWhileReportsWaitBehindLargeMessage() {
    owner.inputBytesPerMilli = 500;
    owner.inputDelayMillis = 60_000;

    runFor(1000);

    assertThat(owner.getReceiveDelayMillis()).isBetween(1000L - 3 * INTERVAL_MILLIS, 1000L);
    assertThat(follower.getRoundTripMillis()).isBetween(1000L - 3 * INTERVAL_MILLIS, 1000L);
    assertThat(follower.meter.getSendBytesPerSecond()).isGreaterThan(400_000);
  }

  @Test
  void doesNotTakeSilenceForQueueOfInput() {
    owner.inputDelayMillis = 60_000;

    runFor(1000);

    assertThat(owner.getReceiveDelayMillis()).isZero();
  }

  @Test
  void expectsNoAnswerInStandby() {
    follower.standby = true;
    owner.inputDelayMillis = 60_000;

    runFor(1000);

    assertThat(follower.getRoundTripMillis()).isEqualTo(2);
  }

  @Test
  void followsDriftOfClocks() {
    ownerDriftNanosPerMilli = 1000;

    runFor(300_000);

    assertThat(owner.getReceiveDelayMillis()).isLessThanOrEqualTo(2);
    assertThat(follower.getReceiveDelayMillis()).isLessThanOrEqualTo(2);
  }

  private void runFor(int millis) {
    for (int count = 0; count < millis; count++) {
      nowMillis++;
      owner.clockNanos += ownerDriftNanosPerMilli;
      advanceEnd(follower, owner, /* phaseMillis= */ 0);
      advanceEnd(owner, follower, /* phaseMillis= */ 17);
    }
  }

  private void advanceEnd(End end, End peer, int phaseMillis) {
    end.clockNanos += MILLISECONDS.toNanos(1);
    end.meter.recordInput(end.inputBytesPerMilli);
    while (!end.input.isEmpty() && end.input.element().arrivalMillis() <= nowMillis) {
      end.meter.handleReport(end.input.remove().report(), end.clockNanos);
    }
    if (nowMillis % INTERVAL_MILLIS == phaseMillis) {
      LinkMeter.Report report = end.meter.createReport(end.clockNanos, end.standby);
      peer.input.add(new Packet(nowMillis + peer.inputDelayMillis, report));
    }
  }
}
