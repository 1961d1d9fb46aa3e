package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Selects the next owner of the streams that must leave theirs, within one round. */
final class OwnerSelector {
  /** A failed path counts as failed takeovers, so such a broker is still tried in the end. */
  private static final int FAILURES_PER_FAILED_PATH = 2;

  /** Without a limit, the last brokers that never failed would get all streams, and fail too. */
  private static final int MAX_FAIR_SHARES = 3;

  private static final double MAX_LOAD_RATIO = 1.3;

  // The reasons to avoid a broker. Each outweighs all lower ones.
  private static final int NO_WARM_FOLLOWER = 1;
  private static final int HOLD_DOWN = 1 << 1;
  private static final int LACK_OF_CAPACITY = 1 << 2;
  private static final int UPLOAD_SUSPECT = 1 << 3;
  private static final int FAILED_DUTY = 1 << 4;
  private static final int FAILED_TEST = 1 << 5;
  private static final int FAILURE = 1 << 6;

  private final ClusterMetadata metadata;
  private final AssignmentRound round;
  private final BrokerStability stability;
  private final BrokerComparison uploads;
  private final Map<NodeHealth, Integer> healthPenalties = new HashMap<>();
  private final Map<String, List<NodeHealth>> followersByOwnerId = new HashMap<>();

  OwnerSelector(
      ClusterMetadata metadata,
      AssignmentRound round,
      BrokerStability stability,
      BrokerComparison uploads) {
    this.metadata = metadata;
    this.round = round;
    this.stability = stability;
    this.uploads = uploads;
  }

  /** Returns the best of the stream's candidates that satisfy {@code filter}. */
  Optional<NodeHealth> selectOwner(
      StreamIndex.Entry entry, StreamOutage outage, Predicate<NodeHealth> filter) {
    Set<NodeHealth> candidates = round.getCandidates(entry.stream);
    if (candidates.isEmpty()) {
      return Optional.empty();
    }
    List<NodeHealth> followers = getWarmFollowers(entry.stream);
    Predicate<NodeHealth> lacksCapacity = createCapacityTest(entry);
    ToIntFunction<NodeHealth> getPenalty =
        broker -> {
          boolean isFollower = followers.contains(broker);
          int penalty = healthPenalties.computeIfAbsent(broker, this::computeHealthPenalty);
          // Otherwise the last stable broker of a group would own all of the group's load.
          if (isFollower && entry.weight > 1 && stability.hasRecovered(broker)) {
            penalty &= ~HOLD_DOWN;
          }
          return penalty
              + outage.getFailureCount(broker.getNodeId()) * FAILURE
              + (lacksCapacity.test(broker) ? LACK_OF_CAPACITY : 0)
              + (isFollower ? 0 : NO_WARM_FOLLOWER);
        };
    // Only a follower can have no penalty, so most failovers need not rank the other brokers.
    return selectBest(
            followers,
            filter.and(candidates::contains).and(broker -> getPenalty.applyAsInt(broker) == 0),
            getPenalty)
        .or(() -> selectBest(candidates, filter, getPenalty));
  }

  /** Returns the stream's followers that have its tail cached. */
  List<NodeHealth> getWarmFollowers(StreamMetadata stream) {
    return stability.precedesStartup(stream.ownerBootId())
        ? List.of()
        : followersByOwnerId.computeIfAbsent(stream.ownerId(), _ -> listFollowers(stream));
  }

  private Optional<NodeHealth> selectBest(
      Collection<NodeHealth> brokers,
      Predicate<NodeHealth> filter,
      ToIntFunction<NodeHealth> getPenalty) {
    Comparator<NodeHealth> loadOrder = round.getLoads().getLoadOrder();
    NodeHealth best = null;
    int bestPenalty = 0;
    for (NodeHealth broker : brokers) {
      if (filter.test(broker)) {
        int penalty = getPenalty.applyAsInt(broker);
        if (best == null
            || penalty < bestPenalty
            || (penalty == bestPenalty && loadOrder.compare(broker, best) < 0)) {
          best = broker;
          bestPenalty = penalty;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private int computeHealthPenalty(NodeHealth broker) {
    return (stability.hasFailedPath(broker) ? FAILURES_PER_FAILED_PATH * FAILURE : 0)
        + (stability.sharesZoneWithFailedPath(broker) ? FAILURES_PER_FAILED_PATH * FAILURE : 0)
        + (broker.getPathStatus().failedTest() ? FAILED_TEST : 0)
        + (stability.findFailedDuty(broker).isPresent() ? FAILED_DUTY : 0)
        + (uploads.isSuspect(broker) ? UPLOAD_SUSPECT : 0)
        + (stability.isStable(broker) ? 0 : HOLD_DOWN);
  }

  /**
   * A broker lacks capacity if it owns several times its share of the load, or the stream is larger
   * than such a share and would load its nodes far more than another broker's.
   */
  private Predicate<NodeHealth> createCapacityTest(StreamIndex.Entry entry) {
    List<NodeHealth> brokers = round.getHealth().getHealthyBrokers();
    LoadModel loads = round.getLoads();
    double fairShare = Math.ceil(round.getStreams().getTotalWeight() / brokers.size());
    if (entry.weight <= fairShare) {
      return broker -> loads.getOwnedWeight(broker) >= MAX_FAIR_SHARES * fairShare;
    }
    double lowestLoad = brokers.stream().mapToDouble(loads::getMeanLoad).min().orElseThrow();
    return broker ->
        loads.getMeanLoad(broker) + entry.weight > MAX_LOAD_RATIO * (lowestLoad + entry.weight);
  }

  /** The run that served the stream to its zone is warm, and a later run of that broker is not. */
  private List<NodeHealth> listFollowers(StreamMetadata stream) {
    return metadata.findNode(stream.ownerId()).stream()
        .flatMap(
            owner ->
                Placement.getZones(metadata, Role.BROKER).stream()
                    .filter(zone -> !zone.equals(owner.info().zone())))
        .flatMap(zone -> Placement.findServingBroker(metadata, stream, zone).stream())
        .flatMap(run -> round.getHealth().findUpRun(run.nodeId(), run.bootId()).stream())
        .sorted(Comparator.comparing(NodeHealth::getNodeId))
        .toList();
  }
}
