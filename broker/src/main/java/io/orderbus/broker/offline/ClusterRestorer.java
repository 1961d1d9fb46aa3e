package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.log.Continuation;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.protocol.metadata.StreamAttribute;
import io.orderbus.protocol.metadata.StreamAttribute.Origins;
import io.orderbus.protocol.metadata.StreamAttribute.RetainedStart;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Derives a new cluster's streams from an old cluster's objects. It copies no history: each stream
 * gets an origin that fixes its end, and continues under the new cluster's prefix. It never changes
 * an object of the old cluster. See journal/restore.md.
 */
public final class ClusterRestorer {
  /** What to do with a stream that has a gap, which includes lost last objects. */
  public enum GapPolicy {
    /** The caller restores nothing. */
    FAIL,
    /** The stream ends at its first gap, unless that consists of its oldest objects. */
    TRUNCATE,
    /** The stream ends with its last intact object. Readers wait at each gap until it is filled. */
    KEEP
  }

  /**
   * How one stream is restored.
   *
   * @param storedName its name in the bucket: empty if unknown, and not {@code descriptor}'s if a
   *     newer stream has it
   * @param omittedRecordCount the offsets from its end to the end of the last object that it has or
   *     had
   */
  public record StreamPlan(
      StreamDescriptor descriptor,
      String storedName,
      Continuation continuation,
      long omittedRecordCount,
      List<Snapshot> snapshots,
      List<InheritedCopy> copies,
      List<Problem> problems) {
    /** Returns the stream's state in the new cluster's controllers, at metadata version 1. */
    public StreamMetadata toMetadata() {
      List<StreamAttribute> attributes =
          new ArrayList<>(
              List.of(new Origins(descriptor.origins()), new RetainedStart(descriptor.start())));
      snapshots.stream()
          .mapToLong(Snapshot::getId)
          .max()
          .ifPresent(lastId -> attributes.add(new Snapshots(lastId, List.of(), snapshots)));
      return new StreamMetadata(
          descriptor.streamId(),
          descriptor.name(),
          /* epoch= */ 0,
          /* ownerId= */ "",
          /* ownerBootId= */ 0,
          /* chain= */ List.of(),
          continuation.end().index() - 1,
          continuation.end().offset(),
          List.copyOf(attributes),
          /* version= */ 1);
    }

    private Stream<String> listKeys() {
      return Stream.concat(
          Stream.of(getObjectKey().toString(), descriptor.formatKey(), formatClaimKey()),
          Stream.concat(
              snapshots.stream().map(this::formatManifestKey),
              copies.stream().map(InheritedCopy::key)));
    }

    private String formatClaimKey() {
      return BucketMarkers.formatStreamClaimKey(descriptor.clusterId(), descriptor.streamId());
    }

    private String formatManifestKey(Snapshot snapshot) {
      return SnapshotObjects.formatManifestKey(
          descriptor.clusterId(), descriptor.streamId(), snapshot.getId());
    }

    private ObjectKey getObjectKey() {
      return new ObjectKey(
          descriptor.clusterId(), descriptor.streamId(), continuation.start(), continuation.end());
    }
  }

  /** A stream that is too damaged to be restored, for the reason in {@code problem}. */
  public record OmittedStream(String name, int streamId, Problem problem) {}

  private static final int PARALLELISM = 16;
  private static final int MAX_PLAN_ATTEMPT_COUNT = 16;

  private final Bucket baseBucket;
  private final String oldClusterId;
  private final String newClusterId;
  private final AtomicInteger plannedStreamCount = new AtomicInteger();
  private final Map<Integer, OmittedStream> omittedStreamsById = new ConcurrentSkipListMap<>();

  /** Includes the bundles that the last {@link #planStreams} has read. */
  private Bucket bucket;

  /** Prepares a restore. Throws {@link IllegalArgumentException} if the two ids are equal. */
  public ClusterRestorer(Bucket bucket, String oldClusterId, String newClusterId) {
    if (oldClusterId.equals(newClusterId)) {
      throw new IllegalArgumentException(
          "the restored cluster needs a new cluster_id, since nodes of \"%s\" may still write"
              .formatted(oldClusterId));
    }
    this.baseBucket = bucket;
    this.bucket = bucket;
    this.oldClusterId = oldClusterId;
    this.newClusterId = newClusterId;
  }

  /**
   * Returns a plan for each stream of the old cluster, ordered by id, except for the {@link
   * #getOmittedStreams omitted} ones. Writes nothing.
   */
  public List<StreamPlan> planStreams(GapPolicy policy) {
    omittedStreamsById.clear();
    bucket = BundleBucket.loadBundles(baseBucket, oldClusterId, PARALLELISM);
    List<StoredStream> streams =
        StoredStream.listStreams(
            bucket,
            oldClusterId,
            PARALLELISM,
            (streamId, failure) -> omitStream("", streamId, 0, failure));
    for (StoredStream stream : streams) {
      if (stream.descriptor().origins().stream()
          .anyMatch(origin -> origin.clusterId().equals(newClusterId))) {
        throw new IllegalArgumentException(
            "stream \"%s\" has an earlier origin with cluster_id \"%s\". Choose another cluster_id."
                .formatted(stream.descriptor().name(), newClusterId));
      }
    }
    Map<Integer, String> names = assignNames(streams);
    return streams.stream()
        .gather(
            Gatherers.mapConcurrent(PARALLELISM, stream -> tryPlanStream(stream, names, policy)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns the streams for which {@link #planStreams} has found no plan, ordered by id. */
  public List<OmittedStream> getOmittedStreams() {
    return List.copyOf(omittedStreamsById.values());
  }

  /** Returns how many streams {@link #planStreams} has finished. Thread-safe. */
  public int getPlannedStreamCount() {
    return plannedStreamCount.get();
  }

  /**
   * Stores the new cluster's first objects, and then admits it to the bucket. It can be repeated.
   *
   * @param incarnation that of the new cluster's controllers
   * @return a stream id above those of the old cluster, of which the bucket can lack the last. The
   *     new one must not assign them again, since applications have them in the ids of their
   *     writes.
   * @throws IllegalArgumentException if the new cluster's prefix has any other object
   */
  public int storePlans(List<StreamPlan> plans, long incarnation) {
    int lastStreamId =
        LostHistory.RESTORE.skipStreamIds(StoredStream.findLastStreamId(bucket, oldClusterId));
    String tombstoneKey = StreamDescriptor.formatTombstoneKey(newClusterId, lastStreamId);
    checkPrefixIsUnused(incarnation, plans, Set.of(tombstoneKey));
    plans.stream().gather(Gatherers.mapConcurrent(PARALLELISM, this::storePlan)).forEach(_ -> {});
    // A later restore of the new cluster finds the id here.
    bucket.writeObject(tombstoneKey, StreamDescriptor.encodeTombstone());
    String clusterKey = new BucketMarkers(newClusterId, incarnation).formatClusterKey();
    bucket.writeObject(clusterKey, BucketMarkers.encodeContent(clusterKey));
    return lastStreamId;
  }

  private Optional<StreamPlan> tryPlanStream(
      StoredStream stream, Map<Integer, String> names, GapPolicy policy) {
    try {
      return planCurrentStream(stream, names, policy);
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (MalformedDataException | ArchiveTierException e) {
      StreamDescriptor old = stream.descriptor();
      omitStream(old.name(), old.streamId(), old.start().offset(), e);
      return Optional.empty();
    } finally {
      plannedStreamCount.incrementAndGet();
    }
  }

  private void omitStream(String name, int streamId, long offset, RuntimeException cause) {
    var problem =
        new Problem(
            Problem.getKind(cause), offset, offset, null, String.valueOf(cause.getMessage()));
    omittedStreamsById.put(streamId, new OmittedStream(name, streamId, problem));
  }

  /**
   * Repeats a plan that has found damage while the stream's descriptor has changed, since a running
   * cluster deletes expired objects. Returns empty if the stream was deleted meanwhile.
   */
  private Optional<StreamPlan> planCurrentStream(
      StoredStream listed, Map<Integer, String> names, GapPolicy policy) {
    StoredStream stream = listed;
    for (int attempt = 1; attempt < MAX_PLAN_ATTEMPT_COUNT; attempt++) {
      Optional<StoredStream> current;
      try {
        StreamPlan plan = planStream(stream, names, policy);
        current = plan.problems.isEmpty() ? Optional.of(stream) : stream.reload(bucket);
        if (current.equals(Optional.of(stream))) {
          return Optional.of(plan);
        }
      } catch (MalformedDataException e) {
        current = stream.reload(bucket);
        if (current.equals(Optional.of(stream))) {
          throw e;
        }
      }
      if (current.isEmpty()) {
        return Optional.empty();
      }
      stream = current.get();
    }
    return Optional.of(planStream(stream, names, policy));
  }

  private StreamPlan planStream(StoredStream stream, Map<Integer, String> names, GapPolicy policy) {
    StreamDescriptor old = stream.descriptor();
    var objects = new OriginCopyBucket(bucket, old);
    StreamEndSearch.Result end = new StreamEndSearch(objects, stream).findEnd(policy);
    Continuation continuation =
        Continuation.create(old.streamId(), end.tail(), end.origins().getLast().getNextStart());
    String name = names.getOrDefault(old.streamId(), old.name());
    var snapshots = new StoredSnapshots(objects, old);
    List<Snapshot> restorable = snapshots.selectRestorable(end.origins().getLast().end());
    var restored =
        new StreamDescriptor(newClusterId, old.streamId(), name, old.start(), end.origins());
    return new StreamPlan(
        restored,
        old.name(),
        continuation,
        Math.max(0, end.storedEnd().offset() - continuation.end().offset()),
        restorable,
        InheritedCopy.listCopies(objects, restored, restorable),
        Stream.of(
                end.problems().stream(),
                snapshots.confirmProblems().stream(),
                BundleBucket.findUnreadableBundle(bucket, continuation.end().offset()))
            .flatMap(Function.identity())
            .toList());
  }

  /**
   * Returns a substitute name for each stream that has none, or whose name a newer stream has. The
   * latter was deleted before its tombstone was stored.
   */
  private static Map<Integer, String> assignNames(List<StoredStream> streams) {
    Map<String, Integer> idsByName = new HashMap<>(Map.of("", 0));
    streams.stream()
        .map(StoredStream::descriptor)
        .filter(stream -> !stream.name().isEmpty())
        .forEach(stream -> idsByName.put(stream.name(), stream.streamId()));
    Map<Integer, String> substitutes = new HashMap<>();
    for (StoredStream stream : streams) {
      int streamId = stream.descriptor().streamId();
      if (idsByName.getOrDefault(stream.descriptor().name(), 0) != streamId) {
        String name = "restored-" + streamId;
        while (idsByName.containsKey(name)) {
          name += "_";
        }
        substitutes.put(streamId, name);
      }
    }
    return substitutes;
  }

  private void checkPrefixIsUnused(
      long incarnation, List<StreamPlan> plans, Set<String> tombstoneKeys) {
    Set<String> plannedKeys =
        plans.stream().flatMap(StreamPlan::listKeys).collect(Collectors.toSet());
    String prefix = newClusterId + "/";
    String claimPrefix = new BucketMarkers(newClusterId, incarnation).formatClaimPrefix();
    Stream.concat(bucket.listObjects(prefix, prefix), bucket.listObjects(claimPrefix, claimPrefix))
        .map(Summary::key)
        .filter(key -> !plannedKeys.contains(key) && !tombstoneKeys.contains(key))
        .findFirst()
        .ifPresent(
            key -> {
              throw new IllegalArgumentException(
                  ("cluster_id \"%s\" has been used, by a cluster or by a restore with other ends:"
                          + " the bucket has %s. Choose another cluster_id.")
                      .formatted(newClusterId, key));
            });
  }

  /** The object comes first, because only its key shows a repeated restore where this one ended. */
  private StreamPlan storePlan(StreamPlan plan) {
    ObjectKey key = plan.getObjectKey();
    ByteBuf content = ArchivedObject.encode(key, plan.continuation.entries());
    bucket.writeObject(key.toString(), content);
    content.release();
    plan.copies.forEach(copy -> copy.storeCopy(bucket));
    bucket.writeObject(plan.descriptor.formatKey(), plan.descriptor.encode());
    bucket.writeObject(plan.formatClaimKey(), BucketMarkers.encodeContent(plan.formatClaimKey()));
    for (Snapshot snapshot : plan.snapshots) {
      bucket.writeObject(
          plan.formatManifestKey(snapshot), SnapshotObjects.encodeManifest(snapshot));
    }
    return plan;
  }
}
