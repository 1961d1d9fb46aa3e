package io.orderbus.broker;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.owner.takeover.LossAssessment;
import io.orderbus.broker.read.FetchBudget;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.session.ServedStream;
import io.orderbus.broker.targets.Target;
import io.orderbus.node.ClusterClock;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.StreamStatistics;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All streams of a broker. It passes broker-wide events to the streams that they concern. */
final class StreamRegistry {
  private static final int STREAMS_PER_SLICE = 32;

  private final BrokerContext broker;
  private final PeerPool peers;
  private final FetchBudget fetchBudget = new FetchBudget();
  private final IntObjectMap<BrokerStream> streamsById = new IntObjectHashMap<>();
  private final List<Owner> owners = new ArrayList<>();
  private final List<LossAssessment> assessments = new ArrayList<>();

  StreamRegistry(BrokerContext broker, PeerPool peers) {
    this.broker = broker;
    this.peers = peers;
  }

  BrokerStream getOrCreateStream(int streamId) {
    return streamsById.computeIfAbsent(
        streamId, _ -> new BrokerStream(broker, peers, fetchBudget, streamId));
  }

  Optional<ServedStream> findStream(int streamId) {
    return Optional.ofNullable(streamsById.get(streamId));
  }

  /**
   * Passes the streams' statistics to {@code onSlice} in slices, with the loop's other work between
   * them, and then runs {@code onEnd}.
   */
  void collectStatistics(Consumer<List<StreamStatistics>> onSlice, Runnable onEnd) {
    collectSlice(new ArrayList<>(streamsById.values()).iterator(), onSlice, onEnd);
  }

  private void collectSlice(
      Iterator<BrokerStream> remaining, Consumer<List<StreamStatistics>> onSlice, Runnable onEnd) {
    long nowMicros = broker.controllers().getClock().getTimeMicros();
    List<StreamStatistics> slice = new ArrayList<>();
    for (int count = 0; count < STREAMS_PER_SLICE && remaining.hasNext(); count++) {
      BrokerStream stream = remaining.next();
      if (streamsById.get(stream.getContext().getStreamId()) == stream) {
        stream.collectStatistics(nowMicros).ifPresent(slice::add);
      }
    }
    if (!slice.isEmpty()) {
      onSlice.accept(slice);
    }
    if (remaining.hasNext()) {
      broker.eventLoop().execute(() -> collectSlice(remaining, onSlice, onEnd));
    } else {
      onEnd.run();
    }
  }

  @Nullable StreamRole findRole(int streamId) {
    BrokerStream stream = streamsById.get(streamId);
    return stream == null ? null : stream.getRole();
  }

  @Nullable Owner findOwner(int streamId) {
    return findRole(streamId) instanceof Owner owner ? owner : null;
  }

  void handleTargetConnect(Target target) {
    streamsById.values().forEach(stream -> stream.getRole().handleTargetConnect(target));
  }

  List<Owner> getOwners() {
    return owners;
  }

  PeerPool getPeers() {
    return peers;
  }

  void sampleProgress() {
    for (BrokerStream stream : streamsById.values()) {
      stream
          .getMonitor()
          .sampleProgress(stream.getRole() instanceof Owner owner && owner.canCommit());
    }
  }

  void reportStalls(Consumer<ReportedProblem> sink) {
    for (BrokerStream stream : streamsById.values()) {
      if (stream.getRole() instanceof Owner owner) {
        owner.reportUnreadableTargets(sink);
        stream.getMonitor().reportProblems(sink);
      } else if (stream.getRole() instanceof LossAssessment assessment) {
        assessment.reportProblems(sink);
      }
    }
    if (streamsById.values().stream().anyMatch(StreamRegistry::isLaggingFollower)) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.BROKER_SLOW,
              "gets the entries of other owners late, so their readers use other brokers.",
              "Check its processor, and the bandwidth and packet loss of the network to it."));
    }
  }

  void reportFutureTimestamps(Consumer<ReportedProblem> sink) {
    ClusterClock clock = broker.controllers().getClock();
    for (BrokerStream stream : streamsById.values()) {
      long timestampMicros = stream.getContext().log().getCommitTimestampMicros();
      if (stream.getRole() instanceof Owner owner && clock.isInFuture(timestampMicros)) {
        sink.accept(
            ReportedProblem.ofStream(
                Problem.Kind.TIMESTAMPS_AHEAD,
                owner.getStreamId(),
                "new records get the future timestamp %s, because timestamps never decrease."
                    .formatted(Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS)),
                "Check the controllers' clocks. If they are right, run: orderbus stream reset-timestamps STREAM"));
      }
    }
  }

  Map<String, Boolean> getReachability() {
    Map<String, Boolean> reachabilityByName = new HashMap<>();
    for (BrokerStream stream : streamsById.values()) {
      if (stream.isOwnedOrFollowed()) {
        reachabilityByName.put(
            stream.getContext().getMetadata().name(),
            stream.getClients().getAvailability() != Availability.UNAVAILABLE);
      }
    }
    return reachabilityByName;
  }

  Set<String> getUsedTargetIds() {
    return Stream.concat(owners.stream().map(Owner::getStreamId), peers.getFollowedStreamIds())
        .flatMap(
            streamId ->
                broker
                    .metadata()
                    .findStream(streamId)
                    .flatMap(StreamMetadata::findOpenSegment)
                    .stream())
        .flatMap(segment -> segment.ensemble().stream())
        .map(Member::targetId)
        .collect(Collectors.toSet());
  }

  List<Integer> getServedStreamIds() {
    return owners.stream().filter(Owner::canCommit).map(Owner::getStreamId).sorted().toList();
  }

  List<Integer> getUnavailableStreamIds() {
    return owners.stream().filter(owner -> !owner.canCommit()).map(Owner::getStreamId).toList();
  }

  List<Integer> getBlockedStreamIds() {
    return Stream.concat(
            owners.stream().filter(Owner::isBlockedByReadErrors).map(Owner::getStreamId),
            assessments.stream()
                .filter(LossAssessment::isBlockedByReadErrors)
                .map(LossAssessment::getStreamId))
        .toList();
  }

  List<NodeCondition.Replica> getDamagedReplicas() {
    return owners.stream()
        .flatMap(
            owner ->
                owner.getDamagedTargetIds().stream()
                    .map(targetId -> new NodeCondition.Replica(owner.getStreamId(), targetId)))
        .toList();
  }

  void applyUpdate(MetadataUpdate update) {
    boolean mayChangeOwners = update.streams().stream().anyMatch(this::mayChangeRole);
    update.streams().forEach(this::discardIfEnded);
    Collection<StreamMetadata> changedStreams = update.streams();
    if (!update.nodes().isEmpty()) {
      update.nodes().forEach(peers::updateNode);
      broker.targets().updateNodes();
      // A change of nodes can change which broker is a stream's standby.
      changedStreams = broker.metadata().getStreams();
    }
    for (StreamMetadata metadata : changedStreams) {
      if (!metadata.isDeleted()) {
        getOrCreateStream(metadata.streamId()).setMetadata(metadata);
      }
    }
    if (mayChangeOwners) {
      collectOwners();
    }
  }

  private boolean mayChangeRole(StreamMetadata metadata) {
    BrokerStream stream = streamsById.get(metadata.streamId());
    return stream == null
        || hasEnded(stream, metadata)
        || metadata.epoch() != stream.getContext().getMetadata().epoch();
  }

  private void collectOwners() {
    owners.clear();
    assessments.clear();
    for (BrokerStream stream : streamsById.values()) {
      if (stream.getRole() instanceof Owner owner) {
        owners.add(owner);
      } else if (stream.getRole() instanceof LossAssessment assessment) {
        assessments.add(assessment);
      }
    }
  }

  void updateRoles() {
    peers.updateStandby(this::isBrokerSuspect);
    for (BrokerStream stream : List.copyOf(streamsById.values())) {
      stream.getRole().update();
      stream.getClients().updateSubscriptions();
    }
  }

  /**
   * Lets the owners use a connection that has become writable, with another one first each time.
   */
  void sendEntries() {
    Collections.rotate(owners, 1);
    owners.forEach(Owner::sendEntries);
  }

  /** Removes a stream that is deleted, or whose log may differ from this broker's after a loss. */
  private void discardIfEnded(StreamMetadata metadata) {
    BrokerStream stream = streamsById.get(metadata.streamId());
    if (stream != null && hasEnded(stream, metadata)) {
      streamsById.remove(metadata.streamId());
      stream.close();
    }
  }

  /** A follower without a working owner lacks entries for a reason that others report. */
  private static boolean isLaggingFollower(BrokerStream stream) {
    return stream.getClients().getAvailability() != Availability.UNAVAILABLE
        && stream.getRole().isLagging();
  }

  private static boolean hasEnded(BrokerStream stream, StreamMetadata metadata) {
    return metadata.isDeleted()
        || metadata.getGeneration() != stream.getContext().getMetadata().getGeneration();
  }

  private boolean isBrokerSuspect(String brokerId) {
    return broker
        .metadata()
        .findNode(brokerId)
        .filter(node -> node.status() != NodeStatus.DOWN)
        .filter(node -> !broker.targets().isZoneSuspect(node.info().zone()))
        .isEmpty();
  }
}
