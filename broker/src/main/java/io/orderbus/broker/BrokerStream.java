package io.orderbus.broker;

import io.orderbus.broker.follower.Follower;
import io.orderbus.broker.follower.PeerPool;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.Owner;
import io.orderbus.broker.read.LogReader;
import io.orderbus.broker.role.BrokerContext;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.broker.role.StreamRole;
import io.orderbus.broker.session.ServedStream;
import io.orderbus.broker.session.StreamClients;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One stream on one broker: its log, its clients, and the broker's role in the current epoch. */
final class BrokerStream implements ServedStream {
  private static final Logger LOG = LoggerFactory.getLogger(BrokerStream.class);

  private final PeerPool peers;
  private final StreamClients clients = new StreamClients();
  private final StreamContext context;

  private StreamMetadata metadata;
  private StreamRole role;

  /** Whether this broker follows the stream even without clients, as its zone's warm standby. */
  private boolean standby;

  /** Creates a stream without an owner: a client can name one before the metadata does. */
  BrokerStream(BrokerContext broker, PeerPool peers, int streamId) {
    this.peers = peers;
    metadata = new StreamMetadata(streamId, "#" + streamId, 0, "", 0, List.of(), 0, 0, 0);
    EventLoop eventLoop = broker.eventLoop();
    StreamLog log = new StreamLog(streamId, broker.cache(), eventLoop.getAllocator(), clients);
    LogReader reader =
        new LogReader(
            log,
            () -> metadata,
            eventLoop,
            broker.targets(),
            broker.archive(),
            broker.backgroundQueue(),
            broker.tuning().fetchBytes());
    context = new StreamContext(broker, () -> metadata, log, reader, clients);
    role = new Follower(context, peers, this::isFollowerNeeded);
  }

  @Override
  public StreamContext getContext() {
    return context;
  }

  @Override
  public StreamRole getRole() {
    return role;
  }

  @Override
  public StreamClients getClients() {
    return clients;
  }

  /** Returns whether neither the metadata nor any client names this stream. */
  boolean isUnused() {
    return metadata.version() == 0 && clients.isEmpty();
  }

  void setMetadata(StreamMetadata newMetadata) {
    boolean isNewEpoch = newMetadata.epoch() != metadata.epoch();
    if (isNewEpoch) {
      role.close();
    }
    metadata = newMetadata;
    BrokerContext broker = context.broker();
    standby =
        Placement.findServingBroker(broker.metadata(), metadata, broker.self().zone())
            .equals(Optional.of(broker.self()));
    if (isNewEpoch) {
      LOG.info(
          "Stream {} has epoch={}, owner={}",
          metadata.name(),
          metadata.epoch(),
          metadata.ownerId());
      role =
          metadata.isOwnedBy(broker.self())
              ? new Owner(context)
              : new Follower(context, peers, this::isFollowerNeeded);
    }
    role.update();
  }

  private boolean isFollowerNeeded() {
    return standby || !clients.isEmpty();
  }
}
