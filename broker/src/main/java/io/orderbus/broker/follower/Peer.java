package io.orderbus.broker.follower;

import io.netty.buffer.ByteBuf;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.broker.role.ProducerQueues;
import io.orderbus.broker.role.QueueBudget;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage;
import io.orderbus.protocol.message.ReplicationMessage.InstallCheckpoint;
import io.orderbus.protocol.message.ReplicationMessage.Replicate;
import io.orderbus.protocol.message.ReplicationMessage.Unfollow;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.MessageBatcher;
import io.orderbus.transport.Network;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The link to another broker, which all streams that it owns and this broker follows share. */
final class Peer implements Link.Listener {
  private static final int MAX_APPEND_BYTES = 256 << 10;

  private final EventLoop eventLoop;
  private final Network network;
  private final NodeInfo node;
  private final PeerComparison comparison;
  private final Link link;
  private final PeerMonitor monitor;
  private final MessageBatcher appends;
  private final ProducerQueues queues;
  private final IntObjectMap<Follower> followersByStreamId = new IntObjectHashMap<>();

  private boolean standby;

  Peer(
      EventLoop eventLoop,
      Network network,
      NodeInfo node,
      NodeConfig config,
      TickClock clock,
      QueueBudget queueBudget,
      LongSupplier stallTimeoutNanos,
      Function<Peer, @Nullable Peer> findReference) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.node = node;
    comparison = new PeerComparison(this, findReference, config, clock);
    link =
        new Link(
            eventLoop, network, node.address(), new ExpectedPeer(Role.BROKER, node.nodeId()), this);
    monitor = new PeerMonitor(link, clock, stallTimeoutNanos);
    appends = new MessageBatcher(eventLoop, MAX_APPEND_BYTES, this::sendBatches);
    queues = new ProducerQueues(eventLoop.getAllocator(), queueBudget, new LinkSink());
  }

  Link getLink() {
    return link;
  }

  /** Returns the broker as it registered at this address. Its boot id may be outdated. */
  NodeInfo getNode() {
    return node;
  }

  /** Opens a further link to the broker, which the caller must close. */
  Link openLink() {
    return new Link(
        eventLoop, network, node.address(), new ExpectedPeer(Role.BROKER, node.nodeId()));
  }

  PeerComparison getComparison() {
    return comparison;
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
    standby = followersByStreamId.isEmpty() && !isSuspect && !monitor.isSuspect();
    link.setStandby(standby);
  }

  void removeFollower(int streamId) {
    followersByStreamId.remove(streamId);
    link.send(new Unfollow(streamId));
  }

  /** Forwards or queues the current batch of {@code batch}. Returns false if it was dropped. */
  boolean forward(BatchReader batch) {
    return link.isConnected() && queues.offerBatch(batch);
  }

  /** Followers need ticks while their link is slow, since it may hide that they lag. */
  void handleTick(boolean loopSaturated) {
    comparison.handleTick(loopSaturated);
    if (link.isConnected() && monitor.getDelayNanos() >= Follower.MAX_LINK_DELAY_NANOS) {
      followersByStreamId.values().forEach(Follower::requestTick);
    }
  }

  void close() {
    // The update moves each follower to the link that replaces this one.
    followersByStreamId.values().forEach(Follower::requestTick);
    queues.clear();
    appends.flush();
    appends.close();
    comparison.stopTest();
    link.close();
  }

  @Override
  public void handleConnect() {
    link.prioritizeInput();
    monitor.sendProbe();
    followersByStreamId.values().forEach(Follower::sendFollow);
  }

  @Override
  public void handleMessage(Message message) {
    if (!(message instanceof ReplicationMessage replication)) {
      throw MalformedDataException.createUnexpected(message);
    }
    if (replication instanceof Replicate replicate) {
      monitor.recordReceivedBytes(replicate.entry().getLength());
    } else if (replication instanceof InstallCheckpoint install) {
      monitor.recordReceivedBytes(install.checkpoint().getLength());
    }
    Follower follower = followersByStreamId.get(replication.streamId());
    if (follower != null) {
      follower.requestTick();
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

  private void sendBatches(ByteBuf batches) {
    int byteCount = batches.readableBytes();
    link.send(new Append(batches));
    monitor.recordSentBytes(byteCount);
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
