package io.orderbus.node.background;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.transport.simulated.SimulatedEventLoop;
import io.orderbus.transport.simulated.Simulator;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class BackgroundSchedulerTest {
  private static final long STEP_BYTES = 128 << 10;
  private static final long APPEND_BYTES_PER_SECOND = 50_000_000;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedEventLoop eventLoop = new SimulatedEventLoop(simulator, Assertions::fail);
  private final Map<WorkClass, Long> bytesByClass = new EnumMap<>(WorkClass.class);
  private Duration appendDelay = ofMillis(2);
  private long appendEndNanos = Long.MAX_VALUE;
  private final BackgroundScheduler scheduler =
      new BackgroundScheduler(
          eventLoop,
          () -> appendDelay.toNanos(),
          () ->
              Math.min(simulator.getTimeNanos(), appendEndNanos)
                  * APPEND_BYTES_PER_SECOND
                  / 1_000_000_000);

  @BeforeEach
  void measureBaseline() {
    simulator.runFor(ofSeconds(1));
  }

  @Test
  void slowsDownWhileAppendsAreDelayed() {
    startEndlessWork(WorkClass.CATCH_UP);
    assertThat(measureRate(WorkClass.CATCH_UP)).isGreaterThan(8 * APPEND_BYTES_PER_SECOND);

    appendDelay = ofMillis(8);
    assertThat(measureRate(WorkClass.CATCH_UP)).isLessThan(2 * APPEND_BYTES_PER_SECOND);

    appendDelay = ofMillis(2);
    assertThat(measureRate(WorkClass.CATCH_UP)).isGreaterThan(4 * APPEND_BYTES_PER_SECOND);
  }

  @Test
  void offloadsFasterThanAppendsAndStarvesNoClassDespiteDelay() {
    appendDelay = ofMillis(100);
    List.of(WorkClass.OFFLOAD, WorkClass.CATCH_UP, WorkClass.REPAIR)
        .forEach(this::startEndlessWork);

    assertThat(measureRate(WorkClass.OFFLOAD)).isGreaterThan(APPEND_BYTES_PER_SECOND * 11 / 10);
    assertThat(measureRate(WorkClass.REPAIR)).isBetween(1L, measureRate(WorkClass.CATCH_UP) / 2);
  }

  @Test
  void leavesOffloadItsMinimumWhileATailReaderUsesItsCredit() {
    appendDelay = ofMillis(100);
    List.of(WorkClass.OFFLOAD, WorkClass.TAIL_FETCH).forEach(this::startEndlessWork);
    eventLoop.scheduleRepeating(
        ofMillis(1).toNanos(), () -> scheduler.addTailCredit(2 * APPEND_BYTES_PER_SECOND / 1000));

    assertThat(measureRate(WorkClass.OFFLOAD)).isGreaterThan(APPEND_BYTES_PER_SECOND * 11 / 10);
    assertThat(measureRate(WorkClass.TAIL_FETCH)).isGreaterThan(2 * APPEND_BYTES_PER_SECOND);
  }

  @Test
  void leavesSurplusToReadersUntilTheLoadEnds() {
    List.of(WorkClass.OFFLOAD, WorkClass.CATCH_UP).forEach(this::startEndlessWork);
    assertThat(measureRate(WorkClass.OFFLOAD))
        .isBetween(APPEND_BYTES_PER_SECOND * 19 / 10, APPEND_BYTES_PER_SECOND * 22 / 10);
    assertThat(measureRate(WorkClass.CATCH_UP)).isGreaterThan(8 * APPEND_BYTES_PER_SECOND);

    appendEndNanos = simulator.getTimeNanos();
    assertThat(measureRate(WorkClass.OFFLOAD)).isGreaterThan(8 * APPEND_BYTES_PER_SECOND);
  }

  @Test
  void limitsOffloadUnderLoadWithoutOtherWork() {
    startEndlessWork(WorkClass.OFFLOAD);
    assertThat(measureRate(WorkClass.OFFLOAD))
        .isBetween(APPEND_BYTES_PER_SECOND * 19 / 10, APPEND_BYTES_PER_SECOND * 22 / 10);
  }

  @Test
  void delaysOnlyPacedWorkAfterTakeoversAndOnlyBriefly() {
    scheduler.chargeBytes(1000 * BackgroundScheduler.OPERATION_BYTES);
    for (WorkClass workClass : WorkClass.values()) {
      scheduler.submitTask(workClass, () -> recordStep(workClass));
    }

    assertThat(scheduler.tryChargeBytes(STEP_BYTES)).isFalse();
    simulator.runFor(ofMillis(1));
    assertThat(bytesByClass)
        .containsOnlyKeys(WorkClass.SEARCH, WorkClass.TAIL_READ, WorkClass.TAIL_FETCH);
    simulator.runFor(ofMillis(120));
    assertThat(bytesByClass).containsOnlyKeys(WorkClass.values());
  }

  @Test
  void startsUploadOnlyWithFreeBuffer() {
    startEndlessWork(WorkClass.UPLOAD);
    simulator.runFor(ofSeconds(1));
    assertThat(bytesByClass).containsEntry(WorkClass.UPLOAD, 32 * STEP_BYTES);

    scheduler.releaseBuffers(WorkClass.UPLOAD, 2);
    simulator.runFor(ofSeconds(1));
    assertThat(bytesByClass).containsEntry(WorkClass.UPLOAD, 34 * STEP_BYTES);
  }

  private void startEndlessWork(WorkClass workClass) {
    scheduler.submitTask(
        workClass,
        () -> {
          startEndlessWork(workClass);
          return recordStep(workClass);
        });
  }

  private long recordStep(WorkClass workClass) {
    bytesByClass.merge(workClass, STEP_BYTES, Long::sum);
    return STEP_BYTES;
  }

  /** Returns bytes per second, after one second in which the rate adapts. */
  private long measureRate(WorkClass workClass) {
    simulator.runFor(ofSeconds(1));
    bytesByClass.clear();
    simulator.runFor(ofSeconds(1));
    return bytesByClass.getOrDefault(workClass, 0L);
  }
}
