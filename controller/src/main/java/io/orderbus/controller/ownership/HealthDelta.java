package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.PathStatus;
import java.util.List;

/**
 * How a controller's {@link HealthReport} differs from the previous one on the same connection.
 * Each run of a node has a slot, a number that is valid within one run of the sender.
 *
 * @param isInitial whether the previous report counts as empty, as for the first delta of a
 *     connection
 * @param sequence one higher than that of the previous delta, unless {@code isInitial}
 * @param targetIdLists the distinct {@code reachableTargetIds} of {@code replacements}
 */
public record HealthDelta(
    boolean isInitial,
    long sequence,
    boolean complete,
    List<Integer> removedSlots,
    List<Replacement> replacements,
    List<List<String>> targetIdLists,
    List<Progress> progress) {

  /**
   * A run that is new, or whose heartbeat has changed in more than its {@link Progress}.
   *
   * @param heartbeat without {@code reachableTargetIds}
   * @param listIndex the index of those ids in {@code targetIdLists}
   */
  public record Replacement(int slot, Heartbeat heartbeat, long ageTicks, int listIndex) {}

  /** The values of an observation that change all the time under load. */
  public record Progress(
      int slot,
      long ageTicks,
      long metadataVersion,
      long recordedVersion,
      long sentBytesPerSecond) {

    static Progress of(int slot, Observation observation) {
      Heartbeat heartbeat = observation.heartbeat();
      return new Progress(
          slot,
          observation.ageTicks(),
          heartbeat.metadataVersion(),
          heartbeat.recordedVersion(),
          heartbeat.pathStatus().sentBytesPerSecond());
    }

    Observation applyTo(Observation previous) {
      Heartbeat heartbeat = previous.heartbeat();
      PathStatus path = heartbeat.pathStatus();
      return new Observation(
          new Heartbeat(
              heartbeat.node(),
              metadataVersion,
              recordedVersion,
              heartbeat.acceptsOlderMetadata(),
              heartbeat.draining(),
              heartbeat.reachableTargetIds(),
              heartbeat.unavailableStreamIds(),
              heartbeat.blockedStreamIds(),
              heartbeat.unreachableBrokerIds(),
              heartbeat.uploadState(),
              heartbeat.unaffectedStreamIds(),
              new PathStatus(
                  path.loopSaturated(),
                  path.backlogged(),
                  path.congested(),
                  path.failedTest(),
                  path.outperformed(),
                  path.slowToReceive(),
                  sentBytesPerSecond,
                  path.lateRoutes()),
              heartbeat.recordedTerm()),
          ageTicks);
    }
  }
}
