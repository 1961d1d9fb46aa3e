package io.orderbus.controller;

import io.orderbus.protocol.message.ControllerMessage;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import io.orderbus.protocol.message.ControllerMessage.MetadataChanged;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.transport.Connection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/** Pushes metadata changes to nodes. A congested connection gets them later, merged into one. */
final class MetadataPublisher {
  private record UpdateKey(long baseVersion, int wireVersion) {}

  private final ClusterMetadata metadata;
  private final Map<Connection, Long> knownVersions = new LinkedHashMap<>();
  private final Map<Connection, Heartbeat> heartbeats = new HashMap<>();

  MetadataPublisher(ClusterMetadata metadata) {
    this.metadata = metadata;
  }

  /** Subscribes {@code connection}, whose node has at least the version in {@code heartbeat}. */
  void handleHeartbeat(Connection connection, Heartbeat heartbeat) {
    heartbeats.put(connection, heartbeat);
    knownVersions.merge(connection, heartbeat.metadataVersion(), Math::max);
  }

  void handleClose(Connection connection) {
    knownVersions.remove(connection);
    heartbeats.remove(connection);
  }

  /** Sends {@code message} to each subscribed node whose connection is not congested. */
  void broadcastMessage(ControllerMessage message) {
    knownVersions.keySet().stream()
        .filter(Connection::isWritable)
        .forEach(connection -> connection.send(message));
  }

  /** Omits each node that {@code hasUnknownVersion}, since it would merge two histories. */
  void publishChanges(Predicate<Heartbeat> hasUnknownVersion) {
    Map<UpdateKey, MetadataChanged> messages = new HashMap<>();
    knownVersions.replaceAll(
        (connection, knownVersion) -> {
          if (knownVersion >= metadata.getVersion()
              || !connection.isWritable()
              || hasUnknownVersion.test(Objects.requireNonNull(heartbeats.get(connection)))) {
            return knownVersion;
          }
          connection.send(
              messages.computeIfAbsent(
                  new UpdateKey(knownVersion, connection.getWireVersion()), this::createMessage));
          return metadata.getVersion();
        });
  }

  /** A node that is too old for the metadata gets only the feature level, and then exits. */
  private MetadataChanged createMessage(UpdateKey key) {
    boolean isTooOld = key.wireVersion < metadata.getFeatureLevel();
    return MetadataChanged.of(
        metadata.createUpdate(isTooOld ? metadata.getVersion() : key.baseVersion), key.wireVersion);
  }
}
