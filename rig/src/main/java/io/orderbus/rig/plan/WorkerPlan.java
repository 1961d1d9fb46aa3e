package io.orderbus.rig.plan;

import io.orderbus.rig.workload.Zone;

/** One load generator process. {@code index} is its position in {@link LoadPlan#workers()}. */
public record WorkerPlan(int index, String name, Zone zone) {
  /** A stream's further producers in a zone are in a worker that {@link #hasManyClients}. */
  public static final int MAX_ORDINARY_CLIENT_COUNT = 64;

  static final String MANY_CLIENTS_KIND = "many-clients";

  /** Returns whether its clients stand for as many machines. */
  public boolean hasManyClients() {
    return name.startsWith(MANY_CLIENTS_KIND);
  }
}
