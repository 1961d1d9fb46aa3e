package io.orderbus.rig.history;

import io.orderbus.rig.plan.LoadPlan;
import io.orderbus.rig.plan.WorkerPlan;
import java.util.List;

/**
 * The complete record of a run. It is valid until the history directory is deleted.
 *
 * @param errors the phases of the run that timed out
 */
public record RunHistory(
    String workloadName,
    String systemName,
    LoadPlan plan,
    HistoryFiles files,
    FaultTimeline timeline,
    List<String> errors) {

  /** The time after {@code duration} in which orders must resolve and readers reach the end. */
  public static final long DRAIN_TIMEOUT_NANOS = 60_000_000_000L;

  public Availability computeAvailability(WorkerPlan worker) {
    return timeline.computeAvailability(worker, files.readWorkerStarts(worker));
  }
}
