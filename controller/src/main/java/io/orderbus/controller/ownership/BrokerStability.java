package io.orderbus.controller.ownership;

import io.orderbus.node.NodeConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Which brokers have been healthy for their hold-down period. Every controller tracks this, so it
 * survives a change of leader.
 *
 * <p>When no broker is healthy, the cluster is starting. Brokers that join soon afterwards have no
 * hold-down, so that the first one to start does not keep all streams.
 */
final class BrokerStability {
  static final long MIN_HOLD_DOWN_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long MAX_HOLD_DOWN_NANOS = Duration.ofMinutes(16).toNanos();
  private static final long STARTUP_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  /** A failure after a shorter healthy period belongs to the previous failure. */
  private static final long MIN_RELAPSE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A failure after this long beyond the hold-down is no relapse. */
  private static final long MAX_RELAPSE_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

  private static final long UNHEALTHY_BOOT_ID = 0;

  /** {@code bootId} has been healthy since {@code sinceNanos}. */
  private record History(long bootId, long sinceNanos, long holdDownNanos) {}

  private final Map<String, History> historiesById = new TreeMap<>();
  private long nowNanos;
  private long startupTimeNanos = -STARTUP_PERIOD_NANOS;

  void update(ClusterHealth health, long timeNanos) {
    nowNanos = timeNanos;
    List<NodeHealth> healthyBrokers = health.getHealthyBrokers();
    if (healthyBrokers.isEmpty() && health.getReportCount() == NodeConfig.CONTROLLER_COUNT) {
      startupTimeNanos = nowNanos;
      historiesById.clear();
    }
    Map<String, Long> healthyBootIds = new TreeMap<>();
    healthyBrokers.forEach(
        broker -> healthyBootIds.put(broker.getNodeId(), broker.info().bootId()));
    historiesById.replaceAll(
        (brokerId, history) -> {
          long bootId = healthyBootIds.getOrDefault(brokerId, UNHEALTHY_BOOT_ID);
          return bootId == history.bootId() ? history : restartHoldDown(history, bootId);
        });
    long initialHoldDownNanos = isStarting() ? 0 : MIN_HOLD_DOWN_NANOS;
    healthyBootIds.forEach(
        (brokerId, bootId) ->
            historiesById.putIfAbsent(
                brokerId, new History(bootId, nowNanos, initialHoldDownNanos)));
  }

  /** Records that a broker lost a stream because it could not commit, although it looks healthy. */
  void recordFailure(String brokerId) {
    historiesById.computeIfPresent(
        brokerId, (_, history) -> restartHoldDown(history, history.bootId()));
  }

  boolean isStable(NodeHealth broker) {
    History history = historiesById.get(broker.getNodeId());
    return history != null
        && history.bootId() == broker.info().bootId()
        && nowNanos - history.sinceNanos() >= history.holdDownNanos();
  }

  boolean isStarting() {
    return getTimeSinceStartupNanos() < STARTUP_PERIOD_NANOS;
  }

  long getTimeSinceStartupNanos() {
    return nowNanos - startupTimeNanos;
  }

  private History restartHoldDown(History history, long bootId) {
    long healthyNanos = history.bootId() == UNHEALTHY_BOOT_ID ? 0 : nowNanos - history.sinceNanos();
    long holdDownNanos = history.holdDownNanos();
    if (healthyNanos > holdDownNanos + MAX_RELAPSE_INTERVAL_NANOS) {
      holdDownNanos = 0;
    } else if (healthyNanos >= MIN_RELAPSE_INTERVAL_NANOS) {
      holdDownNanos *= 2;
    }
    return new History(
        bootId, nowNanos, Math.clamp(holdDownNanos, MIN_HOLD_DOWN_NANOS, MAX_HOLD_DOWN_NANOS));
  }
}
