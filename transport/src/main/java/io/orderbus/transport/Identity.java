package io.orderbus.transport;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.metadata.Role;

/**
 * What each end of a connection states in the handshake, after the wire version. Two ends that name
 * different clusters refuse each other. With TLS, it must equal the identity in the certificate.
 *
 * @param clusterId empty for a client that accepts any cluster
 * @param nodeId for a client, the name in its certificate, or empty without TLS
 */
public record Identity(String clusterId, Role role, String nodeId) {
  /** Holds the largest possible metadata, and is below {@link Connection#MAX_QUEUED_BYTES}. */
  private static final int MAX_SERVER_FRAME_BYTES = 96 << 20;

  /** Returns the largest frame that this end may send. */
  public int getMaxFrameBytes() {
    return role == Role.CLIENT ? Limits.MAX_FRAME_BYTES : MAX_SERVER_FRAME_BYTES;
  }
}
