package io.orderbus.controller.ownership;

import io.orderbus.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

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

  private static final long RELIEF_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  // The ideal transfer that is ignored, as a fraction of the source's load. Two nodes then differ
  // by twice this.
  private static final double START_TOLERANCE = 0.1;
  private static final double STOP_TOLERANCE = 0.03;

  /** How long an imbalance of rates must last, the first time and soon after earlier moves. */
  private static final long FIRST_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REPEAT_DELAY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long REPEAT_WINDOW_NANOS = Duration.ofMinutes(10).toNanos();

  /** Balancing continues for this long after a move, which can raise the rates of other streams. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(4).toNanos();

  private final ClusterMetadata metadata;
  private final BrokerStability stability;
  private final StreamRates rates;
  private final StreamCursor preferredZoneCursor = new StreamCursor();
  private long failoverEndNanos;
  private long restartEndNanos;
  private long nextReliefNanos;
  private long nextRoundNanos;
  private long lastBalancedNanos;

  /** The moves that the current round may still make. A large round takes several plans. */
  private int remainingMoveCount;

  private long lastLoadedMoveNanos = -REPEAT_WINDOW_NANOS;

  Balancer(ClusterMetadata metadata, BrokerStability stability, StreamRates rates) {
    this.metadata = metadata;
    this.stability = stability;
    this.rates = rates;
  }

  /** Postpones balancing after a failover: the failed broker may return, and clients reconnect. */
  void handleFailover(long nowNanos) {
    failoverEndNanos = nowNanos + BrokerStability.MIN_HOLD_DOWN_NANOS;
    remainingMoveCount = 0;
  }

  /**
   * Keeps the placement from before a restart of all brokers. At first the rates are unknown, then
   * they include the clients' backlogs, and every broker is slow until it has compiled its code.
   */
  void handleRestoredOwner(long nowNanos) {
    if (!keepsRestoredOwners(nowNanos)) {
      // A new leader has taken the metadata that it loaded for a failover.
      failoverEndNanos = nowNanos;
    }
    restartEndNanos = nowNanos + BrokerStability.MIN_HOLD_DOWN_NANOS;
    remainingMoveCount = 0;
  }

  boolean keepsRestoredOwners(long nowNanos) {
    return nowNanos < restartEndNanos;
  }

  /** Starts the delays after a change of owner that may have been a failover or a move. */
  void handleUnplannedChange(long nowNanos) {
    handleFailover(nowNanos);
    lastLoadedMoveNanos = nowNanos;
  }

  /** Restarts the period for which an imbalance must last, which only a leader observes. */
  void restartObservation(long nowNanos) {
    lastBalancedNanos = nowNanos;
    remainingMoveCount = 0;
  }

  /**
   * Adds moves to {@code round}, which is empty.
   *
   * @param takeoverRunning whether a stream is in a takeover, whose end a new round waits for
   */
  void planMoves(
      AssignmentRound round, OwnerSelector selector, boolean takeoverRunning, long nowNanos) {
    if (remainingMoveCount > 0) {
      continueRound(round, new MovePolicy(metadata, round, stability), nowNanos);
      return;
    }
    if (takeoverRunning) {
      return;
    }
    planRelief(round, nowNanos);
    boolean isStarting = stability.isStarting();
    if (!round.getAssignments().isEmpty()
        || nowNanos < nextRoundNanos
        || (nowNanos < failoverEndNanos ? !isStarting : keepsRestoredOwners(nowNanos))) {
      return;
    }
    nextRoundNanos = nowNanos + (isStarting ? STARTUP_ROUND_INTERVAL_NANOS : ROUND_INTERVAL_NANOS);
    var policy = new MovePolicy(metadata, round, stability);
    planMovesToPreferredZones(round, policy, selector);
    if (round.getAssignments().isEmpty() && isRoundDue(round, policy, nowNanos)) {
      lastBalancedNanos = nowNanos;
      remainingMoveCount = getMaxMoveCount(round);
      continueRound(round, policy, nowNanos);
    }
  }

  /** A failure has left a known imbalance, so a saturated owner waits for no delay. */
  private void planRelief(AssignmentRound round, long nowNanos) {
    if (nowNanos < nextReliefNanos
        || round.getHealth().getUpBrokers().stream()
            .noneMatch(broker -> broker.getPathStatus().isOverloaded())) {
      return;
    }
    nextReliefNanos = nowNanos + RELIEF_INTERVAL_NANOS;
    if (nowNanos < failoverEndNanos
        || (!keepsRestoredOwners(nowNanos)
            && !new MovePolicy(metadata, round, stability).areAllBrokersStable())) {
      new MoveSearch(round, new SaturationRelief(round, stability, rates), STOP_TOLERANCE)
          .addMoves(getMaxMoveCount(round), "its owner is saturated");
    }
  }

  /** Returns whether an imbalance has lasted for its delay. */
  private boolean isRoundDue(AssignmentRound round, MovePolicy policy, long nowNanos) {
    long timeSinceMoveNanos = nowNanos - lastLoadedMoveNanos;
    if (getMeasuredFraction(round) == 0 || timeSinceMoveNanos <= SETTLING_NANOS) {
      return true;
    }
    double tolerance = START_TOLERANCE * getMeasuredFraction(round);
    if (!new MoveSearch(round, policy, tolerance).hasMove()) {
      lastBalancedNanos = nowNanos;
    }
    boolean isRepeat = timeSinceMoveNanos < REPEAT_WINDOW_NANOS;
    return nowNanos - lastBalancedNanos >= (isRepeat ? REPEAT_DELAY_NANOS : FIRST_DELAY_NANOS);
  }

  private void continueRound(AssignmentRound round, MovePolicy policy, long nowNanos) {
    double measuredFraction = getMeasuredFraction(round);
    var search = new MoveSearch(round, policy, STOP_TOLERANCE * measuredFraction);
    boolean mayHaveMoves =
        search.addMoves(Math.min(remainingMoveCount, StreamCursor.MAX_VISITS_PER_PLAN), "balance");
    int moveCount = round.getAssignments().size();
    remainingMoveCount = mayHaveMoves ? remainingMoveCount - moveCount : 0;
    if (moveCount > 0 && measuredFraction > 0) {
      lastLoadedMoveNanos = nowNanos;
    } else if (moveCount > 0 && stability.isStarting()) {
      nextRoundNanos = nowNanos;
    }
  }

  /** Stream counts have no noise, so a tolerance covers only this part of the load. */
  private static double getMeasuredFraction(AssignmentRound round) {
    StreamIndex streams = round.getStreams();
    return streams.getStreamCount() == 0
        ? 0
        : 1 - streams.getStreamCount() / streams.getTotalWeight();
  }

  private static int getMaxMoveCount(AssignmentRound round) {
    return Math.max(
        MIN_MOVES_PER_ROUND, round.getStreams().getStreamCount() / STREAM_COUNT_DIVISOR);
  }

  private void planMovesToPreferredZones(
      AssignmentRound round, MovePolicy policy, OwnerSelector selector) {
    StreamIndex streams = round.getStreams();
    preferredZoneCursor.visitNextPart(
        round,
        () -> List.copyOf(streams.getOutsidePreferredZoneIds()),
        streamId ->
            streams
                .findEntry(streamId)
                .filter(entry -> entry.isMovable)
                .filter(_ -> round.getAssignments().size() < getMaxMoveCount(round))
                .ifPresent(entry -> planMoveToPreferredZone(round, policy, selector, entry)));
  }

  private static void planMoveToPreferredZone(
      AssignmentRound round, MovePolicy policy, OwnerSelector selector, StreamIndex.Entry entry) {
    NodeHealth owner = round.findUpOwner(entry.stream).orElse(null);
    if (owner == null || owner.info().zone().equals(entry.preferredZone)) {
      return;
    }
    Set<NodeHealth> candidates = round.getCandidates(entry.stream);
    Predicate<NodeHealth> isDestination =
        broker ->
            broker.info().zone().equals(entry.preferredZone)
                && candidates.contains(broker)
                && policy.isDestination(broker)
                && round.getHealth().reachesAsManyZones(broker, owner);
    // A warm follower keeps the stream on its targets, so their loads stay even.
    selector.getWarmFollowers(entry.stream).stream()
        .filter(isDestination)
        .findFirst()
        .or(() -> candidates.stream().filter(isDestination).min(round.getLoads().getLoadOrder()))
        .ifPresent(broker -> round.assignOwner(entry, broker, "it prefers that zone"));
  }
}
