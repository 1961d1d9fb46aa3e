package io.orderbus.controller.ownership;

import io.orderbus.controller.state.Change.AssignOwner;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The assignments of one plan, and the nodes' loads once they are applied. */
final class AssignmentRound {
  private static final Logger LOG = LoggerFactory.getLogger(AssignmentRound.class);

  /** A log line costs more than the assignment that it describes. */
  private static final int MAX_LOGGED_ASSIGNMENTS = 64;

  private final ClusterHealth health;
  private final StreamIndex streams;
  private final Supplier<LoadModel> loadSource;
  private final Map<Integer, AssignOwner> assignmentsByStreamId = new LinkedHashMap<>();
  private final Map<List<Member>, Set<NodeHealth>> candidatesByEnsemble = new HashMap<>();

  /** Computed on first use, since most rounds assign nothing. */
  private @Nullable LoadModel loads;

  private int stepCount;

  AssignmentRound(ClusterHealth health, StreamIndex streams, Supplier<LoadModel> loadSource) {
    this.health = health;
    this.streams = streams;
    this.loadSource = loadSource;
  }

  /** Counts work. One step is about what the comparison of two streams' weights costs. */
  void addSteps(int count) {
    stepCount += count;
  }

  int getStepCount() {
    return stepCount;
  }

  ClusterHealth getHealth() {
    return health;
  }

  StreamIndex getStreams() {
    return streams;
  }

  /** Returns the run that was granted the stream's epoch, if it is UP. */
  Optional<NodeHealth> findUpOwner(StreamMetadata stream) {
    return health.findUpRun(stream.ownerId(), stream.ownerBootId());
  }

  /**
   * Returns the brokers that could take {@code stream} over, which may include its owner, ordered
   * by node id.
   */
  Set<NodeHealth> getCandidates(StreamMetadata stream) {
    return candidatesByEnsemble.computeIfAbsent(
        stream.findOpenSegment().map(Segment::ensemble).orElse(List.of()), this::findCandidates);
  }

  LoadModel getLoads() {
    if (loads == null) {
      loads = loadSource.get();
      loads.resetLoads(health, streams);
    }
    return loads;
  }

  /** Moves the stream of {@code entry}, which must not be part of this round yet. */
  void assignOwner(StreamIndex.Entry entry, NodeHealth broker, String reason) {
    StreamMetadata stream = entry.stream;
    NodeInfo owner = broker.info();
    int epoch = stream.epoch() + 1;
    if (assignmentsByStreamId.size() < MAX_LOGGED_ASSIGNMENTS) {
      LOG.info(
          "Assigning stream {} to {} with epoch={}: {}",
          stream.name(),
          owner.nodeId(),
          epoch,
          reason);
    } else if (assignmentsByStreamId.size() == MAX_LOGGED_ASSIGNMENTS) {
      LOG.info("Assigning further streams, which only their owners log");
    }
    findUpOwner(stream).ifPresent(previous -> getLoads().addWeight(previous, -entry.weight));
    getLoads().addWeight(broker, entry.weight);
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
  private Set<NodeHealth> findCandidates(List<Member> ensemble) {
    Set<NodeHealth> brokers = health.findFencingBrokers(ensemble);
    return brokers.stream().noneMatch(NodeHealth::unreachable)
            || brokers.stream().allMatch(NodeHealth::unreachable)
        ? brokers
        : brokers.stream()
            .filter(broker -> !broker.unreachable())
            .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
