package io.orderbus.protocol.metadata;

import io.orderbus.protocol.Address;

/**
 * The identity of one run of a server process.
 *
 * @param bootId random and not 0, new at every start
 * @param diskId random and not 0, set when the data directory is formatted; 0 for a broker
 */
public record NodeInfo(
    String nodeId, Role role, String zone, Address address, long bootId, long diskId) {}
