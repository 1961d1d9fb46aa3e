package io.orderbus.broker.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.node.TickClock;
import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TickSchedulerTest {
  private static final long TICK_NANOS = 25_000_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedEventLoop eventLoop =
      new SimulatedEventLoop(
          simulator,
          error -> {
            throw new AssertionError(error);
          });
  private final TickClock clock = new TickClock(TICK_NANOS);
  private final TickScheduler<Runnable> scheduler =
      new TickScheduler<>(eventLoop, clock, TICK_NANOS, Runnable::run);
  private final List<Long> tickTimes = new ArrayList<>();
  private StreamTimer timer;

  @BeforeEach
  void startClock() {
    eventLoop.scheduleRepeating(
        TICK_NANOS,
        () -> {
          clock.tick();
          scheduler.handleTick();
        });
  }

  @Test
  void reachesDeadlineOfTickClockExactlyDespitePause() {
    timer =
        scheduler.createTimer(
            () -> {
              if (timer.hasElapsed(2 * SECOND_NANOS, 0)) {
                tickTimes.add(clock.getTimeNanos());
              }
            });
    timer.requestTick();
    simulator.runFor(Duration.ofSeconds(1));
    eventLoop.setPaused(true);
    simulator.runFor(Duration.ofSeconds(5));
    eventLoop.setPaused(false);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(tickTimes).containsExactly(2 * SECOND_NANOS);
  }

  @Test
  void ticksOnceAtEarliestDeadlineAndNeverAfterClose() {
    timer = scheduler.createTimer(() -> tickTimes.add(eventLoop.getTimeNanos()));
    List.of(3L, 1L, 2L).forEach(seconds -> timer.hasReached(seconds * SECOND_NANOS));
    simulator.runFor(Duration.ofSeconds(4));
    timer.requestTick();
    timer.close();
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(tickTimes).hasSize(1);
    assertThat(tickTimes.getFirst()).isBetween(SECOND_NANOS, SECOND_NANOS + 2 * TICK_NANOS);
  }

  @Test
  void spreadsManyTicksOverIterationsAndIntervalsInOrder() {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < 2500; index++) {
      int timerIndex = index;
      scheduler
          .createTimer(
              () -> {
                indexes.add(timerIndex);
                tickTimes.add(eventLoop.getTimeNanos());
              })
          .requestTick();
    }

    simulator.runFor(Duration.ofMillis(30));
    assertThat(indexes).hasSize(1000);
    assertThat(tickTimes.stream().distinct()).hasSize(Math.ceilDiv(1000, 64));
    simulator.runFor(Duration.ofMillis(50));
    assertThat(indexes).isEqualTo(IntStream.range(0, 2500).boxed().toList());
  }
}
