package io.orderbus.broker.follower;

import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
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
import java.util.Set;

/** The link to another broker, which all streams that it owns and this broker follows share. */
final class Peer implements Link.Listener {
  private static final int MAX_APPEND_BYTES = 256 << 10;

  private final Link link;
  private final MessageBatcher appends;
  private final IntObjectMap<Follower> followersByStreamId = new IntObjectHashMap<>();

  Peer(EventLoop eventLoop, Network network, NodeInfo node) {
    link =
        new Link(
            eventLoop, network, node.address(), new ExpectedPeer(Role.BROKER, node.nodeId()), this);
    appends =
        new MessageBatcher(eventLoop, MAX_APPEND_BYTES, batches -> link.send(new Append(batches)));
  }

  Link getLink() {
    return link;
  }

  void addFollower(int streamId, Follower follower) {
    followersByStreamId.put(streamId, follower);
    link.setStandby(false);
  }

  Set<Integer> getFollowedStreamIds() {
    return followersByStreamId.keySet();
  }

  void updateStandby(boolean isSuspect) {
    link.setStandby(followersByStreamId.isEmpty() && !isSuspect);
  }

  void removeFollower(int streamId) {
    followersByStreamId.remove(streamId);
    link.send(new Unfollow(streamId));
  }

  /** Forwards the current batch of {@code batch}, unless the link is congested. */
  boolean forward(BatchReader batch) {
    if (!link.isWritable()) {
      return false;
    }
    batch.copyBatchTo(appends.startItem());
    return true;
  }

  void close() {
    appends.flush();
    appends.close();
    link.close();
  }

  @Override
  public void handleConnect() {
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
  public void handleDisconnect(String reason) {
    followersByStreamId.values().forEach(Follower::handleDisconnect);
  }
}
