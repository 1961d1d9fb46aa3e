package io.orderbus.controller.ownership;

import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The assignments of one Raft entry, and the nodes' loads once they are applied. */
final class AssignmentRound {
  private static final Logger LOG = LoggerFactory.getLogger(AssignmentRound.class);

  /** Without a limit, the last brokers that never failed would get all streams, and fail too. */
  private static final int MAX_FAIR_SHARES = 3;

  private static final double MAX_LOAD_RATIO = 1.3;

  private final ClusterMetadata metadata;
  private final ClusterHealth health;
  private final List<NodeHealth> healthyBrokers;
  private final StreamRates rates;
  private final Map<Integer, AssignOwner> assignmentsByStreamId = new LinkedHashMap<>();
  private final Map<String, Set<NodeInfo>> followersByOwnerId = new HashMap<>();

  private final Map<List<Member>, List<NodeHealth>> candidatesByEnsemble = new HashMap<>();

  /** Computed on first use, since most rounds assign nothing. */
  private @Nullable LoadModel loads;

  private double totalWeight;

  AssignmentRound(ClusterMetadata metadata, ClusterHealth health, StreamRates rates) {
    this.metadata = metadata;
    this.health = health;
    this.rates = rates;
    this.healthyBrokers = health.getHealthyBrokers();
  }

  /** Returns the run that was granted the stream's epoch, if it is UP. */
  Optional<NodeHealth> findUpOwner(StreamMetadata stream) {
    return health
        .findNode(stream.ownerId())
        .filter(owner -> owner.status() == NodeStatus.UP && stream.isOwnedBy(owner.info()));
  }

  List<NodeHealth> getHealthyBrokers() {
    return healthyBrokers;
  }

  /** Returns the brokers that could take {@code stream} over, which may include its owner. */
  List<NodeHealth> getCandidates(StreamMetadata stream) {
    return candidatesByEnsemble.computeIfAbsent(
        stream.findOpenSegment().map(Segment::ensemble).orElse(List.of()),
        _ -> findCandidates(stream));
  }

  /**
   * Returns whether this run of {@code broker} was serving the stream to its zone, and so has its
   * tail cached.
   */
  boolean isWarmFollower(NodeHealth broker, StreamMetadata stream) {
    return followersByOwnerId
        .computeIfAbsent(stream.ownerId(), _ -> getFollowers(stream))
        .contains(broker.info());
  }

  LoadModel getLoads() {
    if (loads == null) {
      loads = new LoadModel(metadata, health);
      for (StreamMetadata stream : metadata.getStreams()) {
        double weight = rates.getWeight(stream.streamId());
        totalWeight += weight;
        findUpOwner(stream).ifPresent(owner -> getLoads().addWeight(owner, weight));
      }
    }
    return loads;
  }

  /** Returns the weight of all streams, with or without an owner. */
  double getTotalWeight() {
    getLoads();
    return totalWeight;
  }

  /**
   * Returns whether {@code broker} owns several times its share of the load, or {@code stream} is
   * larger than such a share and would load its nodes far more than another broker's.
   */
  boolean lacksCapacity(NodeHealth broker, StreamMetadata stream) {
    double fairShare = Math.ceil(getTotalWeight() / healthyBrokers.size());
    double weight = rates.getWeight(stream.streamId());
    if (weight <= fairShare) {
      return getLoads().getOwnedWeight(broker) >= MAX_FAIR_SHARES * fairShare;
    }
    double lowestLoad =
        healthyBrokers.stream().mapToDouble(getLoads()::getMeanLoad).min().orElseThrow();
    return getLoads().getMeanLoad(broker) + weight > MAX_LOAD_RATIO * (lowestLoad + weight);
  }

  /** Moves {@code stream}, which must not be part of this round yet. */
  void assignOwner(StreamMetadata stream, NodeHealth broker, String reason) {
    NodeInfo owner = broker.info();
    int epoch = stream.epoch() + 1;
    LOG.info(
        "Assigning stream {} to {} with epoch={}: {}",
        stream.name(),
        owner.nodeId(),
        epoch,
        reason);
    double weight = rates.getWeight(stream.streamId());
    findUpOwner(stream).ifPresent(previousOwner -> getLoads().addWeight(previousOwner, -weight));
    getLoads().addWeight(broker, weight);
    assignmentsByStreamId.put(
        stream.streamId(),
        new AssignOwner(stream.streamId(), epoch, owner.nodeId(), owner.bootId()));
  }

  boolean isAssigned(StreamMetadata stream) {
    return assignmentsByStreamId.containsKey(stream.streamId());
  }

  Collection<AssignOwner> getAssignments() {
    return assignmentsByStreamId.values();
  }

  /** An unreachable broker is a candidate only if no other is: clients may still reach it. */
  private List<NodeHealth> findCandidates(StreamMetadata stream) {
    List<NodeHealth> brokers =
        healthyBrokers.stream().filter(broker -> health.canFence(broker, stream)).toList();
    List<NodeHealth> reachable = brokers.stream().filter(broker -> !broker.unreachable()).toList();
    return reachable.isEmpty() ? brokers : reachable;
  }

  private Set<NodeInfo> getFollowers(StreamMetadata stream) {
    return metadata.findNode(stream.ownerId()).stream()
        .flatMap(
            owner ->
                Placement.getZones(metadata, Role.BROKER).stream()
                    .filter(zone -> !zone.equals(owner.info().zone())))
        .flatMap(zone -> Placement.findServingBroker(metadata, stream, zone).stream())
        .collect(Collectors.toSet());
  }
}
