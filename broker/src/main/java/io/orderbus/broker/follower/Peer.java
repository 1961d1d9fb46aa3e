package io.orderbus.broker.follower;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import io.orderbus.protocol.Address;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.message.ClientMessage.Append;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.ReplicationMessage;
import io.orderbus.protocol.message.ReplicationMessage.Unfollow;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;

/** The link to another broker, which all streams that it owns and this broker follows share. */
final class Peer implements Link.Listener {
  private static final int MAX_APPEND_BYTES = 256 << 10;

  private final Link link;
  private final DeferredTask flushTask;
  private ByteBuf pendingBatches;
  private final IntObjectMap<Follower> followersByStreamId = new IntObjectHashMap<>();

  Peer(EventLoop eventLoop, Network network, Address address) {
    flushTask = new DeferredTask(eventLoop, this::flush);
    pendingBatches = eventLoop.getAllocator().buffer();
    link = new Link(eventLoop, network, address, this);
  }

  Link getLink() {
    return link;
  }

  void addFollower(int streamId, Follower follower) {
    followersByStreamId.put(streamId, follower);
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
    batch.copyBatchTo(pendingBatches);
    if (pendingBatches.readableBytes() >= MAX_APPEND_BYTES) {
      flush();
    }
    flushTask.request();
    return true;
  }

  void close() {
    flush();
    link.close();
    pendingBatches.release();
    // flushTask may still run, and the pool gives the released object to another owner.
    pendingBatches = Unpooled.EMPTY_BUFFER;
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

  private void flush() {
    if (pendingBatches.isReadable()) {
      link.send(new Append(pendingBatches));
      pendingBatches.clear();
    }
  }
}
