package io.orderbus.transport;

import io.orderbus.protocol.metadata.Role;

/** The node that a {@link Link} must find at its address. */
public record ExpectedPeer(Role role, String nodeId) {
  boolean matches(Identity peer) {
    return peer.role() == role && peer.nodeId().equals(nodeId);
  }

  String describeMismatch(Identity peer) {
    return "expected %s %s at this address, but found %s %s"
        .formatted(role.formatName(), nodeId, peer.role().formatName(), peer.nodeId());
  }
}
