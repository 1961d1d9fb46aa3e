package io.orderbus.controller.ownership;

import io.orderbus.controller.state.Change;
import io.orderbus.controller.state.Change.UpdateNode;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.message.ControllerMessage.StreamRate;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes to register and which streams to assign. Its clock is the controller's
 * running time, so no period expires while the controller is paused.
 *
 * <p>A plan runs on the Raft loop, so it visits a bounded number of streams, and only those whose
 * owner is down or reports a fault. The next plan continues after them.
 */
public final class OwnershipPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(OwnershipPlanner.class);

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
  private final SlowBrokerDrain slowBrokers;
  private final StreamIndex streams;
  private final Balancer balancer;
  private final Map<Integer, StreamOutage> outagesByStreamId = new LinkedHashMap<>();
  private final StreamCursor ownerlessCursor = new StreamCursor();
  private final StreamCursor suspectCursor = new StreamCursor();
  private ClusterHealth health;
  private LoadModel loads;
  private long nowNanos;
  private long stepCount;
  private boolean wasFollower;

  /** Whether the list of {@link #suspectCursor} had a stream that another broker could take. */
  private boolean takeoverRunning;

  public OwnershipPlanner(ClusterMetadata metadata, Duration failureTimeout) {
    this.metadata = metadata;
    this.slowBrokers = new SlowBrokerDrain(metadata);
    this.failureTimeoutNanos = failureTimeout.toNanos();
    this.uploads = new BrokerComparison(BrokerDuty.UPLOAD, failureTimeout);
    this.stability =
        new BrokerStability(
            List.of(
                new BrokerComparison(BrokerDuty.RECEIVE, failureTimeout),
                uploads,
                new BrokerComparison(BrokerDuty.SEND, failureTimeout)));
    this.balancer = new Balancer(metadata, stability, rates);
    this.health = new ClusterHealth(metadata, List.of(), slowBrokers::isDrained);
    this.streams = new StreamIndex(metadata, rates);
    this.loads = new LoadModel(metadata, health);
  }

  /** Takes the current reports. Every controller calls this, and the leader before each plan. */
  public void updateHealth(List<HealthReport> reports, long runningTimeNanos) {
    nowNanos = runningTimeNanos;
    health = new ClusterHealth(metadata, reports, slowBrokers::isDrained);
    slowBrokers.updateBrokers(health, nowNanos);
    stability.update(health, nowNanos);
    rates.update(nowNanos, streams::updateWeight);
  }

  public void handleLoadReport(LoadReport report) {
    for (StreamRate rate : report.rates()) {
      if (rates.hasTraffic(rate.streamId()) || metadata.findStream(rate.streamId()).isPresent()) {
        rates.handleReport(rate, nowNanos);
      }
    }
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
        .anyMatch(broker -> !streams.getOwnedStreams(broker).entriesById.isEmpty());
  }

  /** Returns whether the cluster has streams, and recently had no broker for them. */
  public boolean isClusterRestarting() {
    return stability.isStarting() && !metadata.getStreams().isEmpty();
  }

  /** Forgets the grace periods, which run only while this controller is the leader. */
  public void clearOutages() {
    outagesByStreamId.clear();
    ownerlessCursor.reset();
    suspectCursor.reset();
  }

  /**
   * Gives balancing the delays that follow another leader's changes of owner. Call it after each
   * change while this controller plans nothing.
   */
  public void observeLeader() {
    wasFollower = true;
    balancer.restartObservation(nowNanos);
    if (streams.applyChanges()) {
      balancer.handleUnplannedChange(nowNanos);
    }
  }

  /**
   * Returns the next changes that the metadata needs. Those of the previous plan must be applied.
   */
  public List<Change> planChanges() {
    if (wasFollower) {
      // The previous leader's last entries are applied together with the election.
      observeLeader();
      wasFollower = false;
    }
    streams.applyChanges();
    List<Change> changes = new ArrayList<>(planNodeUpdates());
    if (!isWaitingForBrokers()) {
      var round = new AssignmentRound(health, streams, this::getLoadModel);
      slowBrokers.planDrain(health, stability, round::getLoads);
      planAssignments(round, new OwnerSelector(metadata, round, stability, uploads));
      changes.addAll(round.getAssignments());
      stepCount += round.getStepCount();
    }
    return changes;
  }

  /** Returns the {@link AssignmentRound#addSteps work} that all plans have spent on streams. */
  long getStepCount() {
    return stepCount;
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

  private LoadModel getLoadModel() {
    if (!loads.hasCurrentNodes(health)) {
      loads = new LoadModel(metadata, health);
    }
    return loads;
  }

  /** At startup, brokers that are still connecting to the targets get a moment to join. */
  private boolean isWaitingForBrokers() {
    return isInStartupDelay() && health.getHealthyBrokers().size() < health.getUpBrokers().size();
  }

  private boolean isInStartupDelay() {
    return stability.getTimeSinceStartupNanos() < STARTUP_DELAY_TIMEOUTS * failureTimeoutNanos;
  }

  private void planAssignments(AssignmentRound round, OwnerSelector selector) {
    takeoverRunning &= !suspectCursor.isAtEnd();
    Map<NodeHealth, OwnerReport> reportsByOwner = new HashMap<>();
    suspectCursor.visitNextPart(
        round,
        this::listSuspectStreamIds,
        streamId -> {
          StreamIndex.Entry entry = streams.findEntry(streamId).orElse(null);
          NodeHealth owner = entry == null ? null : round.findUpOwner(entry.stream).orElse(null);
          if (entry == null) {
            outagesByStreamId.remove(streamId);
          } else if (owner != null) {
            OwnerReport report =
                reportsByOwner.computeIfAbsent(owner, _ -> OwnerReport.create(owner, streams));
            checkOwner(round, selector, entry, report);
          }
        });
    if (!health.getHealthyBrokers().isEmpty()) {
      assignOwnerlessStreams(round, selector);
    }
    if (round.getAssignments().isEmpty() && suspectCursor.isAtEnd()) {
      balancer.planMoves(round, selector, takeoverRunning, nowNanos);
    }
  }

  /** Returns the streams that may have to leave a running owner, or whose outage may have ended. */
  private Set<Integer> listSuspectStreamIds() {
    Set<Integer> streamIds = new LinkedHashSet<>();
    for (NodeHealth owner : health.getUpBrokers()) {
      StreamIndex.OwnedStreams owned = streams.getOwnedStreams(owner);
      if (stability.findFailedDuty(owner).isPresent()) {
        streamIds.addAll(owned.entriesById.keySet());
      } else {
        streamIds.addAll(owned.takeoverIds);
        owner.heartbeat().map(Heartbeat::unavailableStreamIds).ifPresent(streamIds::addAll);
      }
    }
    streamIds.addAll(outagesByStreamId.keySet());
    streamIds.addAll(streams.getPinnedElsewhereIds());
    return streamIds;
  }

  private void checkOwner(
      AssignmentRound round, OwnerSelector selector, StreamIndex.Entry entry, OwnerReport report) {
    int streamId = entry.stream.streamId();
    if (!entry.stream.isTakeoverComplete() || report.unavailableIds().contains(streamId)) {
      takeoverRunning |= handleUnavailableStream(round, selector, entry, report);
      return;
    }
    outagesByStreamId.remove(streamId);
    boolean isUnaffected = report.unaffectedIds().contains(streamId);
    stability
        .findFailedDuty(report.owner(), duty -> duty != BrokerDuty.UPLOAD || !isUnaffected)
        .ifPresentOrElse(
            duty -> moveToBetterBroker(round, selector, entry, duty),
            () -> PinnedMoves.planMove(round, stability, entry));
  }

  private void assignOwnerlessStreams(AssignmentRound round, OwnerSelector selector) {
    double startupShare = computeStartupShare();
    boolean restoresOwners =
        stability.isStarting()
            && (balancer.keepsRestoredOwners(nowNanos) || wasEachBrokerAnOwner());
    ownerlessCursor.visitNextPart(
        round,
        this::listOwnerlessStreamIds,
        streamId -> {
          StreamIndex.Entry entry = streams.findEntry(streamId).orElse(null);
          if (entry == null || round.findUpOwner(entry.stream).isPresent()) {
            return;
          }
          boolean precedesStartup = stability.precedesStartup(entry.stream.ownerBootId());
          if (precedesStartup && restoresOwners && tryRestoreOwner(round, entry)) {
            return;
          }
          Predicate<NodeHealth> filter =
              precedesStartup
                  ? broker -> round.getLoads().getOwnedWeight(broker) < startupShare
                  : _ -> true;
          replaceOwner(round, selector, entry, filter, "it has no running owner");
        });
  }

  /**
   * Assigns a stream from before a restart to the new run of its owner, or waits a moment for that.
   * The rates of the streams may be unknown now, and the previous placement was made with them.
   *
   * @return false if another broker must take the stream
   */
  private boolean tryRestoreOwner(AssignmentRound round, StreamIndex.Entry entry) {
    NodeHealth owner =
        health
            .findNode(entry.stream.ownerId())
            .filter(round.getCandidates(entry.stream)::contains)
            .filter(broker -> !stability.sharesZoneWithFailedPath(broker))
            .orElse(null);
    if (owner == null) {
      return isInStartupDelay() && listExpectedBrokerIds().contains(entry.stream.ownerId());
    }
    round.assignOwner(entry, owner, "its owner has restarted");
    balancer.handleRestoredOwner(nowNanos);
    return true;
  }

  /** Brokers that stop one after the other leave all streams to the last ones. */
  private boolean wasEachBrokerAnOwner() {
    Set<String> ownerIds = new HashSet<>();
    streams.getStreamsByRun().keySet().stream()
        .filter(run -> stability.precedesStartup(run.bootId()))
        .forEach(run -> ownerIds.add(run.brokerId()));
    return ownerIds.containsAll(listExpectedBrokerIds());
  }

  private List<String> listExpectedBrokerIds() {
    return metadata.getNodes().stream()
        .filter(node -> node.info().role() == Role.BROKER && node.mode() != NodeMode.DRAINED)
        .map(node -> node.info().nodeId())
        .toList();
  }

  /**
   * Returns the weight up to which a broker gets the streams from before a restart. The rest waits
   * a moment for the registered brokers that are still starting, and so is taken over only once.
   */
  private double computeStartupShare() {
    if (!isInStartupDelay()) {
      return Double.POSITIVE_INFINITY;
    }
    int expectedCount = listExpectedBrokerIds().size();
    return expectedCount > health.getHealthyBrokers().size()
        ? streams.getTotalWeight() / expectedCount
        : Double.POSITIVE_INFINITY;
  }

  /** The heaviest come first, so that the light ones even out the loads. */
  private List<Integer> listOwnerlessStreamIds() {
    List<StreamIndex.Entry> entries = new ArrayList<>();
    streams
        .getStreamsByRun()
        .forEach(
            (run, owned) -> {
              if (health.findUpRun(run.brokerId(), run.bootId()).isEmpty()) {
                entries.addAll(owned.entriesById.values());
              }
            });
    entries.sort((first, second) -> Double.compare(second.weight, first.weight));
    return entries.stream().map(entry -> entry.stream.streamId()).toList();
  }

  private void moveToBetterBroker(
      AssignmentRound round, OwnerSelector selector, StreamIndex.Entry entry, BrokerDuty duty) {
    // A broker that fails at another duty still commits, unlike an unreachable one.
    Predicate<NodeHealth> isBetter =
        broker ->
            duty.isWorking(broker)
                && (duty == BrokerDuty.RECEIVE || stability.findFailedDuty(broker).isEmpty());
    String reason = entry.stream.ownerId() + " " + duty.getFaultDescription();
    replaceOwner(round, selector, entry, isBetter, reason);
  }

  /** Replaces the owner after its grace period. Returns whether another broker could. */
  private boolean handleUnavailableStream(
      AssignmentRound round, OwnerSelector selector, StreamIndex.Entry entry, OwnerReport report) {
    StreamMetadata stream = entry.stream;
    NodeHealth owner = report.owner();
    StreamOutage outage =
        outagesByStreamId.computeIfAbsent(stream.streamId(), _ -> new StreamOutage());
    Set<NodeHealth> candidates = round.getCandidates(stream);
    boolean ownerIsCandidate = candidates.contains(owner);
    if (candidates.size() == (ownerIsCandidate ? 1 : 0)
        || (ownerIsCandidate && report.blockedIds().contains(stream.streamId()))) {
      outage.stopTimer();
      return false;
    }
    long gracePeriodNanos = getCandidateGracePeriodNanos(stream, outage);
    long stallNanos =
        outage.advanceTimer(stream.epoch(), report.backlog(), gracePeriodNanos, nowNanos);
    // Brokers detect a common cut at different times, so the others get a full period to report it.
    long nonCandidateNanos = outage.advanceNonCandidateTimer(ownerIsCandidate, nowNanos);
    // The clock advances in ticks, so at equality up to one tick of the period is still left.
    if (stallNanos > gracePeriodNanos
        || nonCandidateNanos > NON_CANDIDATE_GRACE_TIMEOUTS * failureTimeoutNanos) {
      outage.recordFailure(owner.getNodeId());
      stability.recordFailure(owner.getNodeId());
      String reason = owner.getNodeId() + " cannot commit";
      replaceOwner(round, selector, entry, broker -> !broker.equals(owner), reason);
    }
    return true;
  }

  /** After a restore or a loss, a takeover makes successive requests to the object store. */
  private long getCandidateGracePeriodNanos(StreamMetadata stream, StreamOutage outage) {
    return stream.isLossAccepted() || stream.isContinuedFromObjects()
        ? OBJECT_STORE_GRACE_TIMEOUTS * failureTimeoutNanos
        : outage.getGracePeriodNanos(CANDIDATE_GRACE_TIMEOUTS * failureTimeoutNanos);
  }

  private void replaceOwner(
      AssignmentRound round,
      OwnerSelector selector,
      StreamIndex.Entry entry,
      Predicate<NodeHealth> filter,
      String reason) {
    StreamOutage outage =
        outagesByStreamId.getOrDefault(entry.stream.streamId(), new StreamOutage());
    NodeHealth broker = selector.selectOwner(entry, outage, filter).orElse(null);
    if (broker != null) {
      round.assignOwner(entry, broker, reason);
      if (entry.stream.epoch() > 0) {
        balancer.handleFailover(nowNanos);
      }
    }
  }
}
