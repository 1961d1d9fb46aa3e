package io.orderbus.rig.runner;

import io.orderbus.rig.environment.Polling;
import io.orderbus.rig.load.LoadSession;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Selector;
import io.orderbus.rig.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries out a workload's faults on time, and tells the load about each. Not thread-safe. */
final class FaultScheduler {
  /** The copies for {@code disk: old} freeze each server briefly, so they end the warm-up. */
  private static final long SNAPSHOT_TIME_NANOS = -Duration.ofSeconds(2).toNanos();

  private record StartedFault(ActiveFault active, int loadFaultId) {}

  private final Workload workload;
  private final Testbed testbed;
  private final LoadSession load;
  private final Function<Selector, Set<String>> resolveSelector;
  private final RunLog log;
  private final Map<Selector, Set<String>> resolvedSelectors = new HashMap<>();
  private final Map<Integer, StartedFault> startedFaultsByIndex = new HashMap<>();
  private final List<CompletableFuture<Void>> pendingTasks = new ArrayList<>();

  FaultScheduler(
      Workload workload,
      Testbed testbed,
      LoadSession load,
      Function<Selector, Set<String>> resolveSelector,
      RunLog log) {
    this.workload = workload;
    this.testbed = testbed;
    this.load = load;
    this.resolveSelector = resolveSelector;
    this.log = log;
  }

  /** Returns once the last fault has healed, and its processes are restarted. */
  void runSchedule(long timeZeroNanos) {
    CompletableFuture<Void> snapshots =
        CompletableFuture.runAsync(
            () -> takeSnapshots(timeZeroNanos), task -> Thread.ofPlatform().daemon().start(task));
    for (FaultEvent event :
        FaultEvent.createSchedule(workload.faults(), workload.durationNanos())) {
      Polling.sleepUntil(timeZeroNanos + event.timeNanos());
      Fault fault = workload.faults().get(event.faultIndex());
      if (event.step() == FaultEvent.Step.BEGIN && fault.disk() == Fault.Disk.OLD) {
        snapshots.join();
      }
      switch (event.step()) {
        case RESOLVE_TARGET -> getProcessNames(fault.target());
        case RESOLVE_PEER -> getProcessNames(Objects.requireNonNull(fault.peer()));
        case BEGIN -> startedFaultsByIndex.put(event.faultIndex(), beginFault(fault));
        case HEAL ->
            healFault(Objects.requireNonNull(startedFaultsByIndex.remove(event.faultIndex())));
      }
    }
    pendingTasks.forEach(CompletableFuture::join);
  }

  /** One server at a time, so that a quorum keeps running. */
  private void takeSnapshots(long timeZeroNanos) {
    Polling.sleepUntil(timeZeroNanos + SNAPSHOT_TIME_NANOS);
    testbed.getProcesses().stream()
        .filter(FaultableProcess::needsSnapshot)
        .forEach(process -> process.takeSnapshot().join());
  }

  /** The first call fixes the result; a selector includes its time of resolution. */
  private Set<String> getProcessNames(Selector selector) {
    return resolvedSelectors.computeIfAbsent(selector, resolveSelector);
  }

  private Set<String> getPeerNames(Fault fault, Set<String> targets) {
    Selector peer = fault.peer();
    if (peer != null) {
      return getProcessNames(peer);
    }
    Set<String> others = new TreeSet<>();
    if (fault.action().isNetworkAction()) {
      others.addAll(testbed.getProcessNames());
      others.removeAll(targets);
    }
    return others;
  }

  private StartedFault beginFault(Fault fault) {
    Set<String> targets = getProcessNames(fault.target());
    ActiveFault active = new ActiveFault(fault, targets, getPeerNames(fault, targets));
    int loadFaultId = load.beginFault(fault, targets, active.peers());
    pendingTasks.add(testbed.beginFault(active));
    log.printProgress(describeFault(active));
    return new StartedFault(active, loadFaultId);
  }

  private void healFault(StartedFault started) {
    pendingTasks.add(
        testbed
            .healFault(started.active())
            .thenRun(
                () -> {
                  load.endFault(started.loadFaultId());
                  log.printProgress("healed " + describeFault(started.active()));
                }));
  }

  private static String describeFault(ActiveFault active) {
    String action = active.fault().action().name().toLowerCase(Locale.ROOT);
    if (active.targets().isEmpty()) {
      return action + ": skipped, because target selects no process";
    }
    String peers =
        active.fault().peer() == null ? "" : "; peer: " + String.join(", ", active.peers());
    return action + ": " + String.join(", ", active.targets()) + peers;
  }
}
