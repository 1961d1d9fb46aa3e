package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores an owner's {@link WatermarkMarkers}, and deletes each once a later one is stored. Each
 * position has its own key, so a delayed request cannot lower the last marker. A marker is a copy
 * of a new generation's marker, since a put could reach another server behind the endpoint.
 */
public final class WatermarkWriter implements Cancellable {
  /** Copies overlap, so that one that hangs delays no later watermark. */
  private static final int MAX_COPY_COUNT = 3;

  /** Beyond this many deletions in flight, a marker remains until its stream is deleted. */
  private static final int MAX_DELETION_COUNT = 16;

  private final WatermarkMarkers markers;

  private final ProvingStore store;

  /** Serves the deletions. They are optional, so their failure is no problem of the store. */
  private final ObjectStore unmonitoredStore;

  private final RetryScheduler retries;
  private final Runnable onStored;
  private final Map<LogPosition, Cancellable> requests = new LinkedHashMap<>();
  private LogPosition requestedPosition = LogPosition.FIRST;
  private @Nullable LogPosition storedPosition;
  private int deletionCount;

  WatermarkWriter(
      WatermarkMarkers markers,
      ProvingStore store,
      ObjectStore unmonitoredStore,
      RetryScheduler retries,
      Runnable onStored) {
    this.markers = markers;
    this.store = store;
    this.unmonitoredStore = unmonitoredStore;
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
    }
    if (obsoletePosition != null && deletionCount < MAX_DELETION_COUNT) {
      deletionCount++;
      unmonitoredStore.delete(
          markers.formatKey(obsoletePosition), () -> deletionCount--, _ -> deletionCount--);
    }
    storeMarker(requestedPosition);
    onStored.run();
  }
}
