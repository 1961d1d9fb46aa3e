package io.orderbus.broker;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.protocol.message.Command.CreateStream;
import io.orderbus.protocol.message.Command.CreateStreamInOrder;
import io.orderbus.protocol.message.Command.DescribeCluster;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.metadata.StreamAttribute.OperatorVersion;
import io.orderbus.transport.Connection;
import java.util.HashMap;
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
              } else if (isDeletedSince(creation.name(), openVersion)) {
                connection.close(
                    "stream \"%s\" was deleted since this connection opened: repeat its creation"
                        .formatted(creation.name()));
              } else {
                var command = new CreateStreamInOrder(broker.metadata().getVersion(), creation);
                broker.controllers().call(command, callback);
              }
            });
  }

  private boolean isDeletedSince(String streamName, long version) {
    return broker.metadata().getDeletedStreams().stream()
        .filter(tombstone -> tombstone.name().equals(streamName))
        .flatMap(tombstone -> tombstone.findAttribute(OperatorVersion.class).stream())
        .anyMatch(deletion -> deletion.version() > version);
  }
}
