package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Executes the creations of clients of wire version 2, which name no base version. Such a request
 * can have been sent at any time since its connection opened, and so before any deletion since
 * then. In that case the connection closes, and a client that still waits retries on a new one.
 */
final class UnversionedCreations {
  private final BrokerContext broker;
  private final Map<Connection, Long> openVersionsByConnection = new HashMap<>();

  UnversionedCreations(BrokerContext broker) {
    this.broker = broker;
  }

  /** Precedes the answer to the client's incarnation, before which it sends no request. */
  void handleOpen(Connection connection) {
    openVersionsByConnection.put(connection, broker.metadata().getVersion());
  }

  void handleClose(Connection connection) {
    openVersionsByConnection.remove(connection);
  }

  void executeCreation(Connection connection, CreateStream creation, Consumer<Result> callback) {
    long openVersion = openVersionsByConnection.getOrDefault(connection, 0L);
    broker
        .controllers()
        .call(
            new DescribeCluster(broker.metadata().getVersion()),
            result -> {
              if (result instanceof Result.Failure) {
                callback.accept(result);
              } else if (dependsOnDeletion(creation.name(), openVersion)) {
                connection.close(
                    "a stream was deleted since this connection opened: repeat the creation of \"%s\""
                        .formatted(creation.name()));
              } else {
                var command = new CreateStreamInOrder(broker.metadata().getVersion(), creation);
                broker.controllers().call(command, callback);
              }
            });
  }

  /** Returns whether a deletion after {@code version} may have ended the reason for a refusal. */
  private boolean dependsOnDeletion(String streamName, long version) {
    List<String> deletedNames = broker.metadata().listNamesDeletedSince(version);
    return deletedNames.contains(streamName)
        || (!deletedNames.isEmpty()
            && broker.metadata().getStreams().size() + deletedNames.size() >= Limits.MAX_STREAMS);
  }
}
