package io.orderbus.controller.state;

import io.orderbus.controller.state.Change.UpdateNode;
import io.orderbus.protocol.message.Command.SetNodeMode;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;

/** Computes a node's next state. */
final class NodeTransitions {
  private static final int MAX_LISTED_STREAMS = 5;

  private final ClusterMetadata metadata;

  NodeTransitions(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Registers a run or its status, and keeps the node's mode unless the run disproves it. */
  Optional<NodeMetadata> updateNode(UpdateNode change, long version) {
    String nodeId = change.node().nodeId();
    NodeMetadata known =
        metadata.findNode(nodeId).or(() -> metadata.findRemovedNode(nodeId)).orElse(null);
    if (known == null) {
      return Optional.of(new NodeMetadata(change.node(), change.status(), version));
    }
    NodeMode mode =
        change.status() == NodeStatus.DOWN ? known.mode() : getModeOfLiveRun(known, change.node());
    NodeStatus status = getStatusInMode(change.status(), mode);
    if (mode == NodeMode.REMOVED
        || (known.info().equals(change.node()) && known.status() == status)) {
      return Optional.empty();
    }
    long modeVersion = mode == known.mode() ? known.modeVersion() : version;
    return Optional.of(new NodeMetadata(change.node(), status, mode, modeVersion, version));
  }

  Decision setMode(SetNodeMode command, long version) {
    String nodeId = command.nodeId();
    // A delayed proposal can add a removed target to a chain, whose takeover may then wait for it.
    boolean appliesToRemovedNode =
        command.mode() == NodeMode.REMOVED || command.mode() == NodeMode.LOST;
    NodeMetadata node =
        metadata
            .findNode(nodeId)
            .or(() -> metadata.findRemovedNode(nodeId).filter(_ -> appliesToRemovedNode))
            .orElse(null);
    if (node == null) {
      return Decision.createFailure(
          ErrorCode.NODE_NOT_FOUND,
          "the cluster has no broker or storage target \"%s\"".formatted(nodeId));
    }
    if (node.mode() == command.mode()) {
      return Decision.DONE;
    }
    Optional<String> refusalReason = findRefusalReason(node, command.mode());
    if (refusalReason.isPresent()) {
      return Decision.createRefusal(refusalReason.get());
    }
    if (node.modeVersion() > command.baseVersion()) {
      return Decision.createRefusal(
          "another command or run has changed node %s meanwhile: it is %s"
              .formatted(nodeId, node.mode()));
    }
    NodeStatus status = getStatusInMode(node.status(), command.mode());
    return new Decision.PutNode(
        new NodeMetadata(node.info(), status, command.mode(), version, version));
  }

  /** Returns {@code command} with a mode that keeps the node's drain or declared loss. */
  SetNodeMode combineModes(SetNodeMode command) {
    NodeMode current =
        metadata.findNode(command.nodeId()).map(NodeMetadata::mode).orElse(NodeMode.ACTIVE);
    return (current.isDrained() && command.mode().isLost())
            || (current.isLost() && command.mode().isDrained())
        ? new SetNodeMode(command.baseVersion(), command.nodeId(), NodeMode.DRAINED_AND_LOST)
        : command;
  }

  /** Raises the {@code modeVersion} of the command's node, unless it is above the base version. */
  Optional<Decision> recordCommandVersion(SetNodeMode command, long version) {
    return metadata
        .findNode(command.nodeId())
        .or(() -> metadata.findRemovedNode(command.nodeId()))
        .filter(node -> node.modeVersion() <= command.baseVersion())
        .map(node -> new NodeMetadata(node.info(), node.status(), node.mode(), version, version))
        .map(Decision.PutNode::new);
  }

  /** A removed run that was only cut off gets no work. Any later run is a new node. */
  private static NodeMode getModeOfLiveRun(NodeMetadata known, NodeInfo run) {
    return switch (known.mode()) {
      case ACTIVE, DRAINED -> known.mode();
      case LOST -> NodeMode.ACTIVE;
      case DRAINED_AND_LOST -> NodeMode.DRAINED;
      case REMOVED -> known.info().equals(run) ? NodeMode.DRAINED : NodeMode.ACTIVE;
    };
  }

  private static NodeStatus getStatusInMode(NodeStatus status, NodeMode mode) {
    return status == NodeStatus.UP && mode == NodeMode.DRAINED ? NodeStatus.DRAINING : status;
  }

  /** Returns why {@code node} cannot enter {@code mode}. */
  private Optional<String> findRefusalReason(NodeMetadata node, NodeMode mode) {
    String nodeId = node.info().nodeId();
    if (mode.isLost() && node.info().role() != Role.STORAGE) {
      return Optional.of(
          "%s is a broker, which holds no data: remove it instead".formatted(nodeId));
    }
    if ((mode.isLost() || mode == NodeMode.REMOVED) && node.status() != NodeStatus.DOWN) {
      return Optional.of("node %s is running: stop it first".formatted(nodeId));
    }
    if (mode.isDrained()
        && !node.mode().isDrained()
        && countOtherActiveZones(node.info()) < Segment.QUORUM) {
      return Optional.of(
          "without %s, fewer than %d zones would have an active %s node: add one first"
              .formatted(nodeId, Segment.QUORUM, node.info().role().formatName()));
    }
    return mode == NodeMode.REMOVED ? findStreamReferences(nodeId) : Optional.empty();
  }

  private long countOtherActiveZones(NodeInfo excluded) {
    return metadata.getNodes().stream()
        .filter(node -> node.mode() == NodeMode.ACTIVE)
        .map(NodeMetadata::info)
        .filter(node -> node.role() == excluded.role() && !node.equals(excluded))
        .map(NodeInfo::zone)
        .distinct()
        .count();
  }

  private Optional<String> findStreamReferences(String nodeId) {
    List<String> names = metadata.getStreamsOn(nodeId).stream().map(StreamMetadata::name).toList();
    return names.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "node %s still owns or stores %d streams, such as %s"
                .formatted(
                    nodeId, names.size(), names.stream().limit(MAX_LISTED_STREAMS).toList()));
  }
}
