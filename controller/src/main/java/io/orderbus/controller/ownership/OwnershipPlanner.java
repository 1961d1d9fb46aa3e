package io.orderbus.controller.ownership;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.Change.UpdateNode;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes to register and which streams to assign. Its clock is the controller's
 * running time, so no period expires while the controller is paused.
 */
public final class OwnershipPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipPlanner.class);

  private static final int FAILURES_PER_FAILED_PATH = 2;

  // In failure timeouts.
  private static final int CANDIDATE_GRACE_TIMEOUTS = 5;
  private static final int NON_CANDIDATE_GRACE_TIMEOUTS = 2;
  private static final int OBJECT_STORE_GRACE_TIMEOUTS = 150;
  private static final int STARTUP_DELAY_TIMEOUTS = 5;

  private final ClusterMetadata metadata;
  private final long failureTimeoutNanos;
  private final BrokerComparison uploads;
  private final BrokerStability stability;
  private final StreamRates rates = new StreamRates();
  private final Balancer balancer;
  private final Map<Integer, StreamOutage> outagesByStreamId = new HashMap<>();
  private ClusterHealth health;
  private long nowNanos;
  private boolean wasFollower;
  private long observedVersion;
  private final Map<Integer, Integer> observedEpochsByStreamId = new HashMap<>();

  public OwnershipPlanner(ClusterMetadata metadata, Duration failureTimeout) {
    this.metadata = metadata;
    this.failureTimeoutNanos = failureTimeout.toNanos();
    this.uploads = new BrokerComparison(BrokerDuty.UPLOAD, failureTimeout);
    this.stability =
        new BrokerStability(
            List.of(
                new BrokerComparison(BrokerDuty.RECEIVE, failureTimeout),
                uploads,
                new BrokerComparison(BrokerDuty.SEND, failureTimeout)));
    this.balancer = new Balancer(metadata, stability, rates);
    this.health = new ClusterHealth(metadata, List.of());
  }

  /** Takes the current reports. Every controller calls this, and the leader before each plan. */
  public void updateHealth(List<HealthReport> reports, long runningTimeNanos) {
    nowNanos = runningTimeNanos;
    health = new ClusterHealth(metadata, reports);
    stability.update(health, nowNanos);
    rates.update(nowNanos);
  }

  public void handleLoadReport(LoadReport report) {
    report.rates().stream()
        .filter(rate -> metadata.findStream(rate.streamId()).isPresent())
        .forEach(rate -> rates.handleReport(rate, nowNanos));
  }

  /** Returns the nodes whose registered run is down or has a successor, by the last reports. */
  public List<String> listDownNodeIds() {
    return metadata.getNodes().stream()
        .map(NodeMetadata::info)
        .filter(
            run ->
                health
                    .findNode(run.nodeId())
                    .filter(node -> node.status() == NodeStatus.DOWN || !node.info().equals(run))
                    .isPresent())
        .map(NodeInfo::nodeId)
        .toList();
  }

  /** Returns whether an owner cannot upload, and another broker possibly can. */
  public boolean needsUploadProbes() {
    return health.getHealthyBrokers().stream()
        .filter(uploads::isSuspect)
        .anyMatch(
            broker ->
                metadata.getStreams().stream().anyMatch(stream -> stream.isOwnedBy(broker.info())));
  }

  /** Forgets the grace periods, which run only while this controller is the leader. */
  public void clearOutages() {
    outagesByStreamId.clear();
  }

  /**
   * Gives balancing the delays that follow another leader's changes of owner. Call it after each
   * change while this controller plans nothing.
   */
  public void observeLeader() {
    wasFollower = true;
    balancer.restartObservation(nowNanos);
    if (observedVersion == metadata.getVersion()) {
      return;
    }
    for (StreamMetadata stream : metadata.createUpdate(observedVersion).streams()) {
      Integer previousEpoch = observedEpochsByStreamId.put(stream.streamId(), stream.epoch());
      if (!stream.ownerId().isEmpty()
          && stream.epoch() > 1
          && !Objects.equals(previousEpoch, stream.epoch())) {
        balancer.handleUnplannedChange(nowNanos);
      }
    }
    observedVersion = metadata.getVersion();
  }

  /** Returns the changes that the metadata needs. Those of the previous plan must be applied. */
  public List<Change> planChanges() {
    if (wasFollower) {
      // The previous leader's last entries are applied together with the election.
      observeLeader();
      wasFollower = false;
    }
    List<Change> changes = new ArrayList<>(planNodeUpdates());
    AssignmentRound round = new AssignmentRound(metadata, health, rates);
    if (!isWaitingForBrokers(round)) {
      planAssignments(round);
      changes.addAll(round.getAssignments());
    }
    return changes;
  }

  private List<UpdateNode> planNodeUpdates() {
    List<UpdateNode> updates = new ArrayList<>();
    for (NodeHealth node : health.getNodes()) {
      UpdateNode update = new UpdateNode(node.info(), node.status());
      Optional<UpdateNode> registered =
          metadata
              .findNode(node.getNodeId())
              .map(known -> new UpdateNode(known.info(), known.status()));
      if (!registered.equals(Optional.of(update))) {
        LOG.info("Node {} is {}: bootId={}", node.getNodeId(), node.status(), node.info().bootId());
        updates.add(update);
      }
    }
    return updates;
  }

  /** At startup, brokers that are still connecting to the targets get a moment to join. */
  private boolean isWaitingForBrokers(AssignmentRound round) {
    return stability.getTimeSinceStartupNanos() < STARTUP_DELAY_TIMEOUTS * failureTimeoutNanos
        && round.getHealthyBrokers().size() < health.getUpBrokers().size();
  }

  private void planAssignments(AssignmentRound round) {
    Map<String, Set<Integer>> unavailableIdsByOwner = new HashMap<>();
    Map<String, Set<Integer>> unaffectedIdsByOwner = new HashMap<>();
    List<StreamMetadata> ownerlessStreams = new ArrayList<>();
    boolean takeoverRunning = false;
    for (StreamMetadata stream : metadata.getStreams()) {
      NodeHealth owner = round.findUpOwner(stream).orElse(null);
      if (owner == null) {
        ownerlessStreams.add(stream);
      } else if (!stream.isTakeoverComplete()
          || unavailableIdsByOwner
              .computeIfAbsent(owner.getNodeId(), _ -> getUnavailableStreamIds(owner))
              .contains(stream.streamId())) {
        takeoverRunning |= handleUnavailableStream(round, stream, owner);
      } else {
        outagesByStreamId.remove(stream.streamId());
        boolean isUnaffected =
            unaffectedIdsByOwner
                .computeIfAbsent(owner.getNodeId(), _ -> getUnaffectedStreamIds(owner))
                .contains(stream.streamId());
        stability
            .findFailedDuty(owner, duty -> duty != BrokerDuty.UPLOAD || !isUnaffected)
            .ifPresentOrElse(
                duty -> moveToBetterBroker(round, stream, duty),
                () -> PinnedMoves.planMove(round, stability, stream));
      }
    }
    ownerlessStreams.removeIf(StreamMetadata::isDeleting);
    // The heaviest come first, so that the light ones even out the loads.
    ownerlessStreams.sort(
        Comparator.comparingDouble(stream -> -rates.getWeight(stream.streamId())));
    for (StreamMetadata stream : ownerlessStreams) {
      replaceOwner(round, stream, round.getCandidates(stream), "it has no running owner");
    }
    if (!takeoverRunning && round.getAssignments().isEmpty()) {
      balancer.planMoves(round, health, nowNanos);
    }
  }

  private void moveToBetterBroker(AssignmentRound round, StreamMetadata stream, BrokerDuty duty) {
    List<NodeHealth> candidates =
        round.getCandidates(stream).stream()
            .filter(duty::isWorking)
            // A broker that fails at another duty still commits, unlike an unreachable one.
            .filter(
                broker -> duty == BrokerDuty.RECEIVE || stability.findFailedDuty(broker).isEmpty())
            .toList();
    replaceOwner(round, stream, candidates, stream.ownerId() + " " + duty.getFaultDescription());
  }

  private static Set<Integer> getUnavailableStreamIds(NodeHealth owner) {
    return new HashSet<>(owner.heartbeat().map(Heartbeat::unavailableStreamIds).orElse(List.of()));
  }

  private static Set<Integer> getUnaffectedStreamIds(NodeHealth owner) {
    return new HashSet<>(owner.heartbeat().map(Heartbeat::unaffectedStreamIds).orElse(List.of()));
  }

  private static boolean isBlockedByTargets(StreamMetadata stream, NodeHealth owner) {
    return owner
        .heartbeat()
        .filter(heartbeat -> heartbeat.blockedStreamIds().contains(stream.streamId()))
        .isPresent();
  }

  /** Replaces {@code owner} after its grace period. Returns whether another broker could. */
  private boolean handleUnavailableStream(
      AssignmentRound round, StreamMetadata stream, NodeHealth owner) {
    StreamOutage outage =
        outagesByStreamId.computeIfAbsent(stream.streamId(), _ -> new StreamOutage());
    List<NodeHealth> candidates = new ArrayList<>(round.getCandidates(stream));
    boolean ownerIsCandidate = candidates.remove(owner);
    if (candidates.isEmpty() || (ownerIsCandidate && isBlockedByTargets(stream, owner))) {
      outage.stopTimer();
      return false;
    }
    long outageNanos = outage.advanceTimer(stream.epoch(), nowNanos);
    // Brokers detect a common cut at different times, so the others get a full period to report it.
    long nonCandidateNanos = outage.advanceNonCandidateTimer(ownerIsCandidate, nowNanos);
    // The clock advances in ticks, so at equality up to one tick of the period is still left.
    if (outageNanos > getCandidateGracePeriodNanos(stream, outage)
        || nonCandidateNanos > NON_CANDIDATE_GRACE_TIMEOUTS * failureTimeoutNanos) {
      outage.recordFailure(owner.getNodeId());
      stability.recordFailure(owner.getNodeId());
      replaceOwner(round, stream, candidates, owner.getNodeId() + " cannot commit");
    }
    return true;
  }

  /** After a restore or a loss, a takeover makes successive requests to the object store. */
  private long getCandidateGracePeriodNanos(StreamMetadata stream, StreamOutage outage) {
    return stream.isLossAccepted() || stream.isContinuedFromObjects()
        ? OBJECT_STORE_GRACE_TIMEOUTS * failureTimeoutNanos
        : outage.getGracePeriodNanos(CANDIDATE_GRACE_TIMEOUTS * failureTimeoutNanos);
  }

  /** A failed path counts as failed takeovers, so such a broker is still tried in the end. */
  private int countFailures(StreamOutage outage, NodeHealth broker) {
    return outage.getFailureCount(broker.getNodeId())
        + (stability.hasFailedPath(broker) ? FAILURES_PER_FAILED_PATH : 0)
        + (stability.sharesZoneWithFailedPath(broker) ? FAILURES_PER_FAILED_PATH : 0);
  }

  private void replaceOwner(
      AssignmentRound round, StreamMetadata stream, List<NodeHealth> candidates, String reason) {
    if (candidates.isEmpty()) {
      return;
    }
    StreamOutage outage = outagesByStreamId.getOrDefault(stream.streamId(), new StreamOutage());
    Comparator<NodeHealth> preference =
        Comparator.<NodeHealth>comparingInt(broker -> countFailures(outage, broker))
            .thenComparing(broker -> broker.getPathStatus().failedTest())
            .thenComparing(broker -> stability.findFailedDuty(broker).isPresent())
            .thenComparing(uploads::isSuspect)
            .thenComparing(broker -> round.lacksCapacity(broker, stream))
            .thenComparing(broker -> !stability.isStable(broker))
            .thenComparing(broker -> !round.isWarmFollower(broker, stream))
            .thenComparing(round.getLoads().getLoadOrder());
    round.assignOwner(stream, candidates.stream().min(preference).orElseThrow(), reason);
    if (stream.epoch() > 0) {
      balancer.handleFailover(nowNanos);
    }
  }
}
