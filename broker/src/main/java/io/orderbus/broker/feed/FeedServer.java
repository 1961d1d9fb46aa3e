package io.orderbus.broker.feed;

import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.message.FeedMessage;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.transport.Connection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** Serves the connections of standby clusters. It costs nothing until one connects. */
public final class FeedServer {
  private final BrokerContext broker;
  private final IntFunction<Optional<StreamContext>> servedStreams;
  private final Map<Connection, FeedConnection> connections = new LinkedHashMap<>();

  /** {@code servedStreams} returns a stream that this broker owns and can commit to, by its id. */
  public FeedServer(BrokerContext broker, IntFunction<Optional<StreamContext>> servedStreams) {
    this.broker = broker;
    this.servedStreams = servedStreams;
  }

  public void handleMessage(Connection connection, FeedMessage message) {
    connections
        .computeIfAbsent(connection, _ -> new FeedConnection(broker, connection, servedStreams))
        .handleMessage(message);
  }

  public void handleWritable(Connection connection) {
    FeedConnection feeds = connections.get(connection);
    if (feeds != null) {
      feeds.resumeBlockedFeeds();
    }
  }

  public void handleClose(Connection connection) {
    FeedConnection feeds = connections.remove(connection);
    if (feeds != null) {
      feeds.close();
    }
  }

  /** Ends the feeds of earlier epochs, whose log may have been discarded. */
  public void handleMetadataUpdate(MetadataUpdate update) {
    connections.values().forEach(feeds -> update.streams().forEach(feeds::endOutdatedFeed));
  }
}
