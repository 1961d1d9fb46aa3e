package io.orderbus.controller.state;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.protocol.metadata.MetadataUpdate;
import java.util.List;

/**
 * An immutable copy of a {@link ClusterState}.
 *
 * @param incarnation unknown only in the empty state
 * @param creationNonces at feature level 3, the nonce that created each stream, in the order of
 *     stream ids
 * @param creations replaces {@code creationNonces} from feature level 4 on
 * @param skips the {@link VersionHistory}
 * @param replacedDisks the {@link DiskHistory}
 */
public record StateSnapshot(
    long incarnation,
    MetadataUpdate metadata,
    List<Long> creationNonces,
    @Since(value = 4, fallback = "NONE") StreamCreations.Snapshot creations,
    List<VersionHistory.Skip> skips,
    List<DiskHistory.ReplacedDisk> replacedDisks,
    CommandHistory.Snapshot commands) {
  public static final StateSnapshot EMPTY =
      new StateSnapshot(
          Incarnation.UNKNOWN,
          new MetadataUpdate(0, 0, List.of(), List.of()),
          List.of(),
          StreamCreations.Snapshot.NONE,
          List.of(),
          List.of(),
          CommandHistory.Snapshot.createEmpty(0));
}
