package io.orderbus.rig.load;

import io.orderbus.rig.bus.BusConnector;
import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.ProducerPlan;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Selector.Role;
import io.orderbus.rig.workload.WorkloadParser;
import io.orderbus.rig.workload.Zone;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runner's handle on the load of one run. The runner creates the streams, starts the workers,
 * and calls {@link #waitUntilReady}, {@link #startTraffic}, {@link #waitUntilTrafficEnds} and
 * {@link #finishRun} in this order. It reports faults from any thread.
 */
public final class LoadSession implements AutoCloseable {
  static final String WORKLOAD_FILE_NAME = "workload.yaml";

  private static final long POLL_MILLIS = 10;

  /** A phase gets this long even if an earlier one used up the drain timeout. */
  private static final long MIN_PHASE_NANOS = 2_000_000_000L;

  /** The matchers and the final read are awaited as long as they progress in each such interval. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  private final String workloadName;
  private final String systemName;
  private final LoadPlan plan;
  private final Path historyDirectory;
  private final HistoryFiles files;
  private final RunControl control;
  private final FaultTracker faults;
  private final Map<WorkerPlan, Long> remoteRecordCounts = new ConcurrentHashMap<>();
  private final ScheduledExecutorService takeoverTimer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("matcher-takeover").daemon().factory());

  /** The time, from time 0, at which every wait for the workers ends. */
  private long finishDeadlineNanos = Long.MAX_VALUE;

  private LoadSession(String workloadName, String systemName, LoadPlan plan, Path directory) {
    this.workloadName = workloadName;
    this.systemName = systemName;
    this.plan = plan;
    historyDirectory = directory.toAbsolutePath();
    files = new HistoryFiles(historyDirectory);
    control = new RunControl(historyDirectory, plan);
    faults = new FaultTracker(plan, control, files);
  }

  /**
   * Plans a run.
   *
   * @param historyDirectory a new or empty directory that every worker can reach. Use tmpfs, so
   *     that recording neither waits for a disk nor competes with the bus for one.
   */
  public static LoadSession create(
      Path workloadFile, double rateFactor, String systemName, Path historyDirectory)
      throws IOException {
    return create(
        workloadFile,
        LoadPlan.create(WorkloadParser.parseFile(workloadFile), rateFactor),
        systemName,
        historyDirectory);
  }

  /** Creates a run of {@code plan}, which was made from {@code workloadFile}. */
  public static LoadSession create(
      Path workloadFile, LoadPlan plan, String systemName, Path historyDirectory)
      throws IOException {
    BusConnector.findConnector(systemName);
    Files.copy(workloadFile, Files.createDirectories(historyDirectory).resolve(WORKLOAD_FILE_NAME));
    return new LoadSession(
        workloadFile.getFileName().toString(), systemName, plan, historyDirectory);
  }

  public LoadPlan getPlan() {
    return plan;
  }

  /** Returns the names of the streams, by stream number. */
  public List<String> getStreamNames() {
    return plan.streams().stream().map(StreamPlan::getName).toList();
  }

  public List<WorkerPlan> getWorkers() {
    return plan.workers();
  }

  /** Returns the main class and arguments that start or restart {@code worker}. */
  public List<String> getWorkerArguments(WorkerPlan worker, String bootstrap) {
    return List.of(
        WorkerMain.class.getName(),
        historyDirectory.toString(),
        Double.toString(plan.rateFactor()),
        Integer.toString(worker.index()),
        systemName,
        bootstrap);
  }

  /** Waits until every worker has opened its producers and first readers. */
  public void waitUntilReady(Duration timeout) throws InterruptedException, TimeoutException {
    if (!waitForWorkers(Phase.CONNECT, timeout)) {
      throw new TimeoutException(describeTimeout(Phase.CONNECT));
    }
  }

  /**
   * Starts the warm-up, and returns the {@link System#nanoTime} of time 0.
   *
   * @param serverZones the zone of each server process by name, which decides who is isolated
   */
  public long startTraffic(Map<String, Zone> serverZones) {
    faults.setServerZones(serverZones);
    takeoverTimer.scheduleWithFixedDelay(
        faults::updateActiveMatchers, 0, POLL_MILLIS, TimeUnit.MILLISECONDS);
    return control.startTraffic();
  }

  /**
   * Returns the workers that a selector matches now.
   *
   * @param role null for all clients; a role of servers matches no worker
   */
  public List<WorkerPlan> selectWorkers(
      @Nullable Role role, @Nullable Integer stream, @Nullable Zone zone) {
    Stream<WorkerPlan> workers =
        role == null
            ? plan.workers().stream()
            : (stream == null ? plan.streams() : List.of(plan.streams().get(stream)))
                .stream().flatMap(candidate -> selectWorkersOfStream(role, candidate));
    return workers.filter(worker -> zone == null || worker.zone() == zone).distinct().toList();
  }

  /**
   * Records that {@code fault} is about to be applied, and returns an id for {@link #endFault}.
   *
   * @param targetNames the servers and workers that it acts on; empty if the fault is skipped
   * @param peerNames the other end of a network action, with "everything else" spelled out
   */
  public int beginFault(Fault fault, Set<String> targetNames, Set<String> peerNames) {
    return faults.beginFault(fault, targetNames, peerNames);
  }

  /** Records that a fault has just been healed. */
  public void endFault(int faultId) {
    faults.endFault(faultId);
  }

  /**
   * Records the progress of a {@link RemoteWorker}, and returns what it must apply. Thread-safe.
   */
  public synchronized SessionState exchangeState(WorkerPlan worker, WorkerProgress progress) {
    // The offsets go first: the completion can start the phase that reads them.
    for (int stream = 0; stream < progress.ordersEndOffsets().size(); stream++) {
      control.raiseRemoteOrdersEndOffset(
          plan.streams().get(stream), progress.ordersEndOffsets().get(stream));
    }
    Phase completedPhase = progress.completedPhase();
    if (completedPhase != null && !control.hasCompleted(worker, completedPhase)) {
      control.markCompleted(worker, completedPhase);
    }
    remoteRecordCounts.merge(worker, progress.drainRecordCount(), Math::max);
    return new SessionState(
        control.getPhase(),
        control.getStartNanoTime(),
        plan.streams().stream().map(control::getActiveMatcherIndex).toList(),
        plan.streams().stream().map(control::getRemoteOrdersEndOffset).toList());
  }

  /** Returns at the workload's {@code duration}. */
  public void waitUntilTrafficEnds() throws InterruptedException {
    Thread.sleep(Duration.ofNanos(plan.workload().durationNanos() - control.getNowNanos()));
  }

  /**
   * Makes {@link #finishRun} fail the run {@code timeout} after the traffic, even if it progresses.
   */
  public void setFinishTimeout(Duration timeout) {
    finishDeadlineNanos = plan.workload().durationNanos() + timeout.toNanos();
  }

  /**
   * Drains the traffic, reads each stream from offset 0 and ends the workers. Heal faults first.
   */
  public RunHistory finishRun() throws InterruptedException {
    return finishRun(RunHistory.DRAIN_TIMEOUT_NANOS);
  }

  RunHistory finishRun(long drainTimeoutNanos) throws InterruptedException {
    List<String> errors = new ArrayList<>();
    long deadlineNanos = plan.workload().durationNanos() + drainTimeoutNanos;
    for (Phase phase : List.of(Phase.TRAFFIC, Phase.COMMIT_OUTPUTS, Phase.CATCH_UP)) {
      control.setPhase(phase);
      long timeoutNanos = Math.max(MIN_PHASE_NANOS, deadlineNanos - control.getNowNanos());
      if (!waitForWorkers(phase, Duration.ofNanos(timeoutNanos))) {
        errors.add(describeTimeout(phase));
        if (phase == Phase.COMMIT_OUTPUTS) {
          // The run has failed. Outputs past the final read's end would also appear as divergence.
          waitWhileProgressing(phase);
        }
      }
    }
    control.setPhase(Phase.FINAL_READ);
    if (!waitWhileProgressing(Phase.FINAL_READ)) {
      errors.add(describeTimeout(Phase.FINAL_READ));
    }
    close();
    return new RunHistory(workloadName, systemName, plan, files, faults.getTimeline(), errors);
  }

  /** Tells the workers to exit. */
  @Override
  public void close() {
    takeoverTimer.shutdownNow();
    control.setPhase(Phase.EXIT);
  }

  private Stream<WorkerPlan> selectWorkersOfStream(Role role, StreamPlan stream) {
    if (role == Role.MATCHER && !stream.matchers().isEmpty()) {
      return Stream.of(stream.matchers().get(control.getActiveMatcherIndex(stream)).worker());
    }
    return role == Role.PRODUCER
        ? stream.producers().stream().map(ProducerPlan::worker)
        : Stream.of();
  }

  /** Waits for the end of {@code phase}. Returns false once the workers make no progress. */
  private boolean waitWhileProgressing(Phase phase) throws InterruptedException {
    DrainProgress localProgress = new DrainProgress(plan, files, _ -> true);
    long recordCount = -1;
    long previousRecordCount;
    do {
      previousRecordCount = recordCount;
      recordCount =
          localProgress.countRecords()
              + remoteRecordCounts.values().stream().mapToLong(Long::longValue).sum();
    } while (recordCount > previousRecordCount
        && !hasFinishTimedOut()
        && !waitForWorkers(phase, PROGRESS_TIMEOUT));
    return findIncompleteWorkers(phase).isEmpty();
  }

  private boolean hasFinishTimedOut() {
    return control.getNowNanos() >= finishDeadlineNanos;
  }

  private boolean waitForWorkers(Phase phase, Duration timeout) throws InterruptedException {
    long deadlineNanoTime = System.nanoTime() + timeout.toNanos();
    while (!findIncompleteWorkers(phase).isEmpty()) {
      if (System.nanoTime() - deadlineNanoTime >= 0 || hasFinishTimedOut()) {
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }

  private List<String> findIncompleteWorkers(Phase phase) {
    return plan.workers().stream()
        .filter(worker -> !control.hasCompleted(worker, phase))
        .map(WorkerPlan::name)
        .toList();
  }

  private String describeTimeout(Phase phase) {
    return "phase %s timed out on workers %s".formatted(phase, findIncompleteWorkers(phase));
  }
}
