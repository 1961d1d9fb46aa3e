package io.orderbus.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WarmUpScheduleTest {
  private static final Duration UNREACHED_TIMEOUT = Duration.ofHours(1);
  private static final WarmUpSchedule.Timing TIMING =
      new WarmUpSchedule.Timing(UNREACHED_TIMEOUT, Duration.ofMillis(1), UNREACHED_TIMEOUT);

  private final CompletableFuture<?> report = new CompletableFuture<>();
  private final CompletableFuture<?> outage = new CompletableFuture<>();
  private final AtomicInteger readinessCheckCount = new AtomicInteger();
  private final AtomicLong loopCpuNanos = new AtomicLong();
  private final List<String> events = new CopyOnWriteArrayList<>();
  private long cpuNanosPerSample;
  private boolean isClusterRestarting;

  @Test
  void warmsUpOnceBeforeJoiningAHealthyCluster() {
    report.complete(null);

    runSchedule(new WarmUpSchedule(TIMING, this::completeWarmUp));

    assertThat(events).containsExactly("warm-up", "join");
  }

  @Test
  void warmsUpOnlyAfterTheNodeIsReadyInAnOutage() {
    outage.completeOnTimeout(null, 50, TimeUnit.MILLISECONDS);

    runSchedule(new WarmUpSchedule(TIMING, this::completeWarmUp));

    assertThat(events).containsExactly("join", "ready", "warm-up");
  }

  @Test
  void omitsThePostponedWarmUpUnderLoad() {
    outage.complete(null);
    cpuNanosPerSample = TIMING.postponement().toNanos();

    runSchedule(new WarmUpSchedule(TIMING, this::completeWarmUp));

    assertThat(events).containsExactly("join", "ready");
  }

  @Test
  void cancelsThePostponedWarmUpWhenLoadArrives() {
    outage.complete(null);

    runSchedule(
        new WarmUpSchedule(
            TIMING,
            cancellation -> {
              cpuNanosPerSample = TIMING.postponement().toNanos();
              return cancellation.thenRun(() -> events.add("cancelled warm-up"));
            }));

    assertThat(events).containsExactly("join", "ready", "cancelled warm-up");
  }

  @Test
  void omitsThePostponedWarmUpWhileTheClusterRestarts() {
    outage.complete(null);
    isClusterRestarting = true;

    runSchedule(new WarmUpSchedule(TIMING, this::completeWarmUp));

    assertThat(events).containsExactly("join", "ready");
  }

  @Test
  void reportsAFailedStartWithoutAWarmUp() {
    outage.completeExceptionally(new IllegalStateException("the directory is locked"));
    var schedule = new WarmUpSchedule(TIMING, this::completeWarmUp);

    assertThatThrownBy(() -> runSchedule(schedule)).hasRootCauseMessage("the directory is locked");
    assertThat(events).isEmpty();
  }

  @Test
  void cancelsAndRepeatsAWarmUpThatAnOutageInterrupts() {
    report.complete(null);

    runSchedule(
        new WarmUpSchedule(
            TIMING,
            cancellation -> {
              outage.complete(null);
              events.add(cancellation.isDone() ? "cancelled warm-up" : "warm-up");
              return CompletableFuture.completedFuture(null);
            }));

    assertThat(events).containsExactly("cancelled warm-up", "join", "ready", "warm-up");
  }

  @Test
  void warmsUpWithoutALeader() {
    var timing = new WarmUpSchedule.Timing(Duration.ZERO, UNREACHED_TIMEOUT, UNREACHED_TIMEOUT);

    runSchedule(new WarmUpSchedule(timing, this::completeWarmUp));

    assertThat(events).containsExactly("warm-up", "join");
  }

  private void runSchedule(WarmUpSchedule schedule) {
    schedule.runBeforeJoining(report, outage);
    events.add("join");
    schedule
        .runAfterJoining(
            () -> readinessCheckCount.incrementAndGet() > 2 && events.add("ready"),
            () -> loopCpuNanos.addAndGet(cpuNanosPerSample),
            () -> isClusterRestarting)
        .join();
  }

  private CompletableFuture<?> completeWarmUp(CompletableFuture<?> cancellation) {
    assertThat(cancellation).isNotDone();
    events.add("warm-up");
    return CompletableFuture.completedFuture(null);
  }
}
