package io.orderbus.rig.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.orderbus.rig.history.DeliveryLog;
import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.history.OrderLog;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.history.Violation;
import io.orderbus.rig.history.Violations;
import io.orderbus.rig.load.InMemoryBus.Behavior;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.report.Report;
import io.orderbus.rig.report.ServerObservations;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Selector.Role;
import io.orderbus.rig.workload.Zone;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs workers as threads against {@link InMemoryBus}. An interrupt stands for a kill. */
class LoadSessionTest {
  @TempDir Path directory;
  private final InMemoryBus bus = new InMemoryBus();
  private final Map<WorkerPlan, Thread> workerThreads = new HashMap<>();
  private LoadSession session;
  private StreamPlan stream;

  @AfterEach
  void stopWorkers() throws InterruptedException {
    for (WorkerPlan worker : workerThreads.keySet()) {
      killWorker(worker);
    }
  }

  @Test
  void drivesEveryKindOfClient() throws Exception {
    startRun(
        """
        streams:
          - count: 2
            rate: 2000
            arrival: constant
            size: {32: 1, 999: 1}
            matcher: {outputs: 1.5, size: 64, standby_timeout: 1s}
            readers:
              - {zones: {a: 1}, speed: 0}
              - {zones: {b: 1}, speed: 0.1}
              - {zones: {c: 1}, start: 1900ms}
              - {zones: {c: 1}, start: 1900ms, lag: 10s}
          - {rate: 0, matcher: {outputs: 0}}
        """);
    RunHistory history = finishRun();

    JsonNode report = assertPassed(history);
    assertThat(report.at("/orders/committed").longValue()).isCloseTo(4_000, within(24L));
    assertThat(report.get("outputs").longValue()).isCloseTo(6_000, within(200L));
    List<DeliveryLog> readers =
        stream.readers().stream()
            .map(plan -> history.files().openDeliveryLog(stream, plan))
            .toList();
    assertThat(countDeliveriesDuringRun(readers.get(0))).isZero();
    assertThat(countDeliveriesDuringRun(readers.get(1))).isBetween(1L, 526L);
    assertThat(readers.get(2).getStartOffset()).isPositive();
    assertThat(readers.get(3).getStartOffset()).isZero();
  }

  @Test
  void checksMoreLogsThanAProcessCanMap() throws Exception {
    startRun("streams: [{count: 3000, rate: 2000, zipf: 1.5, producers: {a: 12}}]");

    JsonNode report = assertPassed(finishRun());
    assertThat(report.at("/orders/committed").longValue()).isCloseTo(4_000, within(300L));
  }

  @Test
  void queriesOrdersThatTimeOut() throws Exception {
    bus.setBehavior(Zone.B, Behavior.DROP_ANSWERS);
    startRun("streams: [{rate: 1200, arrival: constant, timeout: 100ms, matcher: {}}]");

    JsonNode report = assertPassed(finishRun());
    assertThat(report.at("/orders/rejected").longValue()).isCloseTo(400, within(8L));
    assertThat(report.get("max_outcome_time_ms").isNumber()).isTrue();
  }

  @Test
  void resolvesTheOrdersOfAKilledProducerAndSkipsThoseDueWhileItIsDown() throws Exception {
    bus.setBehavior(Zone.A, Behavior.DROP_ANSWERS);
    startRun(
        """
        streams: [{rate: 1000, producers: {a: 1}, arrival: constant, timeout: 1h, matcher: {}}]
        faults: [{at: 0s, action: kill, target: {role: producer}}]
        """);
    WorkerPlan worker = session.selectWorkers(Role.PRODUCER, null, null).getFirst();
    OrderLog orders = openFiles().openOrderLogs(stream).getFirst();
    waitUntil(() -> orders.getOrderCount() > 200);
    int faultId = session.beginFault(getFault(), Set.of(worker.name()), Set.of());
    killWorker(worker);
    bus.setBehavior(Zone.A, Behavior.COMMIT);
    startWorker(worker);
    waitUntil(() -> orders.getOutcome(orders.getOrderCount() - 1) == OrderLog.SKIPPED);
    session.endFault(faultId);

    JsonNode report = assertPassed(finishRun());
    assertThat(orders.getOrderCount()).isCloseTo(2_100, within(1L));
    assertThat(report.at("/orders/skipped").longValue()).isPositive();
    assertThat(report.at("/orders/rejected").longValue()).isPositive();
    assertThat(report.at("/orders/unknown").longValue()).isGreaterThanOrEqualTo(100);
  }

  @Test
  void writesOutputsOnceWhenAStandbyReplacesARunningMatcherAndIsReplacedInTurn() throws Exception {
    startRun(
        """
        streams: [{rate: 3000, matcher: {outputs: 2, standby_timeout: 50ms}}]
        faults: [{at: 0s, action: pause, target: {role: matcher, stream: 0}}]
        """);
    for (int takeover = 1; takeover <= 2; takeover++) {
      // The worker is only reported as paused, so it writes until the bus fences it.
      WorkerPlan active = session.selectWorkers(Role.MATCHER, 0, null).getFirst();
      assertThat(active.zone()).isEqualTo(Zone.A.plus(takeover - 1));
      int faultId = session.beginFault(getFault(), Set.of(active.name()), Set.of());
      int expectedFencedCount = takeover;
      waitUntil(() -> bus.getFencedCount() == expectedFencedCount);
      session.endFault(faultId);
    }

    assertPassed(finishRun());
  }

  @Test
  void rewindsAMatcherWhoseOutputsAreRefused() throws Exception {
    startRun("streams: [{rate: 1000, producers: {b: 1}, matcher: {}}]");
    bus.setBehavior(Zone.A, Behavior.REFUSE);
    DeliveryLog inputs = openFiles().openDeliveryLog(stream, stream.matchers().getFirst());
    long inputCount = inputs.getRecordCount();
    waitUntil(() -> inputs.getRecordCount() > inputCount + 100);
    bus.setBehavior(Zone.A, Behavior.COMMIT);

    assertPassed(finishRun());
  }

  @Test
  void reportsALateMatcherAndStartsTheFinalReadAfterItsLastOutput() throws Exception {
    startRun("streams: [{rate: 1000, producers: {b: 1}, matcher: {}}]");
    bus.setBehavior(Zone.A, Behavior.REFUSE);
    session.waitUntilTrafficEnds();
    // A phase gets 2 s even without a drain timeout.
    CompletableFuture.delayedExecutor(4, TimeUnit.SECONDS)
        .execute(() -> bus.setBehavior(Zone.A, Behavior.COMMIT));

    RunHistory history = session.finishRun(/* drainTimeoutNanos= */ 0);

    assertThat(history.errors()).contains("phase COMMIT_OUTPUTS timed out on workers [clients-a]");
    assertThat(Violations.findAll(history)).isEmpty();
  }

  @Test
  void endsARunAtItsFinishTimeout() throws Exception {
    startRun("streams: [{rate: 1000, producers: {b: 1}, matcher: {}}]");
    bus.setBehavior(Zone.A, Behavior.REFUSE);
    session.setFinishTimeout(Duration.ofSeconds(1));

    RunHistory history = assertTimeoutPreemptively(Duration.ofSeconds(30), () -> finishRun());

    assertThat(history.errors()).contains("phase COMMIT_OUTPUTS timed out on workers [clients-a]");
  }

  @Test
  void detectsABusThatLosesAcknowledgedOrders() throws Exception {
    bus.setBehavior(Zone.C, Behavior.LOSE_ORDERS);
    startRun("streams: [{rate: 100}]");

    assertThat(Violations.findAll(finishRun()))
        .extracting(Violation::rule)
        .containsExactly(Violation.Rule.LOST_ORDER, Violation.Rule.CHANGED_OUTCOME);
  }

  @Test
  void rejectsAnUnknownSystemAndAnInvalidRateFactor() {
    Path smoke = Path.of("../workloads/smoke.yaml");

    assertThatThrownBy(() -> LoadSession.create(smoke, 1, "telegraph", directory))
        .hasMessageContaining("unknown system \"telegraph\"");
    assertThatThrownBy(() -> LoadSession.create(smoke, 0, "orderbus", directory))
        .hasMessageContaining("rateFactor must be above 0");
  }

  private void startRun(String yaml) throws Exception {
    Path file =
        Files.writeString(directory.resolve("w.yaml"), "warmup: 100ms\nduration: 2s\n" + yaml);
    session = LoadSession.create(file, 1, "orderbus", directory.resolve("history"));
    stream = session.getPlan().streams().getFirst();
    session.getWorkers().forEach(this::startWorker);
    session.waitUntilReady(Duration.ofSeconds(30));
    session.startTraffic(Map.of());
  }

  private RunHistory finishRun() throws InterruptedException {
    session.waitUntilTrafficEnds();
    return session.finishRun();
  }

  private void startWorker(WorkerPlan plan) {
    Worker worker =
        new Worker(
            session.getPlan(), plan, directory.resolve("history"), () -> bus.connect(plan.zone()));
    Runnable body =
        () -> {
          try {
            worker.run();
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          } catch (ExecutionException e) {
            throw new AssertionError(e);
          }
        };
    workerThreads.put(plan, Thread.ofPlatform().start(body));
  }

  private void killWorker(WorkerPlan worker) throws InterruptedException {
    workerThreads.get(worker).interrupt();
    workerThreads.get(worker).join();
  }

  private Fault getFault() {
    return session.getPlan().workload().faults().getFirst();
  }

  private HistoryFiles openFiles() {
    return new HistoryFiles(directory.resolve("history"));
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(10)).atMost(Duration.ofSeconds(30)).until(condition);
  }

  private static JsonNode assertPassed(RunHistory history) {
    Report report = Report.create(history, new ServerObservations(List.of(), null, List.of()));
    assertThat(report.hasPassed()).as(report.formatSummary()).isTrue();
    return report.toJson();
  }

  private static long countDeliveriesDuringRun(DeliveryLog deliveries) {
    long run = 0;
    while (run < deliveries.getRunCount() && deliveries.getRunNanos(run) < 2_000_000_000L) {
      run++;
    }
    return deliveries.getRunStartIndex(run);
  }
}
