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

  /** Returns how many of {@code cores} a second region gets for itself: a quarter, or none. */
  static int countRemoteCores(CoreSet cores) {
    int count = cores.getCount() / 4;
    return cores.getCount() - count >= MIN_CORE_COUNT ? count : 0;
  }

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
  CoreSet getClientCores(Zone zone, List<ServerPlan> servers) {
    CoreSet zoneCores = getZoneCores(zone).sortByNumber();
    return isDivided()
        ? zoneCores.getRange(getServerCoreCount(zone, servers), zoneCores.getCount())
        : cores;
  }

  /**
   * Returns the cores of {@code server} during the traffic. A zone's servers share the cores that
   * its clients leave, except that each broker and target has its first core to itself, if enough
   * remain.
   */
  CoreSet getServerCores(ServerPlan server, List<ServerPlan> servers) {
    if (!isDivided()) {
      return cores;
    }
    CoreSet zoneCores = getZoneCores(server.zone()).sortByNumber();
    int coreCount = getServerCoreCount(server.zone(), servers);
    List<ServerPlan> dataServers = getDataServers(server.zone(), servers);
    int reservedCount =
        dataServers.size() <= coreCount - MIN_SHARED_CORE_COUNT ? dataServers.size() : 0;
    return new CoreSet(
        IntStream.range(0, coreCount)
            .filter(index -> index >= reservedCount || index == dataServers.indexOf(server))
            .mapToObj(zoneCores.numbers()::get)
            .toList());
  }

  /** Returns half of the zone's cores, or up to two thirds if the reserved ones need that. */
  private int getServerCoreCount(Zone zone, List<ServerPlan> servers) {
    int zoneCount = getZoneCores(zone).getCount();
    return Math.clamp(
        getDataServers(zone, servers).size() + (long) MIN_SHARED_CORE_COUNT,
        Math.ceilDiv(zoneCount, 2),
        Math.ceilDiv(2 * zoneCount, 3));
  }

  private static List<ServerPlan> getDataServers(Zone zone, List<ServerPlan> servers) {
    return servers.stream()
        .filter(server -> server.zone() == zone && server.kind() != ServerPlan.Kind.COORDINATOR)
        .toList();
  }

  boolean isDivided() {
    return cores.getCount() >= MIN_CORE_COUNT;
  }

  private CoreSet getRange(int fromIndex, int toIndex) {
    return isDivided() ? cores.getRange(fromIndex, toIndex) : cores;
  }
}
