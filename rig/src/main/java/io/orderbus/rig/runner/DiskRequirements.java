package io.orderbus.rig.runner;

import io.orderbus.rig.environment.EnvironmentException;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.system.ServerPlan.Kind;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Fault.Action;
import io.orderbus.rig.workload.Fault.Disk;
import io.orderbus.rig.workload.Selector;
import java.util.List;

/**
 * The disk faults that a server must be prepared for before it starts. Selectors are resolved only
 * later, so this covers every fault that could select the server.
 */
record DiskRequirements(boolean powerLoss, boolean syncDelay, boolean snapshot) {
  static final DiskRequirements NONE = new DiskRequirements(false, false, false);

  static DiskRequirements of(ServerPlan server, List<Fault> faults) {
    if (!server.usesDisk()) {
      return NONE;
    }
    List<Fault> possible = faults.stream().filter(f -> canSelect(f.target(), server)).toList();
    return new DiskRequirements(
        // A disk that is replaced afterwards need not lose its unsynced writes first.
        possible.stream().anyMatch(f -> f.action() == Action.POWER_LOSS && f.disk() == Disk.SAME),
        possible.stream().anyMatch(f -> f.action() == Action.SLOW_DISK),
        possible.stream().anyMatch(f -> f.disk() == Disk.OLD));
  }

  /** Throws if a disk fault selects the object store, whose durability is an assumption. */
  static void checkFaults(List<Fault> faults) {
    for (Fault fault : faults) {
      if (fault.target().role() == Selector.Role.OBJECT_STORE
          && (fault.action() == Action.SLOW_DISK || fault.disk() != Disk.SAME)) {
        throw new EnvironmentException(
            "faults[%d]: slow_disk, disk: empty and disk: old do not apply to role: object_store"
                .formatted(faults.indexOf(fault)));
      }
    }
  }

  private static boolean canSelect(Selector selector, ServerPlan server) {
    if (selector.zone() != null && selector.zone() != server.zone()) {
      return false;
    }
    return switch (selector.role()) {
      case null -> true;
      case SERVER -> true;
      case OWNER, BROKER -> server.kind() == Kind.BROKER;
      case STORAGE -> server.kind() == Kind.STORAGE;
      case COORDINATOR -> server.kind() == Kind.COORDINATOR;
      case PRODUCER, MATCHER, OBJECT_STORE -> false;
    };
  }
}
