package io.orderbus.broker;

import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.session.ClientRegistry;
import io.orderbus.protocol.message.ClientCommands.ChargeQuotas;
import io.orderbus.protocol.message.ClientCommands.DisconnectClient;
import io.orderbus.protocol.message.ClientCommands.ListClients;
import io.orderbus.protocol.message.ClientCommands.ListQuotas;
import io.orderbus.protocol.message.Command.ClientCommand;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.RightsCommands.ConfirmRights;
import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Answers the commands about clients, their quotas and their rights. */
final class ClientRequests {
  private static final long FORWARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** This many clients or revocations cost about as much to encode as one stream. */
  private static final int RIGHTS_PER_ITEM = 8;

  private final BrokerContext broker;
  private final ClientRegistry clients;
  private final PeerPool peers;
  private final ClusterReads clusterReads;
  private final AdminQueue adminQueue;
  private final BrokerRights rights;

  ClientRequests(
      BrokerContext broker,
      ClientRegistry clients,
      PeerPool peers,
      ClusterReads clusterReads,
      AdminQueue adminQueue,
      BrokerRights rights) {
    this.rights = rights;
    this.broker = broker;
    this.clients = clients;
    this.peers = peers;
    this.clusterReads = clusterReads;
    this.adminQueue = adminQueue;
  }

  void executeCommand(Connection sender, ClientCommand command, Consumer<Result> callback) {
    switch (command) {
      case ChargeQuotas report -> {
        clients.applyRemoteCharges(report);
        callback.accept(new Result.Done());
      }
      case ListQuotas list ->
          adminQueue.submitCommand(
              sender,
              list.clientName().isEmpty() ? broker.metadata().getQuotas().getNameCount() : 0,
              onResult -> clusterReads.listQuotas(list, onResult),
              callback);
      case ListClients list ->
          executeAt(
              list.brokerId(),
              sender,
              list,
              onResult -> onResult.accept(new Result.ClientsListed(clients.listClients(list))),
              callback);
      case DisconnectClient disconnect ->
          executeAt(
              disconnect.brokerId(),
              sender,
              disconnect,
              onResult -> onResult.accept(disconnectClient(disconnect, sender)),
              callback);
      case ReadRights read -> readRights(read, sender, callback);
      case ConfirmRights confirm ->
          executeAt(
              confirm.brokerId(),
              sender,
              confirm,
              onResult -> rights.confirmRights(confirm.version(), onResult),
              callback);
    }
  }

  private void readRights(ReadRights command, Connection sender, Consumer<Result> callback) {
    RightsTable stored = rights.getStoredRights();
    // A follower forwards nothing until it has the answer.
    if (command.allowsStale() && sender.getPeer().role() == Role.BROKER) {
      callback.accept(rights.answerPeerRead(sender, command));
      return;
    }
    // An endpoint's lease must not wait behind a flood of commands.
    if (command.allowsStale() && command.knownFingerprint() == stored.computeFingerprint()) {
      rights.readRecentRights(command, callback);
      return;
    }
    adminQueue.submitCommand(
        sender,
        (stored.grants().clients().size() + stored.revocations().size()) / RIGHTS_PER_ITEM,
        onResult -> {
          if (command.allowsStale()) {
            rights.readRecentRights(command, onResult);
          } else {
            clusterReads.readLinearizably(() -> rights.readRights(command), onResult);
          }
        },
        callback);
  }

  /**
   * Runs {@code action} if this broker is {@code brokerId}, and otherwise forwards the command
   * once.
   */
  private void executeAt(
      String brokerId,
      Connection sender,
      ClientCommand command,
      Consumer<Consumer<Result>> action,
      Consumer<Result> callback) {
    boolean isLocal = brokerId.equals(broker.self().nodeId());
    adminQueue.submitCommand(
        sender,
        isLocal ? ListClients.PAGE_SIZE : 0,
        onResult -> {
          if (isLocal) {
            action.accept(onResult);
          } else if (sender.getPeer().role() == Role.BROKER
              || !peers.tryCall(brokerId, command, FORWARD_TIMEOUT_NANOS, onResult)) {
            onResult.accept(
                Result.Failure.createUnavailable(
                    "broker %s has no link to that broker".formatted(broker.self().nodeId())));
          }
        },
        callback);
  }

  private Result disconnectClient(DisconnectClient command, Connection sender) {
    List<Connection> connections =
        clients.listConnections(command.clientName(), command.host()).stream()
            .filter(connection -> !connection.equals(sender))
            .toList();
    connections.forEach(connection -> connection.close("an operator has disconnected the client"));
    return new Result.ClientDisconnected(connections.size());
  }
}
