package io.orderbus.broker;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.Placement;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Knows for which owners this broker is its zone's warm standby. */
final class StandbyAssignment {
  private final ClusterMetadata metadata;
  private final NodeInfo self;
  private final Map<String, Boolean> isStandbyByOwnerId = new HashMap<>();

  StandbyAssignment(ClusterMetadata metadata, NodeInfo self) {
    this.metadata = metadata;
    this.self = self;
  }

  boolean isStandbyFor(StreamMetadata stream) {
    return isStandbyByOwnerId.computeIfAbsent(stream.ownerId(), this::computeStandby);
  }

  /** Applies a change of nodes, and returns the streams whose {@link #isStandbyFor} it changes. */
  List<StreamMetadata> updateNodes() {
    Set<String> changedOwnerIds = new HashSet<>();
    for (Map.Entry<String, Boolean> entry : isStandbyByOwnerId.entrySet()) {
      boolean isStandby = computeStandby(entry.getKey());
      if (entry.setValue(isStandby) != isStandby) {
        changedOwnerIds.add(entry.getKey());
      }
    }
    return changedOwnerIds.isEmpty()
        ? List.of()
        : metadata.getStreams().stream()
            .filter(stream -> changedOwnerIds.contains(stream.ownerId()))
            .toList();
  }

  private boolean computeStandby(String ownerId) {
    return Placement.findServingBroker(metadata, ownerId, self.zone()).equals(Optional.of(self));
  }
}
