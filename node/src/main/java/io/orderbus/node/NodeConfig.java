package io.orderbus.node;

import io.orderbus.protocol.Address;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.health.NodeCondition.Setting;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The settings that every server has.
 *
 * @param advertise the address at which other processes reach {@code listen}
 * @param controllers the address of each controller, by node id
 * @param failureTimeout how long a node may be silent before it is replaced
 */
public record NodeConfig(
    String clusterId,
    String nodeId,
    String zone,
    Address listen,
    Address advertise,
    Map<String, Address> controllers,
    Duration failureTimeout) {
  public static final int CONTROLLER_COUNT = 3;
  public static final Duration DEFAULT_FAILURE_TIMEOUT = Duration.ofMillis(200);

  private static final Duration MIN_FAILURE_TIMEOUT = Duration.ofMillis(100);
  private static final Duration MAX_FAILURE_TIMEOUT = Duration.ofSeconds(10);
  private static final int HEARTBEATS_PER_FAILURE_TIMEOUT = 8;

  public NodeConfig {
    Limits.checkName("cluster_id", clusterId);
    Limits.checkName("node_id", nodeId);
    Limits.checkName("zone", zone);
    if (controllers.size() != CONTROLLER_COUNT) {
      throw new IllegalArgumentException(
          "controllers must have %d entries, not %d"
              .formatted(CONTROLLER_COUNT, controllers.size()));
    }
    controllers.keySet().forEach(id -> Limits.checkName("controller id", id));
    controllers = Collections.unmodifiableMap(new TreeMap<>(controllers));
    if (failureTimeout.compareTo(MIN_FAILURE_TIMEOUT) < 0) {
      throw new IllegalArgumentException(
          "failure_timeout=%dms is below %dms"
              .formatted(failureTimeout.toMillis(), MIN_FAILURE_TIMEOUT.toMillis()));
    }
    if (failureTimeout.compareTo(MAX_FAILURE_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "failure_timeout=%dms is above %ds: writes would stall that long after a failure"
              .formatted(failureTimeout.toMillis(), MAX_FAILURE_TIMEOUT.toSeconds()));
    }
  }

  public long getHeartbeatIntervalNanos() {
    return failureTimeout.toNanos() / HEARTBEATS_PER_FAILURE_TIMEOUT;
  }

  /** Returns how long a connection may be silent before it is aborted. */
  public Duration getIdleTimeout() {
    return failureTimeout.multipliedBy(2);
  }

  /** Returns the settings that must be equal on all nodes. Addresses may differ between zones. */
  public List<Setting> listSharedSettings() {
    return List.of(
        new Setting("failure_timeout", failureTimeout.toMillis() + "ms"),
        new Setting("controllers", String.join(",", controllers.keySet())));
  }

  /** Returns the identity of a new run of this node. */
  public NodeInfo createNodeInfo(Role role, long diskId, RandomGenerator random) {
    return new NodeInfo(nodeId, role, zone, advertise, random.nextLong(1, Long.MAX_VALUE), diskId);
  }
}
