package io.orderbus.broker.follower;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.broker.role.ProducerQueues;
import io.orderbus.broker.role.QueueBudget;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage;
import io.orderbus.protocol.message.ReplicationMessage.Unfollow;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.MessageBatcher;
import io.orderbus.transport.Network;
import java.util.function.LongSupplier;

/** The link to another broker, which all streams that it owns and this broker follows share. */
final class Peer implements Link.Listener {
  private static final int MAX_APPEND_BYTES = 256 << 10;

  private final NodeInfo node;
  private final Link link;
  private final PeerMonitor monitor;
  private final PeerPool.Handshake handshake;
  private final MessageBatcher appends;
  private final ProducerQueues queues;
  private final IntObjectMap<Follower> followersByStreamId = new IntObjectHashMap<>();

  private boolean standby;
  private boolean handshakeComplete;

  Peer(
      EventLoop eventLoop,
      Network network,
      NodeInfo node,
      TickClock clock,
      QueueBudget queueBudget,
      LongSupplier stallTimeoutNanos,
      PeerPool.Handshake handshake) {
    this.handshake = handshake;
    this.node = node;
    link =
        new Link(
            eventLoop, network, node.address(), new ExpectedPeer(Role.BROKER, node.nodeId()), this);
    monitor = new PeerMonitor(link, clock, stallTimeoutNanos);
    appends =
        new MessageBatcher(eventLoop, MAX_APPEND_BYTES, batches -> link.send(new Append(batches)));
    queues = new ProducerQueues(eventLoop.getAllocator(), queueBudget, new LinkSink());
  }

  Link getLink() {
    return link;
  }

  /** Returns the broker as it registered at this address. Its boot id may be outdated. */
  NodeInfo getNode() {
    return node;
  }

  PeerMonitor getMonitor() {
    return monitor;
  }

  boolean isStandby() {
    return standby;
  }

  void addFollower(int streamId, Follower follower) {
    followersByStreamId.put(streamId, follower);
    updateStandby(/* isSuspect= */ false);
  }

  void updateStandby(boolean isSuspect) {
    standby = followersByStreamId.isEmpty() && !isSuspect && monitor.isVerified();
    link.setStandby(standby);
  }

  void removeFollower(int streamId) {
    followersByStreamId.remove(streamId);
    link.send(new Unfollow(streamId));
  }

  /** Returns whether the link may carry the appends and commands of clients. */
  boolean mayForward() {
    return handshakeComplete && link.isConnected();
  }

  /** Forwards or queues the current batch of {@code batch}. Returns false if it was dropped. */
  boolean forward(BatchReader batch) {
    return mayForward() && queues.offerBatch(batch);
  }

  /** Followers need ticks while their link is slow, since it may hide that they lag. */
  void handleTick() {
    monitor.handleTick();
    if (link.getMeter().getRoundTripNanos() >= Follower.MAX_LINK_DELAY_NANOS) {
      followersByStreamId.values().forEach(Follower::requestTick);
    }
  }

  void close() {
    // The update moves each follower to the link that replaces this one.
    followersByStreamId.values().forEach(Follower::requestTick);
    queues.clear();
    appends.flush();
    appends.close();
    link.close();
  }

  @Override
  public void handleConnect() {
    link.prioritizeInput();
    handshakeComplete = false;
    handshake.start(link, () -> handshakeComplete = true);
    monitor.sendProbe();
    followersByStreamId.values().forEach(Follower::sendFollow);
  }

  @Override
  public void handleMessage(Message message) {
    if (!(message instanceof ReplicationMessage replication)) {
      throw MalformedDataException.createUnexpected(message);
    }
    Follower follower = followersByStreamId.get(replication.streamId());
    if (follower != null) {
      follower.handleMessage(replication);
    }
  }

  @Override
  public void handleWritable() {
    queues.serveQueues();
  }

  @Override
  public void handleDisconnect(String reason) {
    queues.clear();
    monitor.handleDisconnect();
    followersByStreamId.values().forEach(Follower::handleDisconnect);
  }

  private final class LinkSink implements ProducerQueues.Sink {
    @Override
    public boolean hasCapacity() {
      return link.isWritable();
    }

    @Override
    public void acceptBatch(BatchReader batch) {
      batch.copyBatchTo(appends.startItem());
    }
  }
}
