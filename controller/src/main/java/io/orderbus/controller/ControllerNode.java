package io.orderbus.controller;

import io.orderbus.controller.consensus.Consensus;
import io.orderbus.controller.consensus.ConsensusMessage;
import io.orderbus.controller.consensus.LogStore;
import io.orderbus.controller.consensus.MicroRaftConsensus;
import io.orderbus.controller.ownership.FailureDetector;
import io.orderbus.controller.ownership.HealthDecoder;
import io.orderbus.controller.ownership.HealthDelta;
import io.orderbus.controller.ownership.HealthReport;
import io.orderbus.controller.ownership.OwnershipPlanner;
import io.orderbus.controller.ownership.TargetLists;
import io.orderbus.controller.state.Change.UpdateStream;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.node.ClusterClock;
import io.orderbus.node.Node;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.node.access.Permission;
import io.orderbus.node.access.Permissions;
import io.orderbus.node.access.RoleCheckingNetwork;
import io.orderbus.node.disk.DataDirectory;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskProbe;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.message.Command.AdminCommand;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Command.FinalizeUpgrade;
import io.orderbus.protocol.message.Command.ObserveCluster;
import io.orderbus.protocol.message.Command.OperatorCommand;
import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.ControllerPayload;
import io.orderbus.protocol.message.ControllerMessage.CountRun;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.message.ControllerMessage.NodeReport;
import io.orderbus.protocol.message.ControllerMessage.ProbeUpload;
import io.orderbus.protocol.message.ControllerMessage.ProposeChange;
import io.orderbus.protocol.message.ControllerMessage.ReadClock;
import io.orderbus.protocol.message.ControllerMessage.ReportCondition;
import io.orderbus.protocol.message.ControllerMessage.ReportReachability;
import io.orderbus.protocol.message.ControllerMessage.RequestReport;
import io.orderbus.protocol.message.ControllerMessage.RunCounted;
import io.orderbus.protocol.message.ControllerMessage.StreamReport;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Identity;
import io.orderbus.transport.IncarnationCheckingNetwork;
import io.orderbus.transport.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** One of the three controllers. */
public final class ControllerNode implements Node {
  /** How long a drain waits for the other controllers. It is enough for one of them to restart. */
  public static final Duration QUORUM_TIMEOUT = Duration.ofSeconds(17);

  private final NodeConfig config;
  private final IncarnationCheckingNetwork network;
  private final ClusterState state = new ClusterState();
  private final MetadataPublisher publisher;
  private final NodeProblems problems = new NodeProblems();
  private final DeferredTask reconcileTask;
  private final DeferredTask reportTask;
  private final ClusterClock clock;
  private final PeerLinks peers;
  private final PeerRuns peerRuns;
  private final DuplicateNodes duplicates;
  private final ZoneWitnesses zoneWitnesses;
  private final Consensus consensus;
  private final FailureDetector<Connection> detector;
  private final OwnershipPlanner planner;
  private final Proposer proposer;
  private final AdminRequests adminRequests;
  private final GracefulStop gracefulStop;
  private final SlowLeaderCheck slowLeaderCheck;
  private final ClusterInspector inspector;
  private final ZoneRegistrar zoneRegistrar;
  private final RollbackDetector rollbackDetector = new RollbackDetector(state);
  private final RecordedVersions recordedVersions = new RecordedVersions(state);
  private final ConsensusMonitor monitor;
  private final Map<Connection, List<String>> reachableTargetIds = new HashMap<>();
  private final TargetLists targetLists = new TargetLists();
  private final Map<Connection, HealthDecoder> healthDecoders = new HashMap<>();
  private final Map<Connection, NodeInfo> runsByConnection = new HashMap<>();
  private final Map<Connection, Long> metadataVersionsByConnection = new HashMap<>();
  private BiConsumer<String, ControllerMessage> reportListener = (_, _) -> {};
  private boolean healthUpdateDue;

  private ControllerNode(
      NodeConfig config,
      EventLoop eventLoop,
      Network baseNetwork,
      Disk disk,
      Path dataDirectory,
      LogStore store) {
    this.config = config;
    network = new IncarnationCheckingNetwork(baseNetwork, eventLoop, Role.CONTROLLER, _ -> {});
    network.setIncarnation(store.findIncarnation());

    network.listen(config.listen(), new Handler());
    long tickIntervalNanos = config.getHeartbeatIntervalNanos();
    reconcileTask = new DeferredTask(eventLoop, this::reconcileState);
    reportTask = new DeferredTask(eventLoop, this::broadcastHealth);
    IoThread encodingThread = disk.startThread("metadata-encoder", eventLoop);
    publisher =
        new MetadataPublisher(
            config.zone(), state, eventLoop, encodingThread, rollbackDetector::hasUnknownVersion);
    clock = new ClusterClock(eventLoop);
    var countRequest = new CountRun(eventLoop.getRandom().nextLong());
    peerRuns = new PeerRuns(config, eventLoop, countRequest.runId());
    duplicates = new DuplicateNodes(config, state);
    zoneWitnesses = new ZoneWitnesses(config, countRequest);
    peers =
        new PeerLinks(
            config,
            eventLoop,
            network,
            clock,
            countRequest,
            peerRuns,
            this::handlePeerRunCount,
            encodingThread);
    consensus =
        new MicroRaftConsensus(
            config, eventLoop, network::getTimeoutFactor, store, state, new ConsensusHost());
    detector =
        new FailureDetector<>(config.failureTimeout(), tickIntervalNanos, eventLoop::getTimeNanos);
    planner = new OwnershipPlanner(state.getMetadata(), config.failureTimeout());
    zoneRegistrar = new ZoneRegistrar(config, state.getMetadata());
    proposer =
        new Proposer(
            state,
            consensus,
            planner,
            zoneRegistrar,
            rollbackDetector,
            peers,
            network.getWireVersions().max(),
            eventLoop.getRandom(),
            reconcileTask::request);
    inspector =
        new ClusterInspector(
            config,
            state,
            consensus,
            peers,
            problems,
            network.getWireVersions(),
            this::isDuplicate);
    adminRequests =
        new AdminRequests(
            config,
            eventLoop,
            state,
            consensus,
            proposer,
            planner,
            rollbackDetector,
            recordedVersions,
            peers,
            inspector);
    slowLeaderCheck = new SlowLeaderCheck(config, consensus, peers);
    gracefulStop = new GracefulStop(config.nodeId(), eventLoop, consensus, peers);
    monitor =
        new ConsensusMonitor(
            consensus, state.getMetadata(), rollbackDetector, dataDirectory, eventLoop);
    problems.addSource(monitor);
    problems.addSource(state.getBudget()::reportProblems);
    problems.addSource(peerRuns);
    problems.addSource(duplicates);
    problems.addSource(new DiskProbe(disk, dataDirectory, eventLoop));
    problems.addSource(store::reportLowDiskSpace);
    problems.addSource(clock);
    clock.start(peers::broadcastClockRequest);
    eventLoop.scheduleRepeating(tickIntervalNanos, this::handleTick);
  }

  /**
   * Starts a controller. Called on {@code eventLoop}, which it blocks while it reads its log.
   *
   * @throws UncheckedIOException with a message for the operator, if the data directory or the
   *     listen address cannot be used
   */
  public static ControllerNode start(
      ControllerConfig config, EventLoop eventLoop, Network network, Disk disk) {
    try {
      // The directory stays locked until the process ends.
      DataDirectory directory =
          DataDirectory.open(disk, config.dataDirectory(), config.node(), eventLoop.getRandom());
      LogStore store = LogStore.open(disk, directory.getPath(), eventLoop);
      return new ControllerNode(
          config.node(),
          eventLoop,
          new RoleCheckingNetwork(network, Role.CONTROLLER),
          disk,
          directory.getPath(),
          store);
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
  }

  /** Returns a live view of the metadata that this controller has applied. It may be stale. */
  public ClusterMetadata getMetadata() {
    return state.getMetadata();
  }

  /** Returns whether this controller believes that it is the leader. */
  public boolean isLeader() {
    return consensus.isLeader();
  }

  /** See {@link OwnershipPlanner#isClusterRestarting}. */
  public boolean isClusterRestarting() {
    return planner.isClusterRestarting();
  }

  /**
   * Asks the connected brokers and targets for their statistics.
   *
   * @param listener gets the node id with each {@link NodeReport} and {@link StreamReport}
   */
  public void requestReports(
      RequestReport request, BiConsumer<String, ControllerMessage> listener) {
    reportListener = listener;
    publisher.broadcastMessage(request);
  }

  @Override
  public RightsTable getStoredRights() {
    return state.getMetadata().getRights();
  }

  @Override
  public ClusterClock getClock() {
    return clock;
  }

  @Override
  public NodeProblems getProblems() {
    return problems;
  }

  @Override
  public Optional<String> findReadinessProblem() {
    if (gracefulStop.isStopping()) {
      return Optional.of("the node is stopping");
    }
    return consensus.findLeaderId().isPresent()
        ? problems.findReadinessProblem()
        : Optional.of("the controller reaches no leader with a quorum");
  }

  /** Returns this controller's view of the whole cluster, which needs no quorum. */
  public ClusterReport createReport() {
    return inspector.createReport();
  }

  @Override
  public void setControllerAddresses(Map<String, Address> addressesById) {
    peers.setAddresses(addressesById);
  }

  /** Transfers the leadership, waits until the other two can commit, and records a clean stop. */
  @Override
  public void drain(Runnable onDrained) {
    gracefulStop.start(
        QUORUM_TIMEOUT,
        () -> consensus.stop(zoneWitnesses.selectCount(this::isDuplicate), onDrained));
  }

  private void handlePeerRunCount(String peerId, long count) {
    consensus.handlePeerRunCount(peerId, count);
  }

  private void handleTick() {
    detector.handleTick(network.getTimeoutFactor());
    proposer.handleTick();
    publisher.handleTick();
    adminRequests.retryRequests();
    if (adminRequests.isWaitingForTargets()) {
      recordedVersions
          .createRelayRequests(state.getLastCommandVersion())
          .forEach(publisher::broadcastMessage);
    }
    gracefulStop.handleTick();
    slowLeaderCheck.handleTick();
    if (consensus.isLeader() && planner.needsUploadProbes()) {
      publisher.broadcastMessage(new ProbeUpload());
    }
    inspector.broadcastReport();
    reportTask.request();
  }

  private void broadcastHealth() {
    peers.broadcastHealth(detector.createReport());
    requestHealthUpdate();
  }

  private void requestHealthUpdate() {
    healthUpdateDue = true;
    proposer.requestPlan();
    reconcileTask.request();
  }

  /** Acts on whatever has changed: the state, the leader, the reports or the proposals. */
  private void reconcileState() {
    network.getWireVersions().checkFeatureLevel(state.getMetadata().getFeatureLevel());
    publisher.requestPublication();
    List<HealthReport> reports =
        duplicates.removeDuplicates(detector.getReports(), detector.getRunningTimeNanos());
    recordedVersions.updateReports(reports);
    adminRequests.completeDecidedRequests();
    if (healthUpdateDue || proposer.isAboutToPlan()) {
      healthUpdateDue = false;
      planner.updateHealth(reports, detector.getRunningTimeNanos());
    }
    // Empty controllers start another cluster, whatever the nodes of an earlier one have seen.
    if (state.getIncarnation() != Incarnation.UNKNOWN) {
      rollbackDetector.updateReports(reports);
    }
    proposer.replicateChanges();
  }

  private void handleHeartbeat(Connection connection, Heartbeat heartbeat) {
    Identity peer = connection.getPeer();
    NodeInfo node = heartbeat.node();
    if (peer.role() == Role.CLIENT
        || node.role() != peer.role()
        || !node.nodeId().equals(peer.nodeId())) {
      throw new MalformedDataException(
          "heartbeat of %s %s on a connection of %s %s"
              .formatted(node.role(), node.nodeId(), peer.role(), peer.nodeId()));
    }
    runsByConnection.put(connection, node);
    metadataVersionsByConnection.put(connection, heartbeat.metadataVersion());
    zoneWitnesses.handleHeartbeat(connection, node);
    publisher.handleHeartbeat(connection, heartbeat);
    monitor.handleNodeVersion(heartbeat.metadataVersion());
    if (detector.handleHeartbeat(
        connection,
        heartbeat.withReachableTargetIds(reachableTargetIds.getOrDefault(connection, List.of())))) {
      reportTask.request();
    } else if (node.role() == Role.STORAGE && adminRequests.isWaitingForTargets()) {
      reconcileTask.request();
    }
  }

  private boolean isDuplicate(Connection connection) {
    NodeInfo run = runsByConnection.get(connection);
    return run == null ? peerRuns.isIgnored(connection) : duplicates.isDuplicate(run);
  }

  /**
   * Returns the metadata version with which the broker has authorized {@code request}, which is in
   * the connection's last heartbeat, or {@link Long#MAX_VALUE} if no check applies.
   */
  private long getAuthorizationVersion(Connection connection, Request request) {
    boolean needsCheck =
        (request.command() instanceof OperatorCommand
                || request.command() instanceof FinalizeUpgrade)
            && !(Permissions.getRequired(request) instanceof Permission.Sender);
    return needsCheck
        ? metadataVersionsByConnection.getOrDefault(connection, Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }

  private void handleNodeMessage(Connection connection, Message message) {
    switch (message) {
      case Heartbeat heartbeat -> handleHeartbeat(connection, heartbeat);
      case RunCounted(long count) -> {
        zoneWitnesses.handleCount(connection, count);
        consensus.handleNodeRunCount(count);
      }
      case ReportReachability(List<String> targetIds) ->
          reachableTargetIds.put(connection, targetLists.internList(targetIds));
      case NodeReport _, StreamReport _ -> {
        if (!isDuplicate(connection)) {
          reportListener.accept(connection.getPeer().nodeId(), (ControllerMessage) message);
        }
      }
      case ReportCondition report -> inspector.handleCondition(connection, report.condition());
      case ControllerMessage.VersionRelayed relayed ->
          recordedVersions.handleRelayedVersion(relayed);
      case LoadReport report -> planner.handleLoadReport(report);
      case ProposeChange proposal when connection.getPeer().role() == Role.BROKER ->
          proposer.proposeChange(new UpdateStream(proposal));
      case Request request when request.command() instanceof AdminCommand command ->
          adminRequests.executeCommand(
              command,
              getAuthorizationVersion(connection, request),
              result -> connection.send(new Response(request.requestId(), result)));
      case Request request ->
          throw new MalformedDataException(
              "%s is a controller, and does not serve %s"
                  .formatted(config.nodeId(), request.command().getClass().getSimpleName()));
      default -> throw MalformedDataException.createUnexpected(message);
    }
  }

  private void handleControllerMessage(Connection connection, Message message) {
    String peerId = connection.getPeer().nodeId();
    if (!peers.isPeer(peerId)) {
      throw new MalformedDataException(
          "node_id=%s is not a peer of controller %s".formatted(peerId, config.nodeId()));
    }
    switch (message) {
      case ControllerPayload payload -> {
        PeerMessage decoded =
            PeerMessage.CODEC.forVersion(connection.getWireVersion()).decode(payload.payload());
        if (decoded instanceof PeerMessage.Health(HealthDelta delta)) {
          handlePeerHealth(connection, delta);
        } else if (peerRuns.acceptMessage(connection)) {
          handlePeerMessage(connection, decoded);
        }
      }
      case CountRun request -> peerRuns.handleCountRequest(connection, request);
      case Request(long requestId, ObserveCluster command) ->
          adminRequests.observeAsLeader(
              command, result -> connection.send(new Response(requestId, result)));
      case Request(long requestId, DescribeCluster command) ->
          adminRequests.describeAsLeader(
              command, result -> connection.send(new Response(requestId, result)));
      default -> throw MalformedDataException.createUnexpected(message);
    }
  }

  /** Decodes a delta even before its sender is verified, since the later ones continue it. */
  private void handlePeerHealth(Connection connection, HealthDelta delta) {
    HealthReport report =
        healthDecoders
            .computeIfAbsent(connection, _ -> new HealthDecoder(targetLists))
            .decodeReport(delta);
    if (peerRuns.acceptMessage(connection)
        && detector.handlePeerReport(connection.getPeer().nodeId(), report)) {
      requestHealthUpdate();
    }
  }

  private void handlePeerMessage(Connection connection, PeerMessage message) {
    String peerId = connection.getPeer().nodeId();
    switch (message) {
      case PeerMessage.Raft(ConsensusMessage raftMessage) ->
          consensus.handleMessage(peerId, raftMessage);
      case PeerMessage.Proposal proposal -> proposer.handleProposal(proposal);
      case PeerMessage.RunIdentified _, PeerMessage.Health _ ->
          throw MalformedDataException.createUnexpected(message);
      case PeerMessage.Echo echo -> slowLeaderCheck.handleEcho(peerId, echo);
      case PeerMessage.Status status -> gracefulStop.handleStatus(peerId, status);
      case PeerMessage.Report report -> {
        network.getWireVersions().checkFeatureLevel(report.featureLevel());
        ControllerReport controller = report.controller();
        zoneRegistrar.putController(peerId, controller.zone(), controller.address());
        inspector.handlePeerReport(connection, report);
      }
    }
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void handleOpen(Connection connection) {}

    @Override
    public void handleMessage(Connection connection, Message message) {
      if (message instanceof ReadClock request) {
        connection.send(clock.createReading(request));
      } else if (connection.getPeer().role() == Role.CONTROLLER) {
        handleControllerMessage(connection, message);
      } else {
        handleNodeMessage(connection, message);
      }
    }

    @Override
    public void handleWritable(Connection connection) {
      publisher.requestPublication();
    }

    @Override
    public void handleClose(Connection connection, String reason, boolean timedOut) {
      publisher.handleClose(connection);
      inspector.handleClose(connection);
      zoneWitnesses.handleClose(connection);
      detector.handleClose(connection);
      peerRuns.handleClose(connection);
      runsByConnection.remove(connection);
      metadataVersionsByConnection.remove(connection);
      reachableTargetIds.remove(connection);
      healthDecoders.remove(connection);
      reportTask.request();
    }
  }

  private final class ConsensusHost implements Consensus.Host {
    @Override
    public void sendMessage(String controllerId, ConsensusMessage message) {
      // An older wire version would omit fields from the entries that the peer stores.
      if (!peers.supportsLevel(controllerId, state.getMetadata().getFeatureLevel())) {
        return;
      }
      if (message instanceof ConsensusMessage.InstallSnapshot install
          && !install.chunks().isEmpty()) {
        peers.sendLargeMessage(controllerId, new PeerMessage.Raft(message));
      } else {
        peers.sendMessage(controllerId, new PeerMessage.Raft(message));
      }
    }

    @Override
    public void handleProgress() {
      network.setIncarnation(state.getIncarnation());

      reconcileTask.request();
    }
  }
}
