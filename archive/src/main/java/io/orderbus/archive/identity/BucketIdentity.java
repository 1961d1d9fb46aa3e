package io.orderbus.archive.identity;

import io.orderbus.protocol.metadata.BucketIndex;
import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's metadata records of its bucket.
 *
 * @param locations the locations under which owners use it; empty before the first does
 * @param latestStream the stream whose watermark advanced last, or null if none has one
 * @param offloadVersion the metadata version of that advance, or 0 if none is recorded
 * @param voterIds the brokers that elect the bucket
 * @param hasOffloaded whether a stream has advanced its watermark over an object
 * @param adoptionVersion that of the last advance of any stream, also a deleted one. It only grows.
 * @param claimedStreamId a stream beside which the bucket got a copy of the claim, if there is one
 * @param generation the current one of the {@link GenerationChain}
 */
record BucketIdentity(
    NavigableSet<String> locations,
    @Nullable StreamMetadata latestStream,
    long offloadVersion,
    List<String> voterIds,
    boolean hasOffloaded,
    long adoptionVersion,
    OptionalInt claimedStreamId,
    BucketGeneration generation) {
  static BucketIdentity of(ClusterMetadata metadata) {
    BucketIndex index = metadata.getBucketIndex();
    NavigableSet<String> locations = new TreeSet<>(index.getLocations());
    StreamMetadata latestStream = index.findLatestStream().orElse(null);
    if (locations.isEmpty()) {
      metadata.getDeletedStreams().stream()
          .flatMap(stream -> stream.findAttribute(RecordedBucket.class).stream())
          .max(Comparator.comparingLong(RecordedBucket::offloadVersion))
          .ifPresent(bucket -> locations.add(bucket.location()));
    }
    return new BucketIdentity(
        locations,
        latestStream,
        latestStream == null ? 0 : BucketIndex.getOffloadVersion(latestStream),
        listVoterIds(metadata),
        latestStream != null
            || (index.getMaxOffloadVersion() > 0
                && metadata.getStreams().stream()
                    .anyMatch(stream -> BucketIndex.getOffloadVersion(stream) > 0)),
        index.getMaxOffloadVersion(),
        Stream.concat(Stream.ofNullable(latestStream), metadata.getStreams().stream())
            .filter(BucketIdentity::isClaimed)
            .mapToInt(StreamMetadata::streamId)
            .findFirst(),
        metadata.getBucketGeneration());
  }

  /** Returns whether {@code location} needs no proof that it names the cluster's bucket. */
  boolean allowsLocation(String location) {
    return locations.isEmpty() || locations.contains(location);
  }

  private static List<String> listVoterIds(ClusterMetadata metadata) {
    return metadata.getNodes().stream()
        .map(NodeMetadata::info)
        .filter(node -> node.role() == Role.BROKER)
        .map(NodeInfo::nodeId)
        .toList();
  }

  /** An owner copies the claim before it records the bucket, and a restore stores a substitute. */
  private static boolean isClaimed(StreamMetadata stream) {
    return stream.findAttribute(RecordedBucket.class).isPresent()
        || stream.getOrigins().stream()
            .anyMatch(origin -> origin.end().offset() == stream.offloadedOffset());
  }
}
