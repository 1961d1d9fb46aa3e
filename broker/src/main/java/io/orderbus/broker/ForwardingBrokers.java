package io.orderbus.broker;

import io.orderbus.protocol.message.RightsCommands.ReadRights;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The version of the rights with which each connected broker has authorized what it forwards. A
 * broker states it at the start of a connection and after each change, so it precedes those
 * messages. A connection with an older version is closed, and its next one starts with a read.
 */
final class ForwardingBrokers {
  /** Brokers get a change at different times. The command waits for a whole lease after this. */
  private static final long GRACE_NANOS = RightsTable.LEASE.toNanos() / 2;

  private final EventLoop eventLoop;
  private final Map<Connection, Long> versionsByConnection = new LinkedHashMap<>();
  private long localVersion;

  ForwardingBrokers(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Follows the answer to {@code read}, which has returned {@code answeredVersion}, or 0. */
  void recordRead(Connection sender, ReadRights read, long answeredVersion) {
    versionsByConnection.put(
        sender,
        read.enforcedVersion() == ReadRights.NO_VERSION ? answeredVersion : read.enforcedVersion());
  }

  void removeConnection(Connection connection) {
    versionsByConnection.remove(connection);
  }

  void requireVersion(long version) {
    if (version > localVersion) {
      localVersion = version;
      eventLoop.schedule(GRACE_NANOS, () -> closeOlderConnections(version));
    }
  }

  private void closeOlderConnections(long version) {
    versionsByConnection.forEach(
        (connection, peerVersion) -> {
          if (peerVersion < version) {
            connection.close(
                "the forwarding broker has the rights of version=%d, and this one version=%d"
                    .formatted(peerVersion, version));
          }
        });
  }
}
