package io.orderbus.rig.runner;

import io.orderbus.rig.environment.CoreSet;
import io.orderbus.rig.workload.Zone;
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

  private CoreSet getRange(int fromIndex, int toIndex) {
    return cores.getCount() < MIN_CORE_COUNT ? cores : cores.getRange(fromIndex, toIndex);
  }
}
