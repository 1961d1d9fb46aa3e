package io.orderbus.controller;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.message.ControllerMessage.CountRun;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.transport.Connection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** The brokers and targets of this controller's zone, and the counts that they gave to this run. */
final class ZoneWitnesses {
  private record Witness(boolean sharesHost, OptionalLong count) {}

  private final NodeConfig config;
  private final CountRun request;
  private final Map<Connection, Witness> witnesses = new LinkedHashMap<>();

  ZoneWitnesses(NodeConfig config, CountRun request) {
    this.config = config;
    this.request = request;
  }

  void handleHeartbeat(Connection connection, NodeInfo node) {
    if (node.zone().equals(config.zone()) && !witnesses.containsKey(connection)) {
      boolean sharesHost = node.address().host().equals(config.advertise().host());
      witnesses.put(connection, new Witness(sharesHost, OptionalLong.empty()));
      connection.send(request);
    }
  }

  void handleCount(Connection connection, long count) {
    witnesses.computeIfPresent(
        connection, (_, witness) -> new Witness(witness.sharesHost(), OptionalLong.of(count)));
  }

  void handleClose(Connection connection) {
    witnesses.remove(connection);
  }

  /** Returns the count of one witness, if possible of one that outlives a reboot of this host. */
  OptionalLong selectCount(Predicate<Connection> isDuplicate) {
    return witnesses.entrySet().stream()
        .filter(entry -> !isDuplicate.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .sorted(Comparator.comparing(Witness::sharesHost))
        .flatMapToLong(witness -> witness.count().stream())
        .findFirst();
  }
}
