package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains one broker for a while, if it cannot carry a load that another broker carries with ease,
 * or if all its packets are late. Its streams and clients then move as in a graceful stop. See
 * journal/slow-broker.md.
 */
final class SlowBrokerDrain {
  private static final Logger LOG = LoggerFactory.getLogger(SlowBrokerDrain.class);
  private static final long GRACE_PERIOD_NANOS = Duration.ofMillis(200).toNanos();

  /** The group's other brokers may take this long for the backlog that they inherit. */
  private static final long CATCH_UP_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * After a node's failure or return, brokers catch up and warm up, which says nothing about their
   * speed. And a broker that was saturated within this time has no capacity for another's load.
   */
  private static final long SETTLING_NANOS = Duration.ofSeconds(20).toNanos();

  private static final Duration MIN_DRAIN = Duration.ofSeconds(30);

  /** An early return costs less: late routes are detected again before a write is refused. */
  private static final Duration MIN_LATE_ROUTE_DRAIN = Duration.ofSeconds(10);

  private static final Duration MAX_DRAIN = Duration.ofMinutes(16);

  /** About the time in which the streams' weights follow a falling load. */
  private static final double PEAK_DECAY_NANOS = (double) Duration.ofMinutes(1).toNanos();

  private static final class History {
    final Backoff holdDown = new Backoff(MIN_DRAIN, MAX_DRAIN);
    final Backoff lateRouteHoldDown = new Backoff(MIN_LATE_ROUTE_DRAIN, MAX_DRAIN);
    double peakBytesPerSecond;
    long keptUpNanos;
    long saturatedNanos = -SETTLING_NANOS;

    History(long nowNanos) {
      keptUpNanos = nowNanos;
    }
  }

  private record Drain(NodeInfo run, List<String> peerIds, Backoff holdDown) {}

  private final Map<NodeInfo, History> historiesByRun = new HashMap<>();
  private final Map<String, NodeStatus> statusesByNodeId = new HashMap<>();
  private final ClusterMetadata metadata;
  private @Nullable Drain drain;
  private String lastDrainedId = "";
  private long statusChangeNanos = -SETTLING_NANOS;
  private long nowNanos;

  SlowBrokerDrain(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  boolean isDrained(NodeInfo run) {
    return drain != null && drain.run.equals(run);
  }

  /** Every controller calls it with each new {@code health}. It can end the drain. */
  void updateBrokers(ClusterHealth health, long timeNanos) {
    double decay = Math.exp((double) (nowNanos - timeNanos) / PEAK_DECAY_NANOS);
    nowNanos = timeNanos;
    metadata.getNodes().forEach(this::recordStatus);
    historiesByRun
        .keySet()
        .removeIf(
            run -> health.findNode(run.nodeId()).filter(node -> node.info().equals(run)).isEmpty());
    for (NodeHealth broker : health.getUpBrokers()) {
      History history = historiesByRun.computeIfAbsent(broker.info(), _ -> new History(nowNanos));
      PathStatus status = broker.getPathStatus();
      history.peakBytesPerSecond =
          Math.max(decay * history.peakBytesPerSecond, (double) status.sentBytesPerSecond());
      if (!status.backlogged()) {
        history.keptUpNanos = nowNanos;
      }
      if (status.isOverloaded()) {
        history.saturatedNanos = nowNanos;
      }
    }
    // Even a slow broker is capacity, which its group may now need.
    if (drain != null
        && !(drain.holdDown.isHeldDown(nowNanos)
            && areAllUp(health, drain.peerIds, peer -> !isBackloggedFor(peer, CATCH_UP_NANOS)))) {
      LOG.info("The drain of the slow broker {} has ended", drain.run.nodeId());
      drain = null;
    }
  }

  /** The leader calls it in each plan. It can start a drain. */
  void planDrain(ClusterHealth health, BrokerStability stability, Supplier<LoadModel> loadSource) {
    for (NodeHealth broker : health.getUpBrokers()) {
      History history = historiesByRun.get(broker.info());
      if (drain != null
          || history == null
          || history.holdDown.isHeldDown(nowNanos)
          || history.lateRouteHoldDown.isHeldDown(nowNanos)) {
        continue;
      }
      if (broker.getPathStatus().lateRoutes() == PathStatus.LateRoutes.ALL
          && stability.findFailedDuty(broker, BrokerDuty.SEND::equals).isPresent()) {
        List<String> peerIds = loadSource.get().getFollowerIds(broker);
        if (!peerIds.isEmpty() && areAllUp(health, peerIds, BrokerDuty.SEND::isWorking)) {
          startDrain(
              broker, history.lateRouteHoldDown, peerIds, "its packets are late on all routes");
        }
      } else if (nowNanos - statusChangeNanos >= SETTLING_NANOS
          && isBackloggedFor(broker, GRACE_PERIOD_NANOS)) {
        LoadModel loads = loadSource.get();
        List<String> peerIds = loads.getFollowerIds(broker);
        if (peerIds.size() > 1
            && areAllUp(health, peerIds, this::hasSpareCapacity)
            && health.getHealthyBrokers().stream()
                .anyMatch(other -> outperforms(other, broker, loads))) {
          startDrain(
              broker,
              history.holdDown,
              peerIds,
              "it cannot keep up with less load than another broker carries");
        }
      }
    }
  }

  private void startDrain(NodeHealth broker, Backoff holdDown, List<String> peerIds, String cause) {
    holdDown.startHoldDown(nowNanos);
    lastDrainedId = broker.getNodeId();
    drain = new Drain(broker.info(), peerIds, holdDown);
    LOG.warn(
        "Draining broker {} for {} s: {}",
        broker.getNodeId(),
        Duration.ofNanos(holdDown.getDelayNanos()).toSeconds(),
        cause);
  }

  private void recordStatus(NodeMetadata node) {
    String nodeId = node.info().nodeId();
    NodeStatus previous = statusesByNodeId.put(nodeId, node.status());
    boolean isOwnChange =
        nodeId.equals(lastDrainedId)
            && previous != NodeStatus.DOWN
            && node.status() != NodeStatus.DOWN;
    if (previous != null && previous != node.status() && !isOwnChange) {
      statusChangeNanos = nowNanos;
    }
  }

  private boolean isBackloggedFor(NodeHealth broker, long durationNanos) {
    History history = historiesByRun.get(broker.info());
    return history != null && nowNanos - history.keptUpNanos > durationNanos;
  }

  /** Near its capacity, a broker is saturated only at times. */
  private boolean hasSpareCapacity(NodeHealth broker) {
    History history = historiesByRun.get(broker.info());
    return history != null
        && !broker.getPathStatus().loopSaturated()
        && nowNanos - history.saturatedNanos >= SETTLING_NANOS;
  }

  /**
   * The weights miss a sudden surge, and sent bytes miss an owner's other work, so both must agree.
   */
  private boolean outperforms(NodeHealth other, NodeHealth broker, LoadModel loads) {
    PathStatus status = other.getPathStatus();
    return hasSpareCapacity(other)
        && status.sentBytesPerSecond()
            >= Math.max(
                PathStatus.REFERENCE_BYTES_PER_SECOND, broker.getPathStatus().sentBytesPerSecond())
        && computeCarriedLoad(other, loads) >= computeCarriedLoad(broker, loads);
  }

  /** Returns the broker's load, reduced by as much as its traffic has fallen. */
  private double computeCarriedLoad(NodeHealth broker, LoadModel loads) {
    History history = historiesByRun.get(broker.info());
    double peakBytesPerSecond = history == null ? 0 : history.peakBytesPerSecond;
    return loads.getBrokerLoad(broker)
        * (double) broker.getPathStatus().sentBytesPerSecond()
        / Math.max(1, peakBytesPerSecond);
  }

  private static boolean areAllUp(
      ClusterHealth health, List<String> brokerIds, Predicate<NodeHealth> condition) {
    return brokerIds.stream()
        .allMatch(
            id ->
                health
                    .findNode(id)
                    .filter(node -> node.status() == NodeStatus.UP && condition.test(node))
                    .isPresent());
  }
}
