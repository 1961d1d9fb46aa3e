package io.orderbus.broker.offline;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.SnapshotObjects.Marker;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.metadata.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The snapshots of one stream, as their manifests describe them. For one thread. */
final class StoredSnapshots {
  private final Bucket bucket;
  private final StreamDescriptor stream;
  private final Map<String, Problem> problemsByManifestKey = new TreeMap<>();

  StoredSnapshots(Bucket bucket, StreamDescriptor stream) {
    this.bucket = bucket;
    this.stream = stream;
  }

  /**
   * Returns each producer's newest complete snapshot from which the stream can be replayed up to
   * {@code end}.
   */
  List<Snapshot> selectRestorable(LogPosition end) {
    Map<String, Snapshot> selected = new TreeMap<>();
    for (Snapshot snapshot : readManifests()) {
      // Retention passes only a snapshot that is obsolete.
      if (!selected.containsKey(snapshot.getProducerName())
          && snapshot.upload().offset() >= stream.start().offset()) {
        Optional<Problem> problem =
            snapshot.upload().isCoveredBy(end)
                ? findMissingPart(snapshot)
                : Optional.of(
                    createProblem(
                        Problem.Kind.GAP, snapshot, null, "it is beyond the stream's end"));
        problem.ifPresentOrElse(
            found -> addProblem(snapshot, found),
            () -> selected.put(snapshot.getProducerName(), snapshot));
      }
    }
    return List.copyOf(selected.values());
  }

  /** Downloads and checks each producer's newest snapshot, and returns these snapshots. */
  List<Snapshot> verifyNewest(int parallelism, Semaphore downloadPermits) {
    Map<String, Snapshot> newest = new TreeMap<>();
    readManifests().forEach(snapshot -> newest.putIfAbsent(snapshot.getProducerName(), snapshot));
    for (Snapshot snapshot : newest.values()) {
      List<Problem> problems =
          IntStream.range(0, snapshot.getPartCount())
              .boxed()
              .gather(
                  Gatherers.mapConcurrent(
                      parallelism, index -> verifyPart(snapshot, index, downloadPermits)))
              .flatMap(Optional::stream)
              .toList();
      if (!problems.isEmpty()) {
        addProblem(snapshot, problems.getFirst());
      }
    }
    return List.copyOf(newest.values());
  }

  /**
   * Returns the first problem of each checked snapshot, unless a running cluster has deleted it
   * meanwhile.
   */
  List<Problem> confirmProblems() {
    return problemsByManifestKey.isEmpty()
        ? List.of()
        : Stream.concat(listMarkerKeys(Marker.DELETION), listManifests().map(Summary::key))
            .flatMap(key -> Stream.ofNullable(problemsByManifestKey.get(key)))
            .toList();
  }

  private Stream<Summary> listManifests() {
    String prefix = SnapshotObjects.formatManifestPrefix(stream.clusterId(), stream.streamId());
    return bucket
        .listObjects(prefix, prefix)
        .filter(object -> !BucketMarkers.isMarker(object.key()));
  }

  /** Returns the snapshots that were committed and not deleted, newest first. */
  private List<Snapshot> readManifests() {
    Set<String> commitKeys = listMarkerKeys(Marker.COMMIT).collect(Collectors.toSet());
    Map<String, Long> deletedIdsByProducer =
        listMarkerKeys(Marker.DELETION)
            .flatMap(key -> readDeletionMarker(key, commitKeys).stream())
            .collect(Collectors.toMap(Snapshot::getProducerName, Snapshot::getId, Math::max));
    return listManifests()
        .flatMap(manifest -> readManifest(manifest.key(), commitKeys).stream())
        .filter(snapshot -> !snapshot.isDiscardedBy(stream.origins()))
        .filter(
            snapshot ->
                snapshot.getId()
                    > deletedIdsByProducer.getOrDefault(snapshot.getProducerName(), 0L))
        .toList()
        .reversed();
  }

  /**
   * The key of a damaged marker still names the snapshot, whose other objects name its producer.
   */
  private Optional<Snapshot> readDeletionMarker(String key, Set<String> commitKeys) {
    return readManifest(key, commitKeys)
        .or(
            () ->
                SnapshotObjects.parseSnapshotId(key).stream()
                    .flatMap(
                        id ->
                            Stream.of(
                                Marker.COMMIT.formatKey(stream.clusterId(), stream.streamId(), id),
                                SnapshotObjects.formatManifestKey(
                                    stream.clusterId(), stream.streamId(), id)))
                    .flatMap(otherKey -> readManifest(otherKey, commitKeys).stream())
                    .findFirst());
  }

  private Stream<String> listMarkerKeys(Marker marker) {
    String prefix = marker.formatKeyPrefix(stream.clusterId(), stream.streamId());
    return bucket
        .listObjects(prefix, prefix)
        .map(Summary::key)
        .filter(key -> !BucketMarkers.isMarker(key));
  }

  /** Returns the snapshot of a manifest or marker, unless it is damaged or was never committed. */
  private Optional<Snapshot> readManifest(String key, Set<String> commitKeys) {
    try {
      return bucket.readObject(
          new Summary(key, SnapshotObjects.MAX_MANIFEST_BYTES),
          content -> {
            Snapshot snapshot = SnapshotObjects.decodeManifest(content);
            String commitKey =
                Marker.COMMIT.formatKey(stream.clusterId(), stream.streamId(), snapshot.getId());
            return SnapshotObjects.needsCommitMarker(content) && !commitKeys.contains(commitKey)
                ? Optional.<Snapshot>empty()
                : Optional.of(snapshot);
          });
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (MalformedDataException | ArchiveTierException | NoSuchObjectException e) {
      problemsByManifestKey.put(
          key, new Problem(getKind(e), 0, 0, key, String.valueOf(e.getMessage())));
      return Optional.empty();
    }
  }

  private Optional<Problem> findMissingPart(Snapshot snapshot) {
    String prefix =
        SnapshotObjects.formatPartPrefix(snapshot.clusterId(), stream.streamId(), snapshot.getId());
    Set<String> keys =
        bucket.listObjects(prefix, prefix).map(Summary::key).collect(Collectors.toSet());
    return IntStream.range(0, snapshot.getPartCount())
        .mapToObj(index -> SnapshotObjects.describePart(stream.streamId(), snapshot, index).key())
        .filter(key -> !keys.contains(key))
        .findFirst()
        .map(key -> createProblem(Problem.Kind.GAP, snapshot, key, "the part does not exist"));
  }

  private Optional<Problem> verifyPart(
      Snapshot snapshot, int partIndex, Semaphore downloadPermits) {
    var part = new SnapshotPart(stream.streamId(), snapshot.getId(), partIndex);
    Summary object = SnapshotObjects.describePart(stream.streamId(), snapshot, partIndex);
    downloadPermits.acquireUninterruptibly();
    try {
      bucket.readObject(
          object, content -> SnapshotObjects.verifyPart(part, content).readableBytes());
      return Optional.empty();
    } catch (MalformedDataException | ArchiveTierException | NoSuchObjectException e) {
      return Optional.of(
          createProblem(getKind(e), snapshot, object.key(), String.valueOf(e.getMessage())));
    } finally {
      downloadPermits.release();
    }
  }

  private void addProblem(Snapshot snapshot, Problem problem) {
    problemsByManifestKey.put(
        SnapshotObjects.formatManifestKey(stream.clusterId(), stream.streamId(), snapshot.getId()),
        problem);
  }

  private static Problem.Kind getKind(RuntimeException failure) {
    return switch (failure) {
      case NoSuchObjectException _ -> Problem.Kind.GAP;
      case ArchiveTierException _ -> Problem.Kind.ARCHIVED;
      default -> Problem.Kind.CORRUPT;
    };
  }

  private static Problem createProblem(
      Problem.Kind kind, Snapshot snapshot, @Nullable String key, String cause) {
    long offset = snapshot.upload().offset();
    return new Problem(
        kind,
        offset,
        offset,
        key,
        "the snapshot of producer %s at offset %d is unusable: %s"
            .formatted(snapshot.getProducerName(), offset, cause));
  }
}
