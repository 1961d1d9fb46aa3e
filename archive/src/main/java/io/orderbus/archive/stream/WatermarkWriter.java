package io.orderbus.archive.stream;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.KeyInterval;
import io.orderbus.archive.LeftoverKeys;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ProvingStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stores an owner's {@link WatermarkMarkers}, and deletes each once a later one is stored. Each
 * position has its own key, so a delayed request cannot lower the last marker. A marker is a copy
 * of a new generation's marker, since a put could reach another server behind the endpoint. A later
 * copy of the bucket has that generation too, so a marker that stays the last one gets a proof.
 */
public final class WatermarkWriter implements Cancellable {
  /** Copies overlap, so that one that hangs delays no later watermark. */
  private static final int MAX_COPY_COUNT = 3;

  /** A proof takes five requests and a generation. An active stream replaces its marker sooner. */
  private static final long PROOF_DELAY_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final WatermarkMarkers markers;
  private final EventLoop loop;
  private final SweepQueue proofQueue;
  private Cancellable proof = Cancellable.NONE;

  private final ProvingStore store;

  /** Serves the deletions. They are optional, so their failure is no problem of the store. */
  private final ObjectStore unmonitoredStore;

  private final LeftoverKeys leftovers;
  private final RetryScheduler retries;
  private final Runnable onStored;
  private final Map<LogPosition, Cancellable> requests = new LinkedHashMap<>();
  private LogPosition requestedPosition = LogPosition.FIRST;
  private @Nullable LogPosition storedPosition;
  private boolean hasSweptEarlierMarkers;

  WatermarkWriter(
      WatermarkMarkers markers,
      EventLoop loop,
      SweepQueue proofQueue,
      ProvingStore store,
      ObjectStore unmonitoredStore,
      LeftoverKeys leftovers,
      RetryScheduler retries,
      Runnable onStored) {
    this.markers = markers;
    this.loop = loop;
    this.proofQueue = proofQueue;
    this.store = store;
    this.unmonitoredStore = unmonitoredStore;
    this.leftovers = leftovers;
    this.retries = retries;
    this.onStored = onStored;
  }

  /**
   * Stores a marker at or after {@code position}, and retries until that succeeds.
   *
   * @param position the end of the adjoining stored objects, which must not decrease. Request it
   *     directly after their generation, which no copy of the bucket has yet.
   */
  public void storeMarker(LogPosition position) {
    requestedPosition = position;
    if (requests.size() < MAX_COPY_COUNT && !hasMarker(position)) {
      requests.computeIfAbsent(position, this::startCopy);
    }
  }

  /** Returns whether this writer has stored a marker at or after {@code position}. */
  public boolean hasMarker(LogPosition position) {
    return storedPosition != null && storedPosition.index() >= position.index();
  }

  @Override
  public void cancel() {
    requests.values().forEach(Cancellable::cancel);
    proof.cancel();
  }

  private Cancellable startCopy(LogPosition position) {
    String key = markers.formatKey(position);
    return retries.retryCommand(
        "upload",
        markers.streamId(),
        (onCopied, onFailure) -> store.copyGenerationMarker(key, onCopied, onFailure),
        () -> handleStored(position));
  }

  private void handleStored(LogPosition position) {
    requests.remove(position);
    LogPosition obsoletePosition = position;
    if (!hasMarker(position)) {
      obsoletePosition = storedPosition;
      storedPosition = position;
      proof.cancel();
      proof = loop.schedule(PROOF_DELAY_NANOS, () -> proveMarker(position));
    }
    if (obsoletePosition != null) {
      deleteMarker(obsoletePosition);
    }
    storeMarker(requestedPosition);
    onStored.run();
  }

  private void proveMarker(LogPosition position) {
    String key = markers.formatKey(position);
    var put =
        new ConfirmedPut(
            store,
            markers.streamId(),
            key,
            () -> BucketMarkers.encodeContent(key),
            ConfirmedPut.Stage.GENERATION);
    proof =
        proofQueue
            .enqueueStep(
                onProven ->
                    retries.retryCommand("upload", markers.streamId(), put::startAttempt, onProven))
            .start(() -> {});
  }

  /** The first call also deletes what earlier owners have left before the stored marker. */
  private void deleteMarker(LogPosition position) {
    String key = markers.formatKey(position);
    unmonitoredStore.delete(key, () -> {}, _ -> leftovers.addKey(key));
    if (!hasSweptEarlierMarkers) {
      hasSweptEarlierMarkers = true;
      String prefix = markers.formatPrefix();
      String storedStart = markers.formatStartAfter(Objects.requireNonNull(storedPosition).index());
      leftovers.addInterval(prefix, new KeyInterval(prefix, storedStart));
    }
  }
}
