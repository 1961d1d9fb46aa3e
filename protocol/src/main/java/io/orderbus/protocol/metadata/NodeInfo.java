package io.orderbus.protocol.metadata;

import io.orderbus.protocol.Address;

/**
 * The identity of one run of a server process.
 *
 * @param bootId random and not 0, new at every start
 * @param diskId random and not 0, set when the data directory is formatted; 0 for a broker
 */
public record NodeInfo(
    String nodeId, Role role, String zone, Address address, long bootId, long diskId) {

  // A controller compares hundreds of runs in each iteration. It uses only the C1 compiler, which
  // does not inline the method handles of a record's generated methods.

  @Override
  public boolean equals(Object other) {
    if (this == other) {
      return true;
    }
    return other instanceof NodeInfo run
        && bootId == run.bootId
        && diskId == run.diskId
        && role == run.role
        && nodeId.equals(run.nodeId)
        && zone.equals(run.zone)
        && address.port() == run.address.port()
        && address.host().equals(run.address.host());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(bootId);
  }
}
