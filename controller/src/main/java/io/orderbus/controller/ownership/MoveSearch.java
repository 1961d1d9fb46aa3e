package io.orderbus.controller.ownership;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the moves that reduce the imbalance most, within one round. It pairs each broker only with
 * its followers and the least loaded brokers of each zone, and counts its work.
 */
final class MoveSearch {
  /** A stream of twice the ideal transfer would only swap two loads. */
  private static final double MAX_OVERSHOOT = 1.5;

  private static final int DESTINATIONS_PER_ZONE = 4;

  /** A search starts no further listing once its round has this many steps. */
  private static final int MAX_STEPS = 100_000;

  private static final int STEPS_PER_PAIR = 25;

  /** A pair is given up after this many streams that its destination cannot fence. */
  private static final int MAX_UNFENCEABLE_STREAMS = 8;

  /** Which moves a search may make. */
  interface Scope {
    boolean isDestination(NodeHealth broker);

    boolean permitsTransfer(NodeHealth source, NodeHealth destination);

    default boolean permitsStream(StreamIndex.Entry entry) {
      return true;
    }
  }

  private record Transfer(NodeHealth source, NodeHealth destination, double idealWeight) {}

  private final AssignmentRound round;
  private final ClusterHealth health;
  private final Scope scope;
  private final double tolerance;

  /**
   * Prepares a search.
   *
   * @param tolerance the ideal transfer that is ignored, as a fraction of the source's load
   */
  MoveSearch(AssignmentRound round, Scope scope, double tolerance) {
    this.round = round;
    this.health = round.getHealth();
    this.scope = scope;
    this.tolerance = tolerance;
  }

  boolean hasMove() {
    return listTransfers().stream().anyMatch(transfer -> findStream(transfer).isPresent());
  }

  /** Adds moves until the round has {@code maxCount}. Returns false if no move remains. */
  boolean addMoves(int maxCount, String reason) {
    while (round.getAssignments().size() < maxCount && round.getStepCount() < MAX_STEPS) {
      if (!addIndependentMoves(maxCount, reason)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Makes the best move, and those of the same listing that are at least half as good and that no
   * earlier one has affected. Returns whether there was one.
   */
  private boolean addIndependentMoves(int maxCount, String reason) {
    double bestWeight = 0;
    for (Transfer transfer : listTransfers()) {
      if (round.getAssignments().size() >= maxCount || transfer.idealWeight < bestWeight / 2) {
        break;
      }
      if (round.getLoads().getIdealTransfer(transfer.source, transfer.destination)
          == transfer.idealWeight) {
        StreamIndex.Entry entry = findStream(transfer).orElse(null);
        if (entry != null) {
          round.assignOwner(entry, transfer.destination, reason);
          bestWeight = Math.max(bestWeight, transfer.idealWeight);
        }
      }
    }
    return bestWeight > 0;
  }

  /** Returns the pairs of brokers between which a stream could move, the most uneven first. */
  private List<Transfer> listTransfers() {
    LoadModel loads = round.getLoads();
    List<Transfer> transfers = new ArrayList<>();
    Map<String, Integer> countsByZone = new HashMap<>();
    List<NodeHealth> leastLoaded = new ArrayList<>();
    Map<String, NodeHealth> otherDestinationsById = new HashMap<>();
    for (NodeHealth broker :
        health.getHealthyBrokers().stream().sorted(loads.getLoadOrder()).toList()) {
      List<NodeHealth> destinations = new ArrayList<>(leastLoaded);
      for (String followerId : loads.getFollowerIds(broker)) {
        Optional.ofNullable(otherDestinationsById.get(followerId)).ifPresent(destinations::add);
      }
      round.addSteps(STEPS_PER_PAIR * (destinations.size() + 1));
      for (NodeHealth destination : destinations.reversed()) {
        var transfer =
            new Transfer(broker, destination, loads.getIdealTransfer(broker, destination));
        if (getMaxWeight(transfer) >= 1) {
          transfers.add(transfer);
        }
      }
      if (scope.isDestination(broker)) {
        if (countsByZone.merge(broker.info().zone(), 1, Integer::sum) <= DESTINATIONS_PER_ZONE) {
          leastLoaded.add(broker);
        } else {
          otherDestinationsById.put(broker.getNodeId(), broker);
        }
      }
    }
    // Among equal pairs, the most loaded source and then the least loaded destination are first.
    Collections.reverse(transfers);
    transfers.sort((first, second) -> Double.compare(second.idealWeight, first.idealWeight));
    return transfers;
  }

  private double getMaxWeight(Transfer transfer) {
    return MAX_OVERSHOOT
        * (transfer.idealWeight - tolerance * round.getLoads().getMeanLoad(transfer.source));
  }

  private Optional<StreamIndex.Entry> findStream(Transfer transfer) {
    NodeHealth source = transfer.source;
    NodeHealth destination = transfer.destination;
    if (!scope.permitsTransfer(source, destination)
        || !health.reachesAsManyZones(destination, source)) {
      return Optional.empty();
    }
    String sourceZone = source.info().zone();
    boolean leavesZone = !sourceZone.equals(destination.info().zone());
    double maxWeight = getMaxWeight(transfer);
    StreamIndex.Entry best = null;
    int unfenceableCount = 0;
    for (StreamIndex.Entry entry :
        round.getStreams().getOwnedStreams(source).entriesById.reversed().values()) {
      round.addSteps(1);
      if (entry.isMovable
          && entry.weight <= maxWeight
          && !(leavesZone && entry.preferredZone.equals(sourceZone))
          && (best == null || fitsBetter(entry, best, transfer.idealWeight))
          && !round.isAssigned(entry.stream)
          && scope.permitsStream(entry)) {
        if (health.canFence(destination, entry.stream)) {
          best = entry;
        } else if (++unfenceableCount == MAX_UNFENCEABLE_STREAMS) {
          break;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /** Prefers no overshoot, then the closest weight, then the newest stream, so old ones stay. */
  private static boolean fitsBetter(
      StreamIndex.Entry entry, StreamIndex.Entry other, double idealWeight) {
    if (entry.weight == other.weight) {
      return entry.stream.streamId() > other.stream.streamId();
    }
    return entry.weight < other.weight ? other.weight > idealWeight : entry.weight <= idealWeight;
  }
}
