package io.orderbus.rig.plan;

import io.orderbus.rig.workload.StreamGroup;
import io.orderbus.rig.workload.Workload;
import java.util.List;

/** The streams, clients and worker processes of a run, with every rate times {@code rateFactor}. */
public record LoadPlan(
    Workload workload, double rateFactor, List<StreamPlan> streams, List<WorkerPlan> workers) {

  public static LoadPlan create(Workload workload, double rateFactor) {
    return create(workload, rateFactor, 1);
  }

  /** Divides the streams by load into {@code shardCount} sets, each with its own workers. */
  public static LoadPlan create(Workload workload, double rateFactor, int shardCount) {
    if (!(rateFactor > 0) || Double.isInfinite(rateFactor)) {
      throw new IllegalArgumentException("rateFactor must be above 0: rateFactor=" + rateFactor);
    }
    return new LoadPlanner(workload, rateFactor, shardCount).createPlan();
  }

  /** Returns the mean rate of orders plus outputs over all streams, with the ramp at 1. */
  public double getRecordsPerSecond() {
    return rateFactor
        * workload.streamGroups().stream().mapToDouble(StreamGroup::getRecordsPerSecond).sum();
  }
}
