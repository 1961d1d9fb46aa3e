package io.orderbus.rig.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the runner observed of the servers. It is reported, but the history checker does not use it.
 *
 * @param ownershipSamples may repeat a stream's owner
 * @param serverCpuCores the mean CPU use of all servers together
 * @param floorSamples empty if the floor was not measured
 * @param emulatedSyncMicros null unless the disks were memory with this delay per sync
 * @param clockErrorMicros null on one machine; otherwise a bound on the error of any worker's clock
 * @param resourceUsage null unless the rig started every process
 * @param errors failures of the run itself, such as a crashed process; any of them fails the run
 */
public record ServerObservations(
    List<OwnershipSample> ownershipSamples,
    @Nullable Double serverCpuCores,
    List<FloorSample> floorSamples,
    @Nullable Long emulatedSyncMicros,
    @Nullable Long clockErrorMicros,
    @Nullable ResourceUsage resourceUsage,
    List<String> errors) {

  /** Creates observations of a run on one machine, without its resource usage. */
  public ServerObservations(
      List<OwnershipSample> ownershipSamples,
      @Nullable Double serverCpuCores,
      List<FloorSample> floorSamples,
      @Nullable Long emulatedSyncMicros,
      List<String> errors) {
    this(ownershipSamples, serverCpuCores, floorSamples, emulatedSyncMicros, null, null, errors);
  }

  /** Creates observations of a real disk, without a floor. */
  public ServerObservations(
      List<OwnershipSample> ownershipSamples,
      @Nullable Double serverCpuCores,
      List<String> errors) {
    this(ownershipSamples, serverCpuCores, List.of(), null, errors);
  }

  /** Returns each stream's first sample and those that name a new owner, in time order. */
  List<OwnershipSample> getOwnershipPeriods() {
    Map<Integer, String> ownersByStream = new HashMap<>();
    List<OwnershipSample> periods = new ArrayList<>();
    for (OwnershipSample sample :
        ownershipSamples.stream()
            .sorted(Comparator.comparingLong(OwnershipSample::timeNanos))
            .toList()) {
      if (!sample.broker().equals(ownersByStream.put(sample.stream(), sample.broker()))) {
        periods.add(sample);
      }
    }
    return periods;
  }

  /** Returns the periods that replace an earlier owner. */
  List<OwnershipSample> getOwnerChanges() {
    Map<Integer, OwnershipSample> firstPeriods = new HashMap<>();
    List<OwnershipSample> changes = new ArrayList<>();
    for (OwnershipSample period : getOwnershipPeriods()) {
      if (firstPeriods.putIfAbsent(period.stream(), period) != null) {
        changes.add(period);
      }
    }
    return changes;
  }
}
