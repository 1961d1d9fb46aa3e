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
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.Connection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the commands about clients and their quotas. */
final class ClientRequests {
  private static final Logger LOG = LoggerFactory.getLogger(ClientRequests.class);
  private static final long FORWARD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final BrokerContext broker;
  private final ClientRegistry clients;
  private final PeerPool peers;
  private final ClusterReads clusterReads;
  private final AdminQueue adminQueue;

  ClientRequests(
      BrokerContext broker,
      ClientRegistry clients,
      PeerPool peers,
      ClusterReads clusterReads,
      AdminQueue adminQueue) {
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
              () -> new Result.ClientsListed(clients.listClients(list)),
              callback);
      case DisconnectClient disconnect ->
          executeAt(
              disconnect.brokerId(),
              sender,
              disconnect,
              () -> disconnectClient(disconnect, sender),
              result -> {
                logDisconnect(disconnect, sender, result);
                callback.accept(result);
              });
    }
  }

  /**
   * Runs {@code action} if this broker is {@code brokerId}, and otherwise forwards the command
   * once.
   */
  private void executeAt(
      String brokerId,
      Connection sender,
      ClientCommand command,
      Supplier<Result> action,
      Consumer<Result> callback) {
    boolean isLocal = brokerId.equals(broker.self().nodeId());
    adminQueue.submitCommand(
        sender,
        isLocal ? ListClients.PAGE_SIZE : 0,
        onResult -> {
          if (isLocal) {
            onResult.accept(action.get());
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

  /** Only the caller's own broker knows its name. */
  private static void logDisconnect(DisconnectClient command, Connection sender, Result result) {
    if (sender.getPeer().role() == Role.CLIENT
        && result instanceof Result.ClientDisconnected(int connectionCount)
        && connectionCount > 0) {
      LOG.info(
          "Client \"{}\" has closed {} connections of client \"{}\" at broker {}",
          sender.getPeer().nodeId(),
          connectionCount,
          command.clientName(),
          command.brokerId());
    }
  }
}
