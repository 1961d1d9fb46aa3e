package io.orderbus.rig.plan;

import io.orderbus.rig.workload.Zone;

/** One load generator process. {@code index} is its position in {@link LoadPlan#workers()}. */
public record WorkerPlan(int index, String name, Zone zone) {
  static final String READERS_KIND = "readers";

  /** Returns whether it runs the readers that have their own clients, and nothing else. */
  public boolean hasOnlyReaders() {
    return name.startsWith(READERS_KIND);
  }
}
