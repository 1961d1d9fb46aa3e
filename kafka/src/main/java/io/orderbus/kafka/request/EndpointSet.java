package io.orderbus.kafka.request;

import io.orderbus.protocol.Address;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The endpoints of one cluster, and which of them respond. An endpoint's index is its Kafka node
 * id. Endpoints that see the same responding set choose the same node for a key. Thread-safe.
 */
public final class EndpointSet {
  private final List<Address> addresses;
  private final int ownNodeId;
  private final Set<Integer> failedNodeIds = ConcurrentHashMap.newKeySet();

  public EndpointSet(Address ownAddress, List<Address> addresses) {
    this.addresses = List.copyOf(addresses);
    this.ownNodeId = addresses.indexOf(ownAddress);
    if (ownNodeId < 0 || Set.copyOf(addresses).size() < addresses.size()) {
      throw new IllegalArgumentException(
          "--endpoints must list each address once, with this endpoint's %s: %s"
              .formatted(ownAddress, addresses));
    }
  }

  public int getOwnNodeId() {
    return ownNodeId;
  }

  public int getNodeCount() {
    return addresses.size();
  }

  public Address getAddress(int nodeId) {
    return addresses.get(nodeId);
  }

  /** Returns whether that has changed the node's state. */
  public boolean setResponding(int nodeId, boolean responding) {
    return responding ? failedNodeIds.remove(nodeId) : failedNodeIds.add(nodeId);
  }

  /** Includes this endpoint. */
  public List<Integer> listRespondingNodeIds() {
    return IntStream.range(0, addresses.size())
        .filter(nodeId -> !failedNodeIds.contains(nodeId))
        .boxed()
        .toList();
  }

  /**
   * Returns the leader of a topic or the coordinator of a group. A failure moves only its own keys.
   */
  public int selectNodeId(String key) {
    int nodeId = Math.floorMod(key.hashCode(), addresses.size());
    while (failedNodeIds.contains(nodeId)) {
      nodeId = (nodeId + 1) % addresses.size();
    }
    return nodeId;
  }
}
