package io.orderbus.controller.ownership;

import io.orderbus.node.NodeConfig;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which brokers have been healthy for their hold-down period. Every controller tracks this, so it
 * survives a change of leader.
 *
 * <p>When no broker is healthy, the cluster is starting. Brokers that join soon afterwards have no
 * hold-down, so that the first one to start does not keep all streams. If a run that was healthy
 * earlier recovers, it was an outage and no start, and the hold-downs apply again.
 */
final class BrokerStability {
  static final long MIN_HOLD_DOWN_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long MAX_HOLD_DOWN_NANOS = Duration.ofMinutes(16).toNanos();
  private static final long STARTUP_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();

  /** 2 s after a first failure. It doubles with the hold-down, so a flapping broker is avoided. */
  private static final int RECOVERY_PERIODS_PER_HOLD_DOWN = 15;

  /** A failure after a shorter healthy period belongs to the previous failure. */
  private static final long MIN_RECURRENCE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** A failure after this long beyond the hold-down counts as a first failure. */
  private static final long MAX_RECURRENCE_INTERVAL_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * {@code bootId} is the last run that was healthy, and has its state since {@code sinceNanos}.
   *
   * @param isNewRun whether that run has not failed since it started
   */
  private record History(
      long bootId, boolean healthy, long sinceNanos, Backoff holdDown, boolean isNewRun) {}

  private final Map<String, History> historiesById = new TreeMap<>();
  private final Set<Long> bootIdsBeforeStartup = new TreeSet<>();
  private final Set<Long> bootIdsSinceStartup = new HashSet<>();
  private final List<BrokerComparison> comparisons;
  private final Set<String> zonesWithFailedPath = new TreeSet<>();
  private long nowNanos;
  private long startupTimeNanos = -STARTUP_PERIOD_NANOS;

  BrokerStability(List<BrokerComparison> comparisons) {
    this.comparisons = comparisons;
  }

  void update(ClusterHealth health, long timeNanos) {
    nowNanos = timeNanos;
    List<NodeHealth> brokers = health.getHealthyBrokers();
    comparisons.forEach(comparison -> comparison.updateBrokers(health, nowNanos));
    zonesWithFailedPath.clear();
    health.getUpBrokers().stream()
        .filter(this::hasFailedPath)
        .forEach(broker -> zonesWithFailedPath.add(broker.info().zone()));
    Map<String, Long> healthyBootIds = new TreeMap<>();
    brokers.forEach(broker -> healthyBootIds.put(broker.getNodeId(), broker.info().bootId()));
    if (healthyBootIds.isEmpty() && health.getReportCount() == NodeConfig.CONTROLLER_COUNT) {
      startupTimeNanos = nowNanos;
      bootIdsBeforeStartup.clear();
      bootIdsSinceStartup.clear();
      historiesById.values().forEach(history -> bootIdsBeforeStartup.add(history.bootId()));
    } else if (healthyBootIds.values().stream().anyMatch(bootIdsBeforeStartup::contains)) {
      startupTimeNanos = -STARTUP_PERIOD_NANOS;
    }
    if (isStarting()) {
      bootIdsSinceStartup.addAll(healthyBootIds.values());
    }
    historiesById.replaceAll(
        (brokerId, history) ->
            history.healthy() && !healthyBootIds.containsKey(brokerId)
                ? restartHoldDown(history, history.bootId(), /* healthy= */ false)
                : history);
    healthyBootIds.forEach(
        (brokerId, bootId) ->
            historiesById.compute(brokerId, (_, history) -> recordHealthyRun(history, bootId)));
    // Repeated for as long as the fault lasts, so the hold-down starts at its end.
    brokers.stream()
        .filter(broker -> findFailedDuty(broker).isPresent())
        .forEach(broker -> recordFailure(broker.getNodeId()));
  }

  /** Records that a broker could not commit or has failed a duty, although it looks healthy. */
  void recordFailure(String brokerId) {
    historiesById.computeIfPresent(
        brokerId, (_, history) -> restartHoldDown(history, history.bootId(), history.healthy()));
  }

  /** Returns a duty for which {@code broker} should give up its streams. */
  Optional<BrokerDuty> findFailedDuty(NodeHealth broker) {
    return findFailedDuty(broker, _ -> true);
  }

  /** The same, among the duties that satisfy {@code filter}. */
  Optional<BrokerDuty> findFailedDuty(NodeHealth broker, Predicate<BrokerDuty> filter) {
    for (BrokerComparison comparison : comparisons) {
      if (comparison.isFaulty(broker) && filter.test(comparison.getDuty())) {
        return Optional.of(comparison.getDuty());
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code broker} has shown that its path to the targets carries no stream. */
  boolean hasFailedPath(NodeHealth broker) {
    return broker.getPathStatus().failedTest()
        || findFailedDuty(broker).equals(Optional.of(BrokerDuty.SEND));
  }

  /** An idle broker looks healthy, although it may share its uplink with one that has failed. */
  boolean sharesZoneWithFailedPath(NodeHealth broker) {
    return zonesWithFailedPath.contains(broker.info().zone());
  }

  /** Returns whether {@code broker} has been healthy for its hold-down. */
  boolean isStable(NodeHealth broker) {
    return isHealthyForHoldDownPart(broker, 1);
  }

  /**
   * Returns whether {@code broker} may take streams that its group has no other capacity for. A
   * restart ends a crash, but only time shows that a partition or a pause has ended. So only a new
   * run recovers before the end of its hold-down.
   */
  boolean hasRecovered(NodeHealth broker) {
    History history = historiesById.get(broker.getNodeId());
    boolean isNewRun = history != null && history.isNewRun();
    return isHealthyForHoldDownPart(broker, isNewRun ? RECOVERY_PERIODS_PER_HOLD_DOWN : 1);
  }

  /** Returns whether the cluster is starting, and the run {@code bootId} ended before that. */
  boolean precedesStartup(long bootId) {
    return isStarting() && !bootIdsSinceStartup.contains(bootId);
  }

  private boolean isHealthyForHoldDownPart(NodeHealth broker, int partCount) {
    History history = historiesById.get(broker.getNodeId());
    return history != null
        && !broker.getPathStatus().failedTest()
        && comparisons.stream().noneMatch(comparison -> comparison.isSuspect(broker))
        && history.healthy()
        && history.bootId() == broker.info().bootId()
        && nowNanos - history.sinceNanos() >= history.holdDown().getDelayNanos() / partCount;
  }

  boolean isStarting() {
    return getTimeSinceStartupNanos() < STARTUP_PERIOD_NANOS;
  }

  long getTimeSinceStartupNanos() {
    return nowNanos - startupTimeNanos;
  }

  private History recordHealthyRun(@Nullable History history, long bootId) {
    if (history == null || (isStarting() && bootIdsBeforeStartup.contains(history.bootId()))) {
      Backoff holdDown = new Backoff(MIN_HOLD_DOWN_NANOS, MAX_HOLD_DOWN_NANOS);
      if (!isStarting()) {
        holdDown.increaseDelay();
      }
      return new History(bootId, /* healthy= */ true, nowNanos, holdDown, /* isNewRun= */ true);
    }
    return history.healthy() && history.bootId() == bootId
        ? history
        : restartHoldDown(history, bootId, /* healthy= */ true);
  }

  private History restartHoldDown(History history, long bootId, boolean healthy) {
    long healthyNanos = history.healthy() ? nowNanos - history.sinceNanos() : 0;
    Backoff holdDown = history.holdDown();
    if (healthyNanos > holdDown.getDelayNanos() + MAX_RECURRENCE_INTERVAL_NANOS) {
      holdDown.reset();
    }
    if (healthyNanos >= MIN_RECURRENCE_INTERVAL_NANOS || holdDown.getDelayNanos() == 0) {
      holdDown.increaseDelay();
    }
    boolean isNewRun =
        bootId != history.bootId()
            || (history.isNewRun() && healthyNanos < MIN_RECURRENCE_INTERVAL_NANOS);
    return new History(bootId, healthy, nowNanos, holdDown, isNewRun);
  }
}
