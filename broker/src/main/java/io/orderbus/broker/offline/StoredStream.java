package io.orderbus.broker.offline;

import io.orderbus.archive.KeyRange;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.LogPosition;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * A stream, as the bucket describes it.
 *
 * @param descriptor if the bucket has no intact one: that of a complete stream with an empty name
 * @param problems the defect of a corrupt descriptor
 */
record StoredStream(StreamDescriptor descriptor, List<Problem> problems) {
  /** An object with entries of a stream. */
  record StoredObject(ObjectKey key, Summary summary) {}

  private static final int MAX_DESCRIPTOR_BYTES = 1 << 20;

  /** Returns the streams of {@code clusterId} that are not deleted, in the order of their ids. */
  static List<StoredStream> listStreams(Bucket bucket, String clusterId, int parallelism) {
    return listStreams(
        bucket,
        clusterId,
        parallelism,
        (_, failure) -> {
          throw failure;
        });
  }

  /**
   * The same, but passes the id of each stream with an archived descriptor to {@code onArchived}.
   */
  static List<StoredStream> listStreams(
      Bucket bucket,
      String clusterId,
      int parallelism,
      BiConsumer<Integer, ArchiveTierException> onArchived) {
    return findLastDescriptors(bucket, clusterId).entrySet().stream()
        .gather(
            Gatherers.mapConcurrent(
                parallelism,
                stream -> {
                  try {
                    return readStream(bucket, clusterId, stream.getKey(), stream.getValue());
                  } catch (ArchiveTierException e) {
                    onArchived.accept(stream.getKey(), e);
                    return Optional.<StoredStream>empty();
                  }
                }))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the highest stream id of {@code clusterId}, deleted streams included, or 0. */
  static int findLastStreamId(Bucket bucket, String clusterId) {
    SortedMap<Integer, Optional<Summary>> descriptors = findLastDescriptors(bucket, clusterId);
    return descriptors.isEmpty() ? 0 : descriptors.lastKey();
  }

  /** Returns this stream as the bucket describes it now; empty if it is deleted. */
  Optional<StoredStream> reload(Bucket bucket) {
    return readStream(bucket, descriptor.clusterId(), descriptor.streamId());
  }

  /** Returns the objects that have a retained entry. */
  Stream<StoredObject> listObjects(Bucket bucket) {
    return listObjectsFrom(bucket, descriptor.start());
  }

  /** Returns the objects that have an entry at or after {@code position}, ordered by their ends. */
  Stream<StoredObject> listObjectsFrom(Bucket bucket, LogPosition position) {
    return descriptor.listRetainedRanges().stream()
        .filter(range -> range.end().index() > position.index())
        .flatMap(range -> listRange(bucket, range, position));
  }

  private Stream<StoredObject> listRange(Bucket bucket, KeyRange range, LogPosition position) {
    String prefix = ObjectKey.formatPrefix(range.clusterId(), descriptor.streamId());
    return bucket
        .listObjects(prefix, ObjectKey.formatStartAfter(prefix, position))
        .flatMap(
            summary ->
                ObjectKey.parse(summary.key()).map(key -> new StoredObject(key, summary)).stream())
        .takeWhile(object -> object.key().end().offset() <= range.end().offset())
        .filter(object -> range.contains(object.key()));
  }

  /**
   * Returns each stream that has a descriptor, an object, a watermark marker or a part in a bundle,
   * with its last descriptor or its tombstone.
   */
  private static SortedMap<Integer, Optional<Summary>> findLastDescriptors(
      Bucket bucket, String clusterId) {
    SortedMap<Integer, Optional<Summary>> descriptors = new TreeMap<>();
    String prefix = StreamDescriptor.formatClusterPrefix(clusterId);
    bucket
        .listObjects(prefix, prefix)
        .forEach(
            object ->
                StreamDescriptor.parseStreamId(object.key())
                    .ifPresent(streamId -> descriptors.put(streamId, Optional.of(object))));
    // A running cluster may have created such a stream since that listing.
    Consumer<Integer> addStream =
        streamId -> descriptors.put(streamId, findLastDescriptor(bucket, clusterId, streamId));
    StreamDirectories.findOtherIds(
            bucket, clusterId + "/", descriptors.keySet(), key -> ObjectKey.parse(key).isPresent())
        .forEach(addStream);
    new StoredWatermarks(bucket, clusterId)
        .findOtherStreamIds(descriptors.keySet())
        .forEach(addStream);
    BundleBucket.listBundledStreamIds(bucket).stream()
        .filter(streamId -> !descriptors.containsKey(streamId))
        .forEach(addStream);
    return descriptors;
  }

  private static Optional<StoredStream> readStream(Bucket bucket, String clusterId, int streamId) {
    return readStream(bucket, clusterId, streamId, findLastDescriptor(bucket, clusterId, streamId));
  }

  private static Optional<Summary> findLastDescriptor(
      Bucket bucket, String clusterId, int streamId) {
    String prefix = StreamDescriptor.formatPrefix(clusterId, streamId);
    return bucket
        .listObjects(prefix, prefix)
        .filter(object -> StreamDescriptor.parseStreamId(object.key()).isPresent())
        .reduce((_, second) -> second);
  }

  private static Optional<StoredStream> readStream(
      Bucket bucket, String clusterId, int streamId, Optional<Summary> lastDescriptor) {
    var unnamed = new StreamDescriptor(clusterId, streamId, "", LogPosition.FIRST, List.of());
    if (lastDescriptor.isEmpty()) {
      return Optional.of(new StoredStream(unnamed, List.of()));
    }
    String key = lastDescriptor.get().key();
    if (key.equals(StreamDescriptor.formatTombstoneKey(clusterId, streamId))) {
      return Optional.empty();
    }
    Summary object =
        new Summary(key, Math.min(lastDescriptor.get().sizeBytes(), MAX_DESCRIPTOR_BYTES));
    try {
      StreamDescriptor descriptor =
          bucket.readObject(object, content -> StreamDescriptor.decode(key, content));
      return Optional.of(new StoredStream(descriptor, List.of()));
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (MalformedDataException | NoSuchObjectException e) {
      // A running cluster deletes a descriptor once it has stored the next one.
      Optional<Summary> current = findLastDescriptor(bucket, clusterId, streamId);
      if (current.filter(listed -> listed.key().compareTo(key) > 0).isPresent()) {
        return readStream(bucket, clusterId, streamId, current);
      }
      var problem = new Problem(Problem.Kind.CORRUPT, 0, 0, key, String.valueOf(e.getMessage()));
      return Optional.of(new StoredStream(unnamed, List.of(problem)));
    }
  }
}
