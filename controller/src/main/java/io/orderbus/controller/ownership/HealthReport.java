package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.metadata.NodeInfo;
import java.util.List;

/**
 * What one controller hears.
 *
 * @param complete whether the controller suspects every run that is not listed. False for a while
 *     after it started or was paused, since nodes need time to connect.
 * @param observations one for each connection that had a heartbeat within the failure timeout
 */
public record HealthReport(boolean complete, List<Observation> observations) {
  /** The last heartbeat of a connection, and the number of ticks since it arrived. */
  public record Observation(Heartbeat heartbeat, long ageTicks) {}

  List<NodeInfo> getRuns() {
    return observations.stream().map(observation -> observation.heartbeat().node()).toList();
  }
}
