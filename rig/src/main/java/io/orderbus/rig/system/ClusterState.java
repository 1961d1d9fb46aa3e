package io.orderbus.rig.system;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The assignments of a cluster at one moment. Servers are identified by {@link ServerPlan#name()}.
 *
 * @param coordinator null if the system has none
 * @param streamsByName the streams that have an owner
 * @param isHealthy whether every server is up, and every stream is writable on a full ensemble
 */
public record ClusterState(
    @Nullable String coordinator, Map<String, StreamState> streamsByName, boolean isHealthy) {

  /** The broker that orders a stream, and the servers that get its new WAL entries. */
  public record StreamState(String owner, List<String> walHolders) {}
}
