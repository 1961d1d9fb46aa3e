package io.orderbus.broker.targets;

import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Member;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** All storage targets of the cluster, as one broker sees them. */
public final class TargetPool {
  /** Receives the targets' messages and state changes. */
  public interface Listener {
    void handleSynced(Target target, int streamId, long segmentId, long syncedIndex);

    void handleRelayedEntry(StoreEntry relayed);

    void handleStoreRejected(Target target, StoreRejected rejected);

    void handleForwardingStatus(Target target, ForwardingStatus status);

    void handleTargetConnect(Target target);

    /** Some target's link has drained its send queue, or has credit again. */
    void handleTargetWritable();

    /** Some target's reachability, space or identity has changed. */
    void handleTargetHealthChange();

    /** Returns the members of the open segments of the streams that the broker owns or follows. */
    Set<String> getUsedTargetIds();
  }

  private final NodeConfig config;
  private final EventLoop eventLoop;
  private final Network network;
  private final TickClock clock;
  private final ClusterMetadata metadata;
  private final Listener listener;
  private final Map<String, Target> targetsById = new TreeMap<>();
  private final EnsembleSelector ensembleSelector = new EnsembleSelector();
  private final ProbeScheduler probeScheduler = new ProbeScheduler();
  private final ForwardingPolicy forwardingPolicy;

  /** For each zone, its targets in this broker's order of preference. */
  private List<List<Target>> rankedTargets = List.of();

  private long fullTargetCount;
  private long healthChangeCount;
  private long nodeUpdateCount;

  public TargetPool(
      NodeConfig config,
      EventLoop eventLoop,
      Network network,
      TickClock clock,
      ClusterMetadata metadata,
      ForwardingPolicy forwardingPolicy,
      Listener listener) {
    this.config = config;
    this.eventLoop = eventLoop;
    this.network = network;
    this.clock = clock;
    this.metadata = metadata;
    this.listener = listener;
    this.forwardingPolicy = forwardingPolicy;
    eventLoop.scheduleRepeating(SyncTimeouts.of(config).congestedNanos(), this::probeTargets);
  }

  /** Returns the target with {@code targetId}, which must be in the metadata. */
  public Target getTarget(String targetId) {
    return Objects.requireNonNull(targetsById.get(targetId), targetId);
  }

  /**
   * Returns the targets of {@code members}: reachable before unreachable, fast before slow, and
   * local before remote.
   */
  public List<Target> sortForReading(List<Member> members) {
    return sortForReading(members, _ -> 0);
  }

  /**
   * Like {@link #sortForReading(List)}, but less busy before local, since one connection may carry
   * less than a stream. Two pending reads keep a connection busy.
   */
  public List<Target> sortForReadAhead(List<Member> members) {
    return sortForReading(members, target -> target.getBackgroundLink().getPendingCallCount() / 2);
  }

  private List<Target> sortForReading(List<Member> members, ToIntFunction<Target> getLoad) {
    return members.stream()
        .sorted(Comparator.comparing(member -> !member.zone().equals(config.zone())))
        .map(member -> getTarget(member.targetId()))
        .sorted(
            Comparator.comparing((Target target) -> !target.isReachable())
                .thenComparing(target -> !target.isReadable())
                .thenComparing(Target::isSlowToRead)
                .thenComparingInt(getLoad))
        .toList();
  }

  public ForwardingPolicy getForwardingPolicy() {
    return forwardingPolicy;
  }

  public List<String> getReachableTargetIds() {
    return targetsById.values().stream().filter(Target::isReachable).map(Target::getId).toList();
  }

  /** Returns the targets that run, and that this broker cannot use. */
  public List<String> getUnreachableTargetIds() {
    return targetsById.values().stream()
        .filter(target -> target.isRunning() && !target.isReachable())
        .map(Target::getId)
        .toList();
  }

  /** See {@link ProbeScheduler#isSuspect}. */
  public boolean isZoneSuspect(String zone) {
    return probeScheduler.isSuspect(zone);
  }

  /** Returns the number of targets that have only their reserve of space left. */
  public long getFullTargetCount() {
    return fullTargetCount;
  }

  /** Returns the number of calls of {@link Listener#handleTargetHealthChange}. */
  public long getHealthChangeCount() {
    return healthChangeCount;
  }

  /** Returns a number that changes with the health or the registration of any target. */
  public long getStateVersion() {
    return healthChangeCount + nodeUpdateCount;
  }

  /** Returns the ensemble for new segments; empty if fewer than two zones are reachable. */
  public List<Member> getPreferredEnsemble() {
    return ensembleSelector.getEnsemble();
  }

  /**
   * Returns the delay of the append path: how long a quorum of the ensemble takes to sync a probe.
   */
  public long getSyncDelayNanos() {
    return getQuorumDelayNanos(Target::getSyncDelayNanos);
  }

  /** Reports the targets that are slower than the members of this broker's ensemble. */
  public void reportProblems(Consumer<ReportedProblem> sink) {
    targetsById.values().stream()
        .filter(ensembleSelector::isOutlier)
        .forEach(
            target ->
                sink.accept(
                    ReportedProblem.ofNode(
                        Problem.Kind.TARGET_SLOW,
                        "finds target %s slow to sync, and avoids it.".formatted(target.getId()),
                        "Check that target's disk and processor, and the network to it.")));
  }

  /** Returns the targets of {@link #getPreferredEnsemble}. */
  public List<Target> getMembers() {
    return ensembleSelector.getMembers();
  }

  /** Returns whether the round trip to any target takes {@code delayNanos}. */
  public boolean hasLatePath(long delayNanos) {
    return targetsById.values().stream()
        .anyMatch(target -> target.isRunning() && target.getPathDelayNanos() >= delayNanos);
  }

  /** Returns whether every quorum of the ensemble has a link whose send queue is full. */
  public boolean hasBlockedQuorum() {
    long blockedCount =
        getMembers().stream()
            .map(Target::getLink)
            .filter(link -> link.isConnected() && !link.isWritable())
            .count();
    return blockedCount > 0 && getMembers().size() - blockedCount < Segment.QUORUM;
  }

  /** Returns the delay of the slowest member of the fastest quorum, or 0 without an ensemble. */
  public long getQuorumDelayNanos(ToLongFunction<Target> getDelayNanos) {
    return getMembers().stream()
        .mapToLong(getDelayNanos)
        .sorted()
        .skip(Segment.QUORUM - 1)
        .findFirst()
        .orElse(0);
  }

  /** Connects to the targets that the metadata has gained, or that have moved. */
  public void updateNodes() {
    nodeUpdateCount++;
    // A removed target keeps a closed link, since a delayed proposal can still add it to a chain.
    Stream.concat(metadata.getRemovedNodes().stream(), metadata.getNodes().stream())
        .filter(node -> node.info().role() == Role.STORAGE)
        .forEach(this::updateNode);
    rankedTargets =
        Placement.getZones(metadata, Role.STORAGE).stream()
            .map(
                zone ->
                    Placement.rankNodes(metadata, Role.STORAGE, zone, config.nodeId()).stream()
                        .map(node -> getTarget(node.info().nodeId()))
                        .toList())
            .toList();
    selectEnsemble();
  }

  private void updateNode(NodeMetadata node) {
    Target target = targetsById.get(node.info().nodeId());
    if (target != null && target.canRepresent(node)) {
      target.setNode(node);
      return;
    }
    if (target != null) {
      target.close();
    }
    targetsById.put(
        node.info().nodeId(),
        new Target(
            node,
            eventLoop,
            network,
            clock,
            SyncTimeouts.of(config),
            listener,
            this::handleHealthChange));
  }

  private void probeTargets() {
    forwardingPolicy.updateRate();
    Set<String> usedIds = listener.getUsedTargetIds();
    probeScheduler.sendProbes(
        rankedTargets, target -> usedIds.contains(target.getId()) || getMembers().contains(target));
    // A target outside the cluster's zones has no rank, but can still hold segments.
    List<String> zones = Placement.getZones(metadata, Role.STORAGE);
    targetsById.values().stream()
        .filter(target -> !zones.contains(target.getZone()))
        .forEach(Target::sendProbe);
    selectEnsemble();
  }

  private void handleHealthChange() {
    healthChangeCount++;
    selectEnsemble();
    listener.handleTargetHealthChange();
  }

  private void selectEnsemble() {
    fullTargetCount = targetsById.values().stream().filter(Target::isFull).count();
    ensembleSelector.updateEnsemble(rankedTargets);
  }
}
