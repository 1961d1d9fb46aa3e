package io.orderbus.rig.plan;

import io.orderbus.rig.workload.Zone;

/** One load generator process. {@code index} is its position in {@link LoadPlan#workers()}. */
public record WorkerPlan(int index, String name, Zone zone) {}
