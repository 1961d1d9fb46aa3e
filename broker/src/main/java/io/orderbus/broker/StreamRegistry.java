package io.orderbus.broker;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.owner.takeover.LossAssessment;
import io.orderbus.broker.read.FetchBudget;
import io.orderbus.broker.role.Availability;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.role.TickScheduler;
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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The streams that a broker owns, follows, or has recently been asked for. It passes broker-wide
 * events to the streams that they concern. Periodic work visits only the active ones.
 */
final class StreamRegistry {
  private static final int STREAMS_PER_SLICE = 32;

  /** More owners learn of a change of the targets' health only in their ticks. */
  private static final int MAX_IMMEDIATE_UPDATES = 256;

  private final BrokerContext broker;
  private final PeerPool peers;
  private final TickScheduler<BrokerStream> ticks;
  private final StandbyAssignment standbyAssignment;
  private final PendingMetadata pendingMetadata;
  private final FetchBudget fetchBudget = new FetchBudget();
  private final IntObjectMap<BrokerStream> streamsById = new IntObjectHashMap<>();
  private final OwnedStreams ownedStreams = new OwnedStreams();
  private final Map<Integer, BrokerStream> problemStreamsById = new TreeMap<>();
  private final TargetUsage targetUsage = new TargetUsage();

  private List<Member> preferredEnsemble = List.of();
  private int sendRoundCount;

  /** No owned stream has a later timestamp. */
  private long maxTimestampMicros;

  /** {@code onApplied} runs whenever the streams have all of the metadata. */
  StreamRegistry(BrokerContext broker, PeerPool peers) {
    this.pendingMetadata = new PendingMetadata(broker.eventLoop(), this::setMetadata);
    this.broker = broker;
    this.peers = peers;
    this.standbyAssignment = new StandbyAssignment(broker.metadata(), broker.self());
    this.ticks =
        new TickScheduler<>(
            broker.eventLoop(),
            broker.clock(),
            broker.config().getHeartbeatIntervalNanos(),
            this::runTick);
  }

  /** Returns a stream that is in the metadata, and requests its tick. */
  BrokerStream getOrCreateStream(int streamId) {

    BrokerStream stream = streamsById.get(streamId);
    if (stream == null) {
      return setMetadata(broker.metadata().findStream(streamId).orElseThrow());
    }
    stream.recordUse();
    return stream;
  }

  /** The same for any id. */
  Optional<ServedStream> findStream(int streamId) {
    return broker.metadata().findStream(streamId).map(_ -> getOrCreateStream(streamId));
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

  /** Returns the role that is to handle a message, and requests the stream's tick. */
  @Nullable StreamRole findRole(int streamId) {
    BrokerStream stream = streamsById.get(streamId);
    if (stream == null) {
      return null;
    }
    stream.getContext().timer().requestTick();
    return stream.getRole();
  }

  /** Returns a stream that this broker owns and can commit to. */
  Optional<StreamContext> findServedStream(int streamId) {
    return Optional.ofNullable(streamsById.get(streamId))
        .filter(stream -> stream.getRole() instanceof Owner owner && owner.canCommit())
        .map(BrokerStream::getContext);
  }

  @Nullable Owner findOwner(int streamId) {
    return findRole(streamId) instanceof Owner owner ? owner : null;
  }

  /** Requests no tick: each of 100,000 idle producers sends a heartbeat every 20 s. */
  void handleProducerHeartbeat(int streamId, long producerEpoch) {
    BrokerStream stream = streamsById.get(streamId);
    if (stream != null && stream.getRole() instanceof Owner owner) {
      owner.handleProducerHeartbeat(producerEpoch);
    }
  }

  /** The index has an active stream's members only from its next tick on. */
  void handleTargetConnect(Target target) {
    Set<BrokerStream> streams = new LinkedHashSet<>(targetUsage.getStreams(target.getId()));
    streams.addAll(ticks.listActiveStreams());
    for (BrokerStream stream : streams) {
      stream.getRole().handleTargetConnect(target);
      stream.getContext().timer().requestTick();
    }
  }

  Collection<Owner> getOwners() {
    return ownedStreams.getOwners();
  }

  /** Returns the owners that had a problem at their last tick, ordered by stream id. */
  List<Owner> listOwnersWithProblem() {
    return listRoles(problemStreamsById.values(), Owner.class);
  }

  /** Returns the owners that have had a tick since the last call. */
  List<Owner> takeRecentOwners() {
    return ownedStreams.takeRecentOwners();
  }

  PeerPool getPeers() {
    return peers;
  }

  void advanceSessionTimers() {
    ownedStreams.advanceSessionTimers();
  }

  void reportStalls(Consumer<ReportedProblem> sink) {
    problemStreamsById.values().forEach(stream -> stream.reportProblems(sink));
  }

  void reportFutureTimestamps(Consumer<ReportedProblem> sink) {
    ClusterClock clock = broker.controllers().getClock();
    if (!clock.isInFuture(maxTimestampMicros)) {
      return;
    }
    maxTimestampMicros = 0;
    for (BrokerStream stream : streamsById.values()) {
      long timestampMicros = stream.getContext().log().getCommitTimestampMicros();
      recordTimestamp(stream);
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
    return targetUsage.getTargetIds();
  }

  List<Integer> getServedStreamIds() {

    return ownedStreams.getServedStreamIds();
  }

  List<Integer> getUnavailableStreamIds() {
    return ownedStreams.getUnavailableStreamIds();
  }

  List<Integer> getBlockedStreamIds() {
    return Stream.concat(
            listOwnersWithProblem().stream()
                .filter(Owner::isBlockedByReadErrors)
                .map(Owner::getStreamId),
            listRoles(problemStreamsById.values(), LossAssessment.class).stream()
                .filter(loss -> loss.isBlockedByReadErrors() || loss.isBlockedByBundles())
                .map(LossAssessment::getStreamId))
        .sorted()
        .toList();
  }

  List<NodeCondition.Replica> getDamagedReplicas() {
    return listOwnersWithProblem().stream()
        .flatMap(
            owner ->
                owner.getDamagedTargetIds().stream()
                    .map(targetId -> new NodeCondition.Replica(owner.getStreamId(), targetId)))
        .toList();
  }

  void applyUpdate(MetadataUpdate update) {
    update.streams().forEach(this::discardIfEnded);
    List<StreamMetadata> reassignedStreams = List.of();
    if (!update.nodes().isEmpty()) {
      update.nodes().forEach(peers::updateNode);
      broker.targets().updateNodes();
      reassignedStreams = standbyAssignment.updateNodes();
      requestOwnerTicks();
    }
    pendingMetadata.addStreams(
        Stream.concat(update.streams().stream(), reassignedStreams.stream()).toList(),
        this::needsUpdate);
  }

  void handleTick() {
    peers.updateStandby(this::isBrokerSuspect);
    List<Member> ensemble = broker.targets().getPreferredEnsemble();
    if (!ensemble.equals(preferredEnsemble) || hasNearlyFullTarget()) {
      preferredEnsemble = ensemble;
      requestOwnerTicks();
    }
    broker.unreadableHistory().getStreamIds().forEach(this::findRole);
    ticks.handleTick();
  }

  /** See {@link BrokerNode#scanIdleStreams}. */
  void scanIdleStreams(ObjIntConsumer<Runnable> runner) {
    for (BrokerStream stream : List.copyOf(streamsById.values())) {
      if (!stream.getContext().timer().isActive()) {
        runner.accept(() -> runTick(stream), stream.getContext().getStreamId());
      }
    }
  }

  /**
   * Lets the owners use a connection that has become writable, with another one first each time. An
   * owner with unsent entries is active.
   */
  void sendEntries() {
    List<Owner> owners = listRoles(ticks.listActiveStreams(), Owner.class);
    Collections.rotate(owners, ++sendRoundCount);
    owners.forEach(Owner::sendEntries);
  }

  private static <R extends StreamRole> List<R> listRoles(
      Collection<BrokerStream> streams, Class<R> type) {
    List<R> roles = new ArrayList<>();
    for (BrokerStream stream : streams) {
      if (type.isInstance(stream.getRole())) {
        roles.add(type.cast(stream.getRole()));
      }
    }
    return roles;
  }

  void updateOwners() {
    if (getOwners().size() <= MAX_IMMEDIATE_UPDATES) {
      getOwners().forEach(Owner::update);
    }
    requestOwnerTicks();
  }

  private void requestOwnerTicks() {
    getOwners().forEach(owner -> findRole(owner.getStreamId()));
  }

  /** Owners then order early checkpoints. The free space changes without a change of health. */
  private boolean hasNearlyFullTarget() {
    return getUsedTargetIds().stream()
        .map(broker.targets()::getTarget)
        .anyMatch(
            target ->
                target.isReachable()
                    && !target.isFull()
                    && target.getFreeBytes() < broker.tuning().checkpointBytes());
  }

  private void runTick(BrokerStream stream) {
    stream.handleTick();
    targetUsage.setMembers(stream, stream.getUsedMembers());
    recordTimestamp(stream);
    if (stream.hasProblem()) {
      problemStreamsById.put(stream.getContext().getStreamId(), stream);
    } else {
      problemStreamsById.remove(stream.getContext().getStreamId());
    }
    if (stream.getRole() instanceof Owner owner) {
      ownedStreams.recordTick(owner);
    } else if (stream.isDiscardable()) {
      discardStream(stream);
    }
  }

  private void recordTimestamp(BrokerStream stream) {
    if (stream.getRole() instanceof Owner) {
      maxTimestampMicros =
          Math.max(maxTimestampMicros, stream.getContext().log().getCommitTimestampMicros());
    }
  }

  private boolean needsUpdate(StreamMetadata metadata) {
    return !metadata.isDeleted()
        && (standbyAssignment.isStandbyFor(metadata)
            || metadata.isOwnedBy(broker.self())
            || streamsById.containsKey(metadata.streamId()));
  }

  private BrokerStream setMetadata(StreamMetadata metadata) {
    BrokerStream stream =
        streamsById.computeIfAbsent(
            metadata.streamId(),
            streamId ->
                new BrokerStream(broker, peers, fetchBudget, ticks, ownedStreams, streamId));
    stream.setMetadata(metadata, standbyAssignment.isStandbyFor(metadata));
    ownedStreams.setOwner(
        metadata.streamId(), stream.getRole() instanceof Owner owner ? owner : null);
    return stream;
  }

  private void discardStream(BrokerStream stream) {
    int streamId = stream.getContext().getStreamId();
    streamsById.remove(streamId);
    problemStreamsById.remove(streamId);
    ownedStreams.setOwner(streamId, null);
    targetUsage.setMembers(stream, List.of());
    stream.close();
  }

  /** Removes a stream that is deleted, or whose log may differ from this broker's after a loss. */
  private void discardIfEnded(StreamMetadata metadata) {

    BrokerStream stream = streamsById.get(metadata.streamId());
    if (stream != null && hasEnded(stream, metadata)) {
      discardStream(stream);
    }
  }

  private static boolean hasEnded(BrokerStream stream, StreamMetadata metadata) {
    StreamMetadata known = stream.getContext().getMetadata();
    return metadata.isDeleted()
        || metadata.getGeneration() != known.getGeneration()
        // A failback can replace an origin.
        || (!known.isLossAccepted() && !metadata.getOrigins().equals(known.getOrigins()));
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
