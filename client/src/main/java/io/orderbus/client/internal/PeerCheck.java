package io.orderbus.client.internal;

import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.ExpectedPeer;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Reconnects a link that has reached another broker than the routes name for its address, once that
 * broker answers there. Until then the link stays in use: any broker serves any stream, and the
 * route may be the part that is out of date.
 */
final class PeerCheck implements Link.Listener {
  private final EventLoop eventLoop;
  private final Network network;
  private final Link link;
  private @Nullable String expectedNodeId;
  private @Nullable Link probe;

  PeerCheck(EventLoop eventLoop, Network network, Link link) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.link = link;
  }

  @Nullable String getExpectedNodeId() {
    return expectedNodeId;
  }

  void setExpectedNodeId(@Nullable String nodeId) {
    if (nodeId != null && !nodeId.equals(expectedNodeId)) {
      expectedNodeId = nodeId;
      restart();
    }
  }

  /** Call it whenever the link connects or disconnects. */
  void restart() {
    stop();
    if (expectedNodeId != null
        && link.isConnected()
        && !link.getPeer().nodeId().equals(expectedNodeId)) {
      var expected = new ExpectedPeer(Role.BROKER, expectedNodeId);
      probe = new Link(eventLoop, network, link.getAddress(), expected, this);
    }
  }

  void stop() {
    if (probe != null) {
      probe.close();
      probe = null;
    }
  }

  @Override
  public void handleConnect() {
    stop();
    link.reconnect("the address now leads to broker " + expectedNodeId);
  }

  @Override
  public void handleMessage(Message message) {}
}
