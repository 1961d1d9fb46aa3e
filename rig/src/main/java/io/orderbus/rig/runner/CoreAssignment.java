package io.orderbus.rig.runner;

import io.orderbus.rig.environment.CoreSet;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.workload.Zone;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a large machine's cores: first the delay line, then each zone, and last the object store
 * and the runner. On a small machine, all processes share all cores.
 */
record CoreAssignment(CoreSet cores, int delayLineCoreCount) {
  /** With fewer, a zone could not absorb a burst that the idle cores of the others can. */
  private static final int MIN_CORE_COUNT = 24;

  private static final int MIN_SHARED_CORE_COUNT = 2;

  CoreSet getDelayLineCores() {
    return getRange(0, delayLineCoreCount);
  }

  /** Returns the cores of {@code zone}, or for null those of the processes in no zone. */
  CoreSet getZoneCores(@Nullable Zone zone) {
    int zoneCount = Zone.values().length;
    int availableCount = cores.getCount() - delayLineCoreCount;
    int countPerZone = (availableCount - MIN_SHARED_CORE_COUNT) / zoneCount;
    if (zone == null) {
      return getRange(delayLineCoreCount + zoneCount * countPerZone, cores.getCount());
    }
    int fromIndex = delayLineCoreCount + zone.ordinal() * countPerZone;
    return getRange(fromIndex, fromIndex + countPerZone);
  }

  /** Returns the cores that the client processes of {@code zone} share during the traffic. */
  CoreSet getClientCores(Zone zone) {
    CoreSet zoneCores = getZoneCores(zone).sortByNumber();
    return isDivided()
        ? zoneCores.getRange(Math.ceilDiv(zoneCores.getCount(), 2), zoneCores.getCount())
        : cores;
  }

  /**
   * Returns the cores of {@code server} during the traffic. A zone's servers have the first two
   * thirds of its cores, so they share their last with the clients. Each server on the append path
   * has its first core to itself, if enough remain. See journal/background-threads.md.
   */
  CoreSet getServerCores(ServerPlan server, List<ServerPlan> servers) {
    if (!isDivided()) {
      return cores;
    }
    CoreSet zoneCores = getZoneCores(server.zone()).sortByNumber();
    int coreCount = Math.ceilDiv(2 * zoneCores.getCount(), 3);
    List<ServerPlan> exclusiveServers =
        servers.stream()
            .filter(other -> other.zone() == server.zone())
            .filter(other -> other.kind() != ServerPlan.Kind.COORDINATOR)
            .toList();
    int reservedCount =
        exclusiveServers.size() <= coreCount - MIN_SHARED_CORE_COUNT ? exclusiveServers.size() : 0;
    return new CoreSet(
        IntStream.range(0, coreCount)
            .filter(index -> index >= reservedCount || index == exclusiveServers.indexOf(server))
            .mapToObj(zoneCores.numbers()::get)
            .toList());
  }

  private boolean isDivided() {
    return cores.getCount() >= MIN_CORE_COUNT;
  }

  private CoreSet getRange(int fromIndex, int toIndex) {
    return isDivided() ? cores.getRange(fromIndex, toIndex) : cores;
  }
}
