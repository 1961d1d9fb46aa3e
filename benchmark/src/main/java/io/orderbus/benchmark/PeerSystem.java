package io.orderbus.benchmark;

import io.orderbus.rig.bus.BusConnector;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.system.SystemUnderTest;
import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Selector.Role;
import io.orderbus.rig.workload.Topology;
import io.orderbus.rig.workload.Workload;
import io.orderbus.rig.workload.Zone;
import java.util.Arrays;
import java.util.List;

/** A peer, which has one node per zone. A node's id is the ordinal of its zone. Has no state. */
public abstract class PeerSystem implements SystemUnderTest, BusConnector {
  public static String getNodeName(int nodeId) {
    return "node-" + Zone.values()[nodeId];
  }

  @Override
  public final String getSystemName() {
    return getName();
  }

  @Override
  public final List<ServerPlan> planServers(Topology topology) {
    return Arrays.stream(Zone.values())
        .map(
            zone -> new ServerPlan(getNodeName(zone.ordinal()), zone, ServerPlan.Kind.BROKER, true))
        .toList();
  }

  /** Rejects faults of clients: the adapters have no cursor, fencing or outcome query. */
  @Override
  public final void checkWorkload(Workload workload) {
    for (Fault fault : workload.faults()) {
      Role role = fault.target().role();
      if (role != Role.OWNER && role != Role.BROKER && role != Role.SERVER) {
        throw new IllegalArgumentException(
            "faults[%d]: %s supports only targets with role: owner, broker or server"
                .formatted(workload.faults().indexOf(fault), getName()));
      }
    }
  }
}
