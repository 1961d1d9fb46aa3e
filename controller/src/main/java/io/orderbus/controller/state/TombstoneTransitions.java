package io.orderbus.controller.state;

import io.orderbus.protocol.metadata.BucketIndex;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.ClusterTerm;
import io.orderbus.protocol.metadata.MetadataUpdate;
import io.orderbus.protocol.metadata.RightsTable;
import io.orderbus.protocol.metadata.StreamAttribute.OperatorVersion;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Drops old tombstones, so that the number of deletions has no limit. Stored logs depend on the
 * constants. See journal/stream-lifetime.md.
 */
final class TombstoneTransitions {
  /** The recent tombstones answer the retries of commands, and name the stream in errors. */
  static final int RETAINED_COUNT = 4096;

  /** Each drop sends all ranges to all nodes, so it takes this many tombstones. */
  static final int MIN_DROPPED_COUNT = 1024;

  private static final int FEATURE_LEVEL = 4;

  private TombstoneTransitions() {}

  /** Returns the update that drops the oldest tombstones without objects, if there are enough. */
  static Optional<MetadataUpdate> dropTombstones(ClusterMetadata metadata) {
    int completedCount =
        metadata.getDeletedStreams().size() - metadata.getTombstones().getPendingCount();
    if (metadata.getFeatureLevel() < FEATURE_LEVEL
        || completedCount < RETAINED_COUNT + MIN_DROPPED_COUNT) {
      return Optional.empty();
    }
    Set<Integer> requiredIds = collectRequiredIds(metadata);
    List<StreamMetadata> dropped =
        metadata.getDeletedStreams().stream()
            .filter(tombstone -> !tombstone.isObjectDeletionPending())
            .filter(tombstone -> !requiredIds.contains(tombstone.streamId()))
            .sorted(Comparator.comparingLong(StreamMetadata::version))
            .limit(completedCount - RETAINED_COUNT)
            .toList();
    long version = metadata.getVersion() + 1;
    return Optional.of(
        new MetadataUpdate(
            metadata.getVersion(),
            version,
            List.of(),
            List.of(),
            metadata.getFeatureLevel(),
            metadata.getDroppedTombstones().withTombstones(dropped, version),
            /* quotas= */ List.of(),
            ClusterTerm.NONE,
            RightsTable.NONE));
  }

  /** Returns the ids of the tombstones that hold state of the whole cluster. */
  private static Set<Integer> collectRequiredIds(ClusterMetadata metadata) {
    Collection<StreamMetadata> tombstones = metadata.getDeletedStreams();
    // The sweeps of the highest id renew its tombstone in the bucket, which a restore needs.
    Optional<StreamMetadata> highest = tombstones.stream().reduce((_, later) -> later);
    Optional<StreamMetadata> lastOffloaded =
        tombstones.stream()
            .filter(tombstone -> tombstone.findAttribute(RecordedBucket.class).isPresent())
            .max(Comparator.comparingLong(BucketIndex::getOffloadVersion));
    Stream<StreamMetadata> others =
        tombstones.stream()
            .filter(
                tombstone ->
                    tombstone.attributes().contains(metadata.getBucketGeneration())
                        // No deletion has added it: it marks an accepted loss.
                        || tombstone.findAttribute(OperatorVersion.class).isEmpty());
    return Stream.concat(Stream.concat(highest.stream(), lastOffloaded.stream()), others)
        .map(StreamMetadata::streamId)
        .collect(Collectors.toSet());
  }
}
