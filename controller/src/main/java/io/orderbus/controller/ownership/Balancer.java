package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.MovePolicy.Verdict;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.PinnedOwner;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Moves a few working streams at a time to stable brokers, until the loads of all nodes are even.
 * It starts at a large imbalance and stops at a small one, so noise in the rates moves nothing.
 */
final class Balancer {
  private static final int MIN_MOVES_PER_ROUND = 4;

  /** A round moves up to this fraction of many streams, so that a zone refills in about 20 s. */
  private static final int STREAM_COUNT_DIVISOR = 64;

  private static final long ROUND_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long STARTUP_ROUND_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  // The ideal transfer that is ignored, as a fraction of the source's load. Two nodes then differ
  // by twice this.
  private static final double START_TOLERANCE = 0.1;
  private static final double STOP_TOLERANCE = 0.03;

  /** A stream of twice the ideal transfer would only swap two loads. */
  private static final double MAX_OVERSHOOT = 1.5;

  /** How long an imbalance of rates must last, the first time and soon after earlier moves. */
  private static final long FIRST_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REPEAT_DELAY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long REPEAT_WINDOW_NANOS = Duration.ofMinutes(10).toNanos();

  /** Balancing continues for this long after a move, which can raise the rates of other streams. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(4).toNanos();

  private record Transfer(NodeHealth source, NodeHealth destination, double idealWeight) {}

  private record Candidate(StreamMetadata stream, double weight) {}

  private record Move(StreamMetadata stream, NodeHealth destination) {}

  private final ClusterMetadata metadata;
  private final BrokerStability stability;
  private final StreamRates rates;
  private long failoverEndNanos;
  private long nextRoundNanos;
  private long lastBalancedNanos;
  private long lastNonUrgentNanos;

  /**
   * What the moves of the current series need. An urgent series continues until the loads are even.
   */
  private Verdict minVerdict = Verdict.COSTLY;

  private long lastLoadedMoveNanos = -REPEAT_WINDOW_NANOS;

  Balancer(ClusterMetadata metadata, BrokerStability stability, StreamRates rates) {
    this.metadata = metadata;
    this.stability = stability;
    this.rates = rates;
  }

  /** Postpones balancing after a failover: the failed broker may return, and clients reconnect. */
  void handleFailover(long nowNanos) {
    failoverEndNanos = nowNanos + BrokerStability.MIN_HOLD_DOWN_NANOS;
  }

  /** Starts the delays after a change of owner that may have been a failover or a move. */
  void handleUnplannedChange(long nowNanos) {
    handleFailover(nowNanos);
    lastLoadedMoveNanos = nowNanos;
  }

  /** Restarts the periods for which an imbalance must last, which only a leader observes. */
  void restartObservation(long nowNanos) {
    lastBalancedNanos = nowNanos;
    lastNonUrgentNanos = nowNanos;
  }

  /** Adds moves to {@code round}, which is empty. No earlier move may still be in its takeover. */
  void planMoves(AssignmentRound round, ClusterHealth health, long nowNanos) {
    boolean isStarting = stability.isStarting();
    if (nowNanos < nextRoundNanos || (nowNanos < failoverEndNanos && !isStarting)) {
      return;
    }
    nextRoundNanos = nowNanos + (isStarting ? STARTUP_ROUND_INTERVAL_NANOS : ROUND_INTERVAL_NANOS);
    // Stream counts have no noise, so the tolerance covers only the measured part of the load.
    int streamCount = metadata.getStreams().size();
    double measuredFraction = 1 - streamCount / Math.max(1, round.getTotalWeight());
    boolean isLoaded = streamCount > 0 && measuredFraction > 0;
    Map<String, List<Candidate>> candidates = listCandidates(round);
    int maxMoveCount = Math.max(MIN_MOVES_PER_ROUND, streamCount / STREAM_COUNT_DIVISOR);
    candidates.values().stream()
        .flatMap(List::stream)
        .flatMap(candidate -> findMoveToPreferredZone(round, health, candidate.stream()).stream())
        .limit(maxMoveCount)
        .forEach(
            move -> round.assignOwner(move.stream(), move.destination(), "it prefers that zone"));
    if (!round.getAssignments().isEmpty()) {
      return;
    }
    long timeSinceMoveNanos = nowNanos - lastLoadedMoveNanos;
    if (isLoaded && timeSinceMoveNanos > SETTLING_NANOS) {
      double tolerance = START_TOLERANCE * measuredFraction;
      boolean isUrgent = findMove(round, health, candidates, tolerance, Verdict.URGENT).isPresent();
      if (!isUrgent) {
        lastNonUrgentNanos = nowNanos;
        if (findMove(round, health, candidates, tolerance, Verdict.CHEAP).isEmpty()) {
          lastBalancedNanos = nowNanos;
        }
      }
      boolean isRepeat = timeSinceMoveNanos < REPEAT_WINDOW_NANOS;
      long delayNanos = isRepeat ? REPEAT_DELAY_NANOS : FIRST_DELAY_NANOS;
      if (nowNanos - lastNonUrgentNanos >= delayNanos) {
        minVerdict = Verdict.COSTLY;
      } else if (nowNanos - lastBalancedNanos >= delayNanos) {
        minVerdict = Verdict.CHEAP;
      } else {
        return;
      }
    }
    lastBalancedNanos = nowNanos;
    lastNonUrgentNanos = nowNanos;
    for (int count = 0; count < maxMoveCount; count++) {
      Move move =
          findMove(
                  round,
                  health,
                  candidates,
                  STOP_TOLERANCE * measuredFraction,
                  isLoaded ? minVerdict : Verdict.HARMFUL)
              .orElse(null);
      if (move == null) {
        return;
      }
      round.assignOwner(move.stream(), move.destination(), "balance");
      if (isLoaded) {
        lastLoadedMoveNanos = nowNanos;
      } else if (isStarting) {
        nextRoundNanos = nowNanos;
      }
    }
  }

  /** Returns the streams that may move, by owner. The newest is first, so the oldest ones stay. */
  private Map<String, List<Candidate>> listCandidates(AssignmentRound round) {
    return List.copyOf(metadata.getStreams()).reversed().stream()
        .filter(stream -> stream.isTakeoverComplete() && round.findUpOwner(stream).isPresent())
        .filter(stream -> stream.findAttribute(PinnedOwner.class).isEmpty())
        .map(stream -> new Candidate(stream, rates.getWeight(stream.streamId())))
        .collect(
            Collectors.groupingBy(
                candidate -> candidate.stream().ownerId(), TreeMap::new, Collectors.toList()));
  }

  private Optional<Move> findMove(
      AssignmentRound round,
      ClusterHealth health,
      Map<String, List<Candidate>> candidatesByOwnerId,
      double tolerance,
      Verdict requiredVerdict) {
    var policy = new MovePolicy(metadata, health, stability, round.getLoads());
    for (Transfer transfer : listTransfers(round, health)) {
      if (policy.evaluateMove(transfer.source(), transfer.destination()).compareTo(requiredVerdict)
          < 0) {
        continue;
      }
      double idealWeight = transfer.idealWeight();
      double ignoredWeight = tolerance * round.getLoads().getMeanLoad(transfer.source());
      double maxWeight = MAX_OVERSHOOT * (idealWeight - ignoredWeight);
      Optional<Move> move =
          candidatesByOwnerId.getOrDefault(transfer.source().getNodeId(), List.of()).stream()
              .filter(candidate -> candidate.weight() <= maxWeight)
              .sorted(
                  Comparator.comparing((Candidate candidate) -> candidate.weight() > idealWeight)
                      .thenComparingDouble(candidate -> Math.abs(idealWeight - candidate.weight())))
              .map(Candidate::stream)
              .filter(
                  stream ->
                      !isInPreferredZone(stream, transfer.source())
                          || isInPreferredZone(stream, transfer.destination()))
              .filter(
                  stream ->
                      !round.isAssigned(stream) && health.canFence(transfer.destination(), stream))
              .findFirst()
              .map(stream -> new Move(stream, transfer.destination()));
      if (move.isPresent()) {
        return move;
      }
    }
    return Optional.empty();
  }

  private Optional<Move> findMoveToPreferredZone(
      AssignmentRound round, ClusterHealth health, StreamMetadata stream) {
    NodeHealth owner = round.findUpOwner(stream).orElseThrow();
    if (stream.getPreferredZone().isEmpty() || isInPreferredZone(stream, owner)) {
      return Optional.empty();
    }
    // A warm follower keeps the stream on its targets, so their loads stay even.
    return round.getCandidates(stream).stream()
        .filter(broker -> isInPreferredZone(stream, broker) && canReplace(health, owner, broker))
        .min(
            Comparator.comparing((NodeHealth broker) -> !round.isWarmFollower(broker, stream))
                .thenComparing(round.getLoads().getLoadOrder()))
        .map(broker -> new Move(stream, broker));
  }

  private boolean canReplace(ClusterHealth health, NodeHealth source, NodeHealth destination) {
    return stability.isStable(destination)
        && !stability.sharesZoneWithFailedPath(destination)
        && health.countReachableZones(destination) >= health.countReachableZones(source);
  }

  private static boolean isInPreferredZone(StreamMetadata stream, NodeHealth broker) {
    return broker.info().zone().equals(stream.getPreferredZone());
  }

  /** Returns the pairs of brokers between which a stream could move, the most uneven first. */
  private List<Transfer> listTransfers(AssignmentRound round, ClusterHealth health) {
    LoadModel loads = round.getLoads();
    List<NodeHealth> brokers =
        round.getHealthyBrokers().stream().sorted(loads.getLoadOrder()).toList();
    List<Transfer> transfers = new ArrayList<>();
    for (int sourceIndex = brokers.size() - 1; sourceIndex > 0; sourceIndex--) {
      NodeHealth source = brokers.get(sourceIndex);
      for (NodeHealth destination : brokers.subList(0, sourceIndex)) {
        double idealWeight = loads.getIdealTransfer(source, destination);
        if (MAX_OVERSHOOT * idealWeight >= 1 && canReplace(health, source, destination)) {
          transfers.add(new Transfer(source, destination, idealWeight));
        }
      }
    }
    transfers.sort(Comparator.comparingDouble(Transfer::idealWeight).reversed());
    return transfers;
  }
}
