package io.orderbus.controller.state;

import io.orderbus.protocol.metadata.MetadataUpdate;
import java.util.List;

/**
 * An immutable copy of a {@link ClusterState}.
 *
 * @param creationNonces the nonce that created each stream, in the order of stream ids
 */
public record StateSnapshot(MetadataUpdate metadata, List<Long> creationNonces) {
  public static final StateSnapshot EMPTY =
      new StateSnapshot(new MetadataUpdate(0, 0, List.of(), List.of()), List.of());
}
