package io.orderbus.client.internal;

import io.orderbus.client.RightsAdmin;
import io.orderbus.client.RightsAdmin.Confirmation;
import io.orderbus.client.RightsAdmin.PeerCluster;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.health.ClusterReport;
import io.orderbus.protocol.health.ControllerReport;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Command.InspectCluster;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.ConfirmRights;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeStatus;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.RightsWitnesses;
import io.orderbus.protocol.metadata.Role;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Waits until each running node reports a version of the rights, and no quorum of the {@link
 * RightsWitnesses} lacks it. It then asks the other brokers directly. Last, it waits for the {@link
 * RightsAdmin#LEASE}, after which no broker or endpoint serves with an older version. These two
 * steps can pass the operation's deadline.
 */
final class RightsConfirmation {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BROKER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private enum State {
    CONFIRMED,
    UNCONFIRMED,
    DOWN
  }

  private final ClientContext context;
  private final Operation<Confirmation> operation;
  private final long version;
  private final int featureLevel;
  private final List<PeerCluster> peerClusters;
  private final Map<String, State> statesByNodeId = new TreeMap<>();
  private List<NodeMetadata> nodes = List.of();
  private int pendingBrokerCount;

  RightsConfirmation(
      ClientContext context, Operation<Confirmation> operation, Result.RightsRead read) {
    this.featureLevel = read.featureLevel();
    this.peerClusters =
        read.rights().peers().stream()
            .filter(peer -> !peer.isForgotten())
            .map(
                peer ->
                    new PeerCluster(
                        Incarnation.format(peer.incarnation()),
                        peer.brokerAddresses().stream().map(Address::toString).toList()))
            .toList();
    this.context = context;
    this.operation = operation;
    this.version = read.rights().version();
  }

  void pollNodes() {
    operation.call(
        context.getBrokers()::getBrokers,
        Command.DescribeCluster.ofPage(Integer.MAX_VALUE, /* maxStreamCount= */ 1),
        result -> {
          if (result instanceof Result.ClusterDescribed described) {
            nodes = described.update().nodes();
            readConditions(described.update().version());
          } else {
            handlePollFailure(result);
          }
        });
  }

  private void readConditions(long metadataVersion) {
    operation.call(
        context.getBrokers()::getBrokers,
        new InspectCluster(metadataVersion, InspectCluster.Requirement.LEADER),
        result -> {
          if (result instanceof Result.ClusterInspected inspected) {
            handleReport(inspected.report());
          } else {
            handlePollFailure(result);
          }
        });
  }

  private void handlePollFailure(Result result) {
    if (statesByNodeId.isEmpty()) {
      var cause = Operation.toException(result);
      operation.fail(
          cause.getCode(), "the change is stored, but not confirmed: " + cause.getMessage());
    } else {
      askOtherBrokers();
    }
  }

  private void handleReport(ClusterReport report) {
    statesByNodeId.clear();
    for (NodeMetadata node : nodes) {
      recordState(report, node.info().nodeId(), node.status() == NodeStatus.DOWN);
    }
    for (ControllerReport controller : report.controllers()) {
      recordState(
          report,
          controller.controllerId(),
          controller.state() == ControllerReport.State.UNREACHABLE);
    }
    List<NodeMetadata> staleWitnesses =
        RightsWitnesses.listWitnesses(nodes).stream()
            .filter(target -> statesByNodeId.get(target.info().nodeId()) != State.CONFIRMED)
            .toList();
    if (RightsWitnesses.isQuorum(staleWitnesses)) {
      staleWitnesses.forEach(
          target -> statesByNodeId.put(target.info().nodeId(), State.UNCONFIRMED));
    }
    if (statesByNodeId.containsValue(State.UNCONFIRMED)
        && operation.getRemainingNanos() > 2 * POLL_INTERVAL_NANOS) {
      context.getEventLoop().schedule(POLL_INTERVAL_NANOS, this::pollNodes);
    } else {
      askOtherBrokers();
    }
  }

  private void recordState(ClusterReport report, String nodeId, boolean isDown) {
    boolean isConfirmed =
        report
            .findCondition(nodeId)
            .filter(condition -> condition.accessDigests().rightsVersion() >= version)
            .isPresent();
    statesByNodeId.put(
        nodeId, isConfirmed ? State.CONFIRMED : isDown ? State.DOWN : State.UNCONFIRMED);
  }

  private void askOtherBrokers() {
    pendingBrokerCount = 1;
    for (NodeMetadata node : nodes) {
      String nodeId = node.info().nodeId();
      if (node.info().role() == Role.BROKER && statesByNodeId.get(nodeId) != State.CONFIRMED) {
        pendingBrokerCount++;
        operation.callWithin(
            BROKER_TIMEOUT_NANOS,
            context.getBrokers()::getBrokers,
            new ConfirmRights(nodeId, version),
            result -> {
              if (result instanceof Result.Done) {
                statesByNodeId.put(nodeId, State.CONFIRMED);
              } else if (featureLevel < RightsTable.LEASE_FEATURE_LEVEL) {
                // It may run an earlier release, which serves without a lease.
                statesByNodeId.put(nodeId, State.UNCONFIRMED);
              }
              finishBrokerRequest();
            });
      }
    }
    finishBrokerRequest();
  }

  private void finishBrokerRequest() {
    if (--pendingBrokerCount == 0) {
      var confirmation =
          new Confirmation(
              listNodeIds(State.CONFIRMED),
              listNodeIds(State.UNCONFIRMED),
              listNodeIds(State.DOWN),
              peerClusters);
      context
          .getEventLoop()
          .schedule(RightsAdmin.LEASE.toNanos(), () -> operation.complete(confirmation));
    }
  }

  private List<String> listNodeIds(State state) {
    return statesByNodeId.keySet().stream().filter(id -> statesByNodeId.get(id) == state).toList();
  }
}
