package io.orderbus.rig.history;

import io.orderbus.rig.history.Intervals.Interval;
import io.orderbus.rig.plan.WorkerPlan;
import io.orderbus.rig.workload.Zone;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The faults applied so far, and the zone of each server by process name. */
public record FaultTimeline(List<AppliedFault> faults, Map<String, Zone> serverZones) {
  private static final long ISOLATION_AFTER_HEAL_NANOS = 5_000_000_000L;

  /** Derives the availability of {@code worker}, whose processes started at {@code startTimes}. */
  public Availability computeAvailability(WorkerPlan worker, List<Long> startTimes) {
    List<Interval> suspended = findSuspensions(worker, startTimes);
    List<Interval> separated = findSeparations(worker);
    List<Interval> isolated = separated.stream().map(FaultTimeline::extendToIsolation).toList();
    return new Availability(
        new Intervals(suspended),
        new Intervals(separated),
        new Intervals(isolated),
        new Intervals(Stream.concat(suspended.stream(), isolated.stream()).toList()));
  }

  private static Interval extendToIsolation(Interval separation) {
    return separation.endNanos() == OrderLog.NEVER
        ? separation
        : new Interval(separation.startNanos(), separation.endNanos() + ISOLATION_AFTER_HEAL_NANOS);
  }

  /** A suspension lasts until the worker has recorded that it runs again. */
  private List<Interval> findSuspensions(WorkerPlan worker, List<Long> startTimes) {
    List<Interval> suspensions = new ArrayList<>();
    for (AppliedFault applied : faults) {
      if (applied.suspends(worker.name())) {
        long restartNanos =
            startTimes.stream()
                .filter(startNanos -> startNanos > applied.startNanos())
                .findFirst()
                .orElse(OrderLog.NEVER);
        suspensions.add(
            new Interval(applied.startNanos(), Math.max(restartNanos, applied.endNanos())));
      }
    }
    return suspensions;
  }

  private List<Interval> findSeparations(WorkerPlan worker) {
    long[] edges =
        faults.stream()
            .flatMapToLong(applied -> LongStream.of(applied.startNanos(), applied.endNanos()))
            .sorted()
            .distinct()
            .toArray();
    List<Interval> separations = new ArrayList<>();
    for (int i = 0; i + 1 < edges.length; i++) {
      if (isSeparated(worker, edges[i])) {
        separations.add(new Interval(edges[i], edges[i + 1]));
      }
    }
    return separations;
  }

  /**
   * A worker is separated if it is cut from every server of the other zones, and every server of
   * its own zone is cut either from the worker or from all of those.
   */
  private boolean isSeparated(WorkerPlan worker, long timeNanos) {
    List<String> localServers = new ArrayList<>();
    List<String> remoteServers = new ArrayList<>();
    serverZones.forEach(
        (name, zone) -> (zone == worker.zone() ? localServers : remoteServers).add(name));
    return !remoteServers.isEmpty()
        && isCutFromAll(worker.name(), remoteServers, timeNanos)
        && localServers.stream()
            .allMatch(
                server ->
                    isCutFromAll(server, List.of(worker.name()), timeNanos)
                        || isCutFromAll(server, remoteServers, timeNanos));
  }

  private boolean isCutFromAll(String name, List<String> otherNames, long timeNanos) {
    List<AppliedFault> activeFaults =
        faults.stream()
            .filter(applied -> applied.startNanos() <= timeNanos && timeNanos < applied.endNanos())
            .toList();
    return otherNames.stream()
        .allMatch(other -> activeFaults.stream().anyMatch(fault -> fault.separates(name, other)));
  }
}
