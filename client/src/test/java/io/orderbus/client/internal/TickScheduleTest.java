package io.orderbus.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TickScheduleTest {
  private static final class CountingParticipant implements SessionTable.Participant {
    boolean dormant;
    int tickCount;

    @Override
    public void handleTick(long nowNanos) {
      tickCount++;
    }

    @Override
    public boolean isIdle() {
      return dormant;
    }

    @Override
    public boolean isDormant() {
      return dormant;
    }

    @Override
    public void handleLinkChange(BrokerLink broker) {}

    @Override
    public void beginClose() {}

    @Override
    public void abort(String message) {}
  }

  private final TickSchedule schedule = new TickSchedule();
  private final List<CountingParticipant> participants =
      Stream.generate(CountingParticipant::new).limit(16_000).toList();
  private long nowNanos;

  @Test
  void manyActiveParticipantsGetOneTickIn200Millis() {
    participants.forEach(schedule::add);

    runTicks(20);

    assertThat(participants).allMatch(participant -> participant.tickCount == 1);
  }

  @Test
  void activeParticipantGetsItsTickWithinTheRoundWhileOthersBecomeIdle() {
    participants.forEach(participant -> participant.dormant = true);
    participants.forEach(schedule::add);
    long roundNanos = schedule.getRoundNanos();

    runTicks((int) (roundNanos / ClientContext.TICK_NANOS));

    assertThat(roundNanos).isEqualTo(200_000_000);
    assertThat(participants.get(participants.size() - 1).tickCount).isEqualTo(1);
  }

  @Test
  void manyDormantParticipantsGetOneTickIn10SecondsUnlessResumed() {
    participants.forEach(participant -> participant.dormant = true);
    participants.forEach(schedule::add);
    runTicks(200);
    participants.forEach(participant -> participant.tickCount = 0);

    schedule.resumeAllTicks();
    runTicks(1000);
    assertThat(participants).allMatch(participant -> participant.tickCount == 1);

    schedule.resumeTicks(participants.get(0));
    runTicks(1);
    assertThat(participants.get(0).tickCount).isEqualTo(2);
  }

  private void runTicks(int tickCount) {
    for (int count = 0; count < tickCount; count++) {
      nowNanos += ClientContext.TICK_NANOS;
      schedule.handleTick(nowNanos);
    }
  }
}
