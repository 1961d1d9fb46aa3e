package io.orderbus.rig.system;

import io.orderbus.rig.workload.Zone;

/**
 * One process of the system under test.
 *
 * @param usesDisk false if the process keeps no data, so that disk faults need no preparation
 */
public record ServerPlan(String name, Zone zone, Kind kind, boolean usesDisk) {
  /** The selector role that the process can have. */
  public enum Kind {
    BROKER,
    STORAGE,
    COORDINATOR
  }
}
