package io.orderbus.broker.archive;

import io.orderbus.protocol.metadata.ClusterMetadata;
import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's metadata records of its bucket.
 *
 * @param locations the locations under which owners use it; empty before the first does
 * @param latestStream the stream whose watermark advanced last, or null if none has one
 * @param offloadVersion the metadata version of that advance, or 0 if none is recorded
 */
record BucketIdentity(
    NavigableSet<String> locations, @Nullable StreamMetadata latestStream, long offloadVersion) {
  static BucketIdentity of(ClusterMetadata metadata) {
    NavigableSet<String> locations = new TreeSet<>();
    StreamMetadata latestStream = null;
    long latestVersion = 0;
    for (StreamMetadata stream : metadata.getStreams()) {
      var bucket = stream.findAttribute(RecordedBucket.class);
      bucket.map(RecordedBucket::location).ifPresent(locations::add);
      long version = bucket.map(RecordedBucket::offloadVersion).orElse(0L);
      if (version >= latestVersion && hasObjectAtWatermark(stream)) {
        latestStream = stream;
        latestVersion = version;
      }
    }
    return new BucketIdentity(locations, latestStream, latestVersion);
  }

  /** Returns whether {@code location} needs no proof that it names the cluster's bucket. */
  boolean allowsLocation(String location) {
    return locations.isEmpty() || locations.contains(location);
  }

  /** An accepted loss moves the watermark to an origin's end, without an offload. */
  private static boolean hasObjectAtWatermark(StreamMetadata stream) {
    return stream.offloadedIndex() > 0
        && stream.getOrigins().stream()
            .allMatch(origin -> origin.end().index() <= stream.offloadedIndex());
  }
}
