package io.orderbus.controller;

import io.orderbus.controller.consensus.Consensus;
import io.orderbus.controller.state.ClusterState;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.NodeProblems;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.WireVersions;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.health.ControllerReport.State;
import io.orderbus.protocol.health.NodeCondition;
import io.orderbus.protocol.message.Command.CheckControllerLost;
import io.orderbus.protocol.message.Command.ControllerCommand;
import io.orderbus.protocol.message.Command.DeclareControllerLost;
import io.orderbus.protocol.message.Command.InspectCluster;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import io.orderbus.transport.Identity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the commands that need no quorum, from the reports that this controller receives. */
final class ClusterInspector {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterInspector.class);

  private static final int SAMPLED_STREAM_COUNT = 512;

  private final NodeConfig config;
  private final ClusterState state;
  private final Consensus consensus;
  private final PeerLinks peers;
  private final NodeProblems problems;
  private final WireVersions wireVersions;
  private final Predicate<Connection> isDuplicate;
  private final Map<Connection, NodeCondition> conditionsByConnection = new LinkedHashMap<>();
  private final Map<Connection, ControllerReport> peerReportsByConnection = new LinkedHashMap<>();

  ClusterInspector(
      NodeConfig config,
      ClusterState state,
      Consensus consensus,
      PeerLinks peers,
      NodeProblems problems,
      WireVersions wireVersions,
      Predicate<Connection> isDuplicate) {
    this.config = config;
    this.state = state;
    this.consensus = consensus;
    this.peers = peers;
    this.problems = problems;
    this.wireVersions = wireVersions;
    this.isDuplicate = isDuplicate;
  }

  void broadcastReport() {
    peers.broadcastMessage(
        new PeerMessage.Report(
            createLocalReport(), createLocalCondition(), state.getMetadata().getFeatureLevel()));
  }

  void handlePeerReport(Connection connection, PeerMessage.Report report) {
    handleCondition(connection, report.condition());
    peerReportsByConnection.put(connection, report.controller());
  }

  void handleCondition(Connection connection, NodeCondition condition) {
    Identity peer = connection.getPeer();
    if (peer.role() == Role.CLIENT || !peer.nodeId().equals(condition.nodeId())) {
      throw new MalformedDataException(
          "%s %s reports the condition of another node".formatted(peer.role(), peer.nodeId()));
    }
    conditionsByConnection.put(connection, condition);
  }

  void handleClose(Connection connection) {
    conditionsByConnection.remove(connection);
    peerReportsByConnection.remove(connection);
  }

  Result executeCommand(ControllerCommand command) {
    return switch (command) {
      case InspectCluster inspect ->
          new Result.ClusterInspected(createReport(selectMetadata(inspect)));
      case DeclareControllerLost declare -> declareLost(declare, /* isDryRun= */ false);
      case CheckControllerLost check -> declareLost(check.declaration(), /* isDryRun= */ true);
    };
  }

  /** Returns a report with the whole metadata. */
  ClusterReport createReport() {
    return createReport(state.getMetadata().createUpdate(0));
  }

  private ClusterReport createReport(MetadataUpdate update) {
    Map<String, NodeCondition> conditionsById = new TreeMap<>();
    omitDuplicates(conditionsByConnection)
        .forEach(condition -> conditionsById.put(condition.nodeId(), condition));
    conditionsById.put(config.nodeId(), createLocalCondition());
    return new ClusterReport(
        config.controllers().keySet().stream()
            .map(id -> peers.isPeer(id) ? getPeerReport(id) : createLocalReport())
            .toList(),
        update,
        List.copyOf(conditionsById.values()));
  }

  /**
   * With an intact disk, a start without the peer's log status is an ordinary restart of Raft. With
   * an empty one, the lost peer may have had the only other copy of a commit.
   */
  private Result declareLost(DeclareControllerLost command, boolean isDryRun) {
    String lostId = command.controllerId();
    if (!config.controllers().containsKey(lostId)) {
      return new Failure(
          ErrorCode.NODE_NOT_FOUND, "the cluster has no controller \"%s\"".formatted(lostId));
    }
    if (!peers.isPeer(lostId) || findPeerReport(lostId).isPresent()) {
      return new Failure(
          ErrorCode.PRECONDITION_FAILED,
          "controller %s is running: stop it first".formatted(lostId));
    }
    if (consensus.getAwaitedIds().contains(lostId)) {
      if (consensus.isLogEmpty() && !command.acceptDataLoss()) {
        return new Failure(
            ErrorCode.PRECONDITION_FAILED,
            ("controller %s has an empty log, so the metadata that only it and %s had committed would be lost: streams,"
                    + " segments and their acknowledged records. This needs the acceptance of data loss")
                .formatted(config.nodeId(), lostId));
      }
      if (!isDryRun) {
        LOG.warn("An operator has declared controller {} lost", lostId);
        consensus.assumeEmptyLog(lostId);
      }
    }
    return new Result.Done();
  }

  private MetadataUpdate selectMetadata(InspectCluster inspect) {
    ClusterMetadata metadata = state.getMetadata();
    // A broker with a version of another history gets an empty update that it cannot apply.
    long baseVersion =
        state.hasVersion(inspect.baseVersion()) ? inspect.baseVersion() : Long.MAX_VALUE;
    return inspect.acceptsSample()
            && metadata.hasMoreChangedStreams(baseVersion, SAMPLED_STREAM_COUNT)
        ? metadata.createUpdate(baseVersion, metadata.listStreamsAfter(0, SAMPLED_STREAM_COUNT))
        : metadata.createUpdate(baseVersion);
  }

  private ControllerReport getPeerReport(String peerId) {
    Address address = peers.getAddress(peerId);
    return findPeerReport(peerId)
        .map(
            report ->
                new ControllerReport(
                    peerId, report.zone(), address, report.state(), report.awaitedIds()))
        .orElse(ControllerReport.createUnreachable(peerId, address));
  }

  private Optional<ControllerReport> findPeerReport(String peerId) {
    return omitDuplicates(peerReportsByConnection)
        .filter(report -> report.controllerId().equals(peerId))
        .reduce((_, newer) -> newer);
  }

  private <T> Stream<T> omitDuplicates(Map<Connection, T> valuesByConnection) {
    return valuesByConnection.entrySet().stream()
        .filter(entry -> !isDuplicate.test(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  private ControllerReport createLocalReport() {
    List<String> awaitedIds = consensus.getAwaitedIds();
    return new ControllerReport(
        config.nodeId(),
        config.zone(),
        config.advertise(),
        awaitedIds.isEmpty() ? getRaftState() : State.JOINING,
        awaitedIds);
  }

  private State getRaftState() {
    if (consensus.isLeader()) {
      return State.LEADER;
    }
    return consensus.findLeaderId().filter(peers::isPeer).isPresent()
        ? State.FOLLOWER
        : State.ELECTING;
  }

  private NodeCondition createLocalCondition() {
    return NodeCondition.create(
            config.nodeId(),
            /* full= */ false,
            problems.collectProblems(),
            problems.getAccessDigests())
        .withVersionsAndSettings(wireVersions, config.listSharedSettings());
  }
}
