package io.orderbus.archive.stream;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.FilteredListing;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.ObjectSweep;
import io.orderbus.archive.ObjectSweep.Selection;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.ProvingStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.SnapshotObjects;
import io.orderbus.archive.stream.ConfirmedPut.Stage;
import io.orderbus.archive.stream.StepSequence.Step;
import io.orderbus.protocol.log.SnapshotPart;
import io.orderbus.protocol.metadata.Snapshot;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * The objects of applications' snapshots. A sweep retries until it succeeds. Each other operation
 * is one attempt, which the client repeats.
 */
public final class SnapshotArchive {
  private final String clusterId;
  private final ProvingStore store;
  private final RetryScheduler retries;
  private final IntFunction<OriginCopies> copies;
  private final SweepQueue sweepQueue;
  private final PartChecksums checksums;

  SnapshotArchive(
      String clusterId,
      ProvingStore store,
      RetryScheduler retries,
      IntFunction<OriginCopies> copies,
      SweepQueue sweepQueue) {
    this.clusterId = clusterId;
    this.store = store;
    this.retries = retries;
    this.copies = copies;
    this.sweepQueue = sweepQueue;
    this.checksums = new PartChecksums(clusterId, store);
  }

  /** Stores {@code content}, which other threads read until a callback runs. */
  public void storePart(
      SnapshotPart part, ByteBuf content, Runnable onStored, Consumer<RuntimeException> onFailure) {
    int checksum = SnapshotPart.readChecksum(content);
    store.put(
        SnapshotObjects.formatPartKey(clusterId, part),
        content::retainedDuplicate,
        () -> {
          checksums.recordChecksum(part, checksum);
          onStored.run();
        },
        onFailure);
  }

  /**
   * Reads and verifies a part under the prefix of {@code storingClusterId}.
   *
   * @param onRead must release its argument
   */
  public void readPart(
      String storingClusterId,
      SnapshotPart part,
      Consumer<ByteBuf> onRead,
      Consumer<RuntimeException> onFailure) {
    store.get(
        new Summary(SnapshotObjects.formatPartKey(storingClusterId, part), SnapshotPart.MAX_BYTES),
        content -> SnapshotObjects.verifyPart(part, content).retain(),
        onRead,
        onFailure);
  }

  /**
   * Passes on the number of consecutive parts of {@code snapshot} that a listing shows with the
   * expected size.
   */
  public void countParts(
      int streamId,
      Snapshot snapshot,
      IntConsumer onCounted,
      Consumer<RuntimeException> onFailure) {
    countPartsFrom(0, streamId, snapshot, onCounted, onFailure);
  }

  /** Passes on the CRC32C of the stored content of {@code snapshot}, maybe within this call. */
  public void computeChecksum(
      int streamId,
      Snapshot snapshot,
      IntConsumer onComputed,
      Consumer<RuntimeException> onFailure) {
    checksums.computeChecksum(streamId, snapshot, onComputed, onFailure);
  }

  /**
   * Passes on whether a listing shows {@code part}. Under this cluster's prefix, that response also
   * proves its bucket.
   */
  public void findPart(
      String storingClusterId,
      SnapshotPart part,
      Consumer<Boolean> onListed,
      Consumer<RuntimeException> onFailure) {
    String key = SnapshotObjects.formatPartKey(storingClusterId, part);
    String directory = SnapshotObjects.formatPrefix(storingClusterId, part.streamId());
    String startAfter =
        part.partIndex() <= 0
            ? SnapshotObjects.formatPartPrefix(storingClusterId, part.streamId(), part.snapshotId())
            : SnapshotObjects.formatPartKey(
                storingClusterId,
                new SnapshotPart(part.streamId(), part.snapshotId(), part.partIndex() - 1));
    Consumer<ObjectStore.Page> onPage =
        page -> onListed.accept(page.objects().stream().map(Summary::key).anyMatch(key::equals));
    if (storingClusterId.equals(clusterId)) {
      store.listProven(directory, startAfter, onPage, onFailure);
    } else {
      FilteredListing.listObjects(
          store, directory, startAfter, /* maxKeyCount= */ 1, onPage, onFailure);
    }
  }

  /** Stores a manifest, and confirms that it is in the cluster's bucket. */
  public void storeManifest(
      int streamId, Snapshot snapshot, Runnable onStored, Consumer<RuntimeException> onFailure) {
    String key = SnapshotObjects.formatManifestKey(clusterId, streamId, snapshot.getId());
    Consumer<ObjectStore.Page> checkPage =
        page -> {
          if (page.objects().stream().anyMatch(object -> object.key().equals(key))) {
            onStored.run();
          } else {
            onFailure.accept(new ObjectStore.NoSuchObjectException(key));
          }
        };
    store.put(
        key,
        () -> SnapshotObjects.encodePendingManifest(snapshot),
        () ->
            store.listConfirmed(
                streamId,
                SnapshotObjects.formatPrefix(clusterId, streamId),
                SnapshotObjects.formatManifestKey(clusterId, streamId, snapshot.getId() - 1),
                checkPage,
                onFailure),
        onFailure);
  }

  /** Stores a marker, and confirms that it is in the cluster's bucket. */
  public void storeMarker(
      SnapshotObjects.Marker marker,
      int streamId,
      Snapshot snapshot,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    String key = marker.formatKey(clusterId, streamId, snapshot.getId());
    new ConfirmedPut(
            store, streamId, key, () -> SnapshotObjects.encodeManifest(snapshot), Stage.PUT)
        .startAttempt(onStored, onFailure);
  }

  /**
   * Deletes the manifests, and then the parts, of the snapshot ids that satisfy {@code isObsolete}.
   */
  public Cancellable sweepSnapshots(int streamId, Predicate<Long> isObsolete, Runnable onFinished) {
    List<Step> steps = new ArrayList<>();
    steps.add(
        createSweep(
            streamId, SnapshotObjects.formatManifestPrefix(clusterId, streamId), isObsolete));
    steps.add(createSweep(streamId, SnapshotObjects.formatPrefix(clusterId, streamId), isObsolete));
    if (copies.apply(streamId).isRestored()) {
      Selection obsoleteCopies =
          OriginCopies.selectCopies(
              clusterId,
              streamId,
              key -> SnapshotObjects.parseSnapshotId(key).filter(isObsolete).isPresent());
      steps.add(onSwept -> new ObjectSweep(store, retries, streamId, obsoleteCopies, onSwept));
    }
    return sweepQueue.enqueueStep(onSwept -> new StepSequence(steps, onSwept)).start(onFinished);
  }

  /** Returns the step that deletes all snapshots of a stream that the bucket shows as deleted. */
  Step createDeletedStreamSweep(int streamId) {
    var selection =
        Selection.ofDirectory(
            SnapshotObjects.formatPrefix(clusterId, streamId),
            key -> SnapshotObjects.parseSnapshotId(key).isPresent());
    return onSwept -> new ObjectSweep(store, retries, streamId, selection, onSwept);
  }

  private Step createSweep(int streamId, String prefix, Predicate<Long> isObsolete) {
    var selection =
        new Selection(
            prefix,
            prefix,
            prefix + "~",
            key -> SnapshotObjects.parseSnapshotId(key).filter(isObsolete).isPresent());
    return onSwept -> new ObjectSweep(store, retries, streamId, selection, onSwept);
  }

  private void countPartsFrom(
      int firstIndex,
      int streamId,
      Snapshot snapshot,
      IntConsumer onCounted,
      Consumer<RuntimeException> onFailure) {
    String prefix = SnapshotObjects.formatPartPrefix(clusterId, streamId, snapshot.getId());
    String startAfter =
        firstIndex == 0
            ? prefix
            : SnapshotObjects.describePart(streamId, snapshot, firstIndex - 1).key();
    store.listConfirmed(
        streamId,
        SnapshotObjects.formatPrefix(clusterId, streamId),
        startAfter,
        page -> {
          int partCount = firstIndex;
          for (Summary object : page.objects()) {
            Summary expected = SnapshotObjects.describePart(streamId, snapshot, partCount);
            if (!object.key().equals(expected.key())
                || object.sizeBytes() != expected.sizeBytes()
                || object.isArchived()) {
              onCounted.accept(partCount);
              return;
            }
            partCount++;
          }
          // Delete markers can end a page that is not truncated.
          if (partCount > firstIndex && partCount < snapshot.getPartCount()) {
            countPartsFrom(partCount, streamId, snapshot, onCounted, onFailure);
          } else {
            onCounted.accept(partCount);
          }
        },
        onFailure);
  }
}
