package io.orderbus.protocol.metadata;

import io.orderbus.protocol.metadata.StreamAttribute.RecordedBucket;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What all streams together record of the bucket. A broker needs it ten times a second. */
public final class BucketIndex {
  private static final Comparator<StreamMetadata> BY_OFFLOAD =
      Comparator.comparingLong(BucketIndex::getOffloadVersion)
          .thenComparingInt(StreamMetadata::streamId);

  private final Collection<StreamMetadata> streams;
  private final NavigableMap<String, Integer> streamCountsByLocation = new TreeMap<>();
  private final NavigableMap<Long, Integer> streamCountsByMaxAge = new TreeMap<>();
  private @Nullable StreamMetadata latestStream;
  private long maxOffloadVersion;

  /** Whether {@code latestStream} has lost its object, so that a scan must find its successor. */
  private boolean isLatestStreamLost;

  /** {@code streams} is a live view of the streams that are not deleted. */
  BucketIndex(Collection<StreamMetadata> streams) {
    this.streams = streams;
  }

  /**
   * Returns the metadata version of the last advance of the watermark, or 0 if none is recorded.
   */
  public static long getOffloadVersion(StreamMetadata stream) {
    return stream
        .findAttribute(RecordedBucket.class)
        .map(RecordedBucket::offloadVersion)
        .orElse(0L);
  }

  /** Returns a live view of the locations that the streams record. */
  public NavigableSet<String> getLocations() {
    return Collections.unmodifiableNavigableSet(streamCountsByLocation.navigableKeySet());
  }

  /** Returns the stream with an object at its watermark whose watermark has advanced last. */
  public Optional<StreamMetadata> findLatestStream() {
    if (isLatestStreamLost) {
      isLatestStreamLost = false;
      latestStream =
          streams.stream().filter(BucketIndex::hasObjectAtWatermark).max(BY_OFFLOAD).orElse(null);
    }
    return Optional.ofNullable(latestStream);
  }

  /** Returns the highest {@link #getOffloadVersion} of any stream, also a deleted one. */
  public long getMaxOffloadVersion() {
    return maxOffloadVersion;
  }

  /** Returns the distinct values of the streams' {@code maxAgeMillis}, in ascending order. */
  public NavigableSet<Long> getMaxAgesMillis() {
    return Collections.unmodifiableNavigableSet(streamCountsByMaxAge.navigableKeySet());
  }

  /** Replaces {@code previous}, which is not deleted, with {@code stream}, which may be. */
  void putStream(@Nullable StreamMetadata previous, StreamMetadata stream) {
    maxOffloadVersion = Math.max(maxOffloadVersion, getOffloadVersion(stream));
    boolean hasObject = !stream.isDeleted() && hasObjectAtWatermark(stream);
    if (previous == null || stream.isDeleted() || !hasSameCounts(previous, stream)) {
      if (!stream.isDeleted()) {
        countStream(stream, 1);
      }
      if (previous != null) {
        countStream(previous, -1);
      }
    }
    if (hasObject && (latestStream == null || BY_OFFLOAD.compare(stream, latestStream) >= 0)) {
      latestStream = stream;
    } else if (latestStream != null && latestStream.streamId() == stream.streamId()) {
      isLatestStreamLost = true;
    }
  }

  /** An accepted loss moves the watermark to an origin's end, without an offload. */
  private static boolean hasObjectAtWatermark(StreamMetadata stream) {
    for (Origin origin : stream.getOrigins()) {
      if (origin.end().index() > stream.offloadedIndex()) {
        return false;
      }
    }
    return stream.offloadedIndex() > 0;
  }

  private static boolean hasSameCounts(StreamMetadata first, StreamMetadata second) {
    return first.getRetention().maxAgeMillis() == second.getRetention().maxAgeMillis()
        && findLocation(first).equals(findLocation(second));
  }

  private static Optional<String> findLocation(StreamMetadata stream) {
    return stream.findAttribute(RecordedBucket.class).map(RecordedBucket::location);
  }

  private void countStream(StreamMetadata stream, int delta) {
    findLocation(stream).ifPresent(location -> addCount(streamCountsByLocation, location, delta));
    addCount(streamCountsByMaxAge, stream.getRetention().maxAgeMillis(), delta);
  }

  private static <K> void addCount(Map<K, Integer> counts, K key, int delta) {
    counts.merge(key, delta, (count, added) -> count + added == 0 ? null : count + added);
  }
}
