package io.orderbus.transport;

import io.orderbus.protocol.metadata.Role;

/**
 * What each end of a connection states in the handshake, after the wire version. Two ends that name
 * different clusters refuse each other.
 *
 * @param clusterId empty for a client that accepts any cluster
 * @param nodeId empty for a client
 */
public record Identity(String clusterId, Role role, String nodeId) {}
