package io.orderbus.rig.load;

import io.orderbus.rig.history.AppliedFault;
import io.orderbus.rig.history.Availability;
import io.orderbus.rig.history.FaultTimeline;
import io.orderbus.rig.history.HistoryFiles;
import io.orderbus.rig.history.OrderLog;
import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.StreamPlan;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.StreamGroup;
import io.orderbus.rig.workload.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records the faults of a run, and derives suspensions and standby takeovers. Thread-safe. */
final class FaultTracker {
  private final LoadPlan plan;
  private final RunControl control;
  private final HistoryFiles files;
  private final List<AppliedFault> faults = new ArrayList<>();
  private Map<String, Zone> serverZones = Map.of();

  FaultTracker(LoadPlan plan, RunControl control, HistoryFiles files) {
    this.plan = plan;
    this.control = control;
    this.files = files;
  }

  synchronized void setServerZones(Map<String, Zone> serverZones) {
    this.serverZones = Map.copyOf(serverZones);
  }

  synchronized FaultTimeline getTimeline() {
    return new FaultTimeline(List.copyOf(faults), serverZones);
  }

  synchronized int beginFault(Fault fault, Set<String> targetNames, Set<String> peerNames) {
    long nowNanos = control.getNowNanos();
    long endNanos = targetNames.isEmpty() ? nowNanos : OrderLog.NEVER;
    faults.add(
        new AppliedFault(
            fault, nowNanos, endNanos, Set.copyOf(targetNames), Set.copyOf(peerNames)));
    publishSuspensions();
    return faults.size() - 1;
  }

  synchronized void endFault(int faultId) {
    AppliedFault applied = faults.get(faultId);
    faults.set(faultId, applied.withEndNanos(Math.min(applied.endNanos(), control.getNowNanos())));
    publishSuspensions();
  }

  /** Activates each standby whose matcher has been unavailable for its {@code standby_timeout}. */
  void updateActiveMatchers() {
    FaultTimeline timeline = getTimeline();
    if (timeline.faults().isEmpty()) {
      return;
    }
    List<Availability> availabilities =
        plan.workers().stream()
            .map(worker -> timeline.computeAvailability(worker, files.readWorkerStarts(worker)))
            .toList();
    long nowNanos = control.getNowNanos();
    for (StreamPlan stream : plan.streams()) {
      StreamGroup.Matcher matcher = stream.group().matcher();
      if (matcher == null || matcher.standbyTimeoutNanos() == null) {
        continue;
      }
      int activeIndex = control.getActiveMatcherIndex(stream);
      Availability active = availabilities.get(stream.matchers().get(activeIndex).worker().index());
      Availability standby =
          availabilities.get(stream.matchers().get(1 - activeIndex).worker().index());
      if (active.unavailable().findStartNanos(nowNanos) <= nowNanos - matcher.standbyTimeoutNanos()
          && rankAvailability(standby, nowNanos) > rankAvailability(active, nowNanos)) {
        control.setActiveMatcherIndex(stream, 1 - activeIndex);
      }
    }
  }

  /** A client within 5 s of a heal still counts as isolated, but ranks above one that is cut. */
  private static int rankAvailability(Availability availability, long nowNanos) {
    if (availability.suspended().contains(nowNanos)
        || availability.separated().contains(nowNanos)) {
      return 0;
    }
    return availability.isolated().contains(nowNanos) ? 1 : 2;
  }

  private void publishSuspensions() {
    for (WorkerPlan worker : plan.workers()) {
      control.setSuspended(
          worker,
          faults.stream()
              .anyMatch(
                  applied ->
                      applied.endNanos() == OrderLog.NEVER && applied.suspends(worker.name())));
    }
  }
}
