package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds how much of an uploaded range the cluster's bucket has. Its {@link ProvenListing} excludes
 * every server but a copy of that bucket. Against a stale copy, it runs beside a {@link
 * BucketCheck}, and counts if it also shows the object before the range. Otherwise it is repeated
 * after the check.
 */
final class OffloadConfirmation {
  static final int MAX_KEY_COUNT = 1000;

  private final ObjectStore store;
  private final ObjectKey range;

  /** Whether the cluster has not offloaded yet, so that no copy of its bucket is stale. */
  private final boolean isFirstOffload;

  private final Consumer<LogPosition> onConfirmed;

  /** Gets the confirmed end instead, if the range continues after the listing's one page. */
  private final Consumer<LogPosition> onPageEnd;

  private final Consumer<RuntimeException> onFailure;
  private @Nullable List<ObjectKey> keys;

  /** The last key of the page, if more keys follow. */
  private @Nullable String truncationKey;

  private boolean isAccepted;
  private boolean isListedAfterCheck;
  private boolean hasFailed;

  OffloadConfirmation(
      ObjectStore store,
      ObjectKey range,
      boolean isFirstOffload,
      Consumer<LogPosition> onConfirmed,
      Consumer<LogPosition> onPageEnd,
      Consumer<RuntimeException> onFailure) {
    this.store = store;
    this.range = range;
    this.isFirstOffload = isFirstOffload;
    this.onConfirmed = onConfirmed;
    this.onPageEnd = onPageEnd;
    this.onFailure = onFailure;
  }

  void listObjects() {
    listObjectsAfter(ObjectKey.formatEndPrefix(range.clusterId(), range.streamId(), range.start()));
  }

  private void listObjectsAfter(String startAfter) {
    isListedAfterCheck = isAccepted;
    store.listProven(
        ObjectKey.formatPrefix(range.clusterId(), range.streamId()),
        startAfter,
        page -> {
          keys =
              page.objects().stream()
                  .flatMap(object -> ObjectKey.parse(object.key()).stream())
                  .toList();
          truncationKey = page.isTruncated() ? page.objects().getLast().key() : null;
          completeIfReady();
        },
        this::handleFailure);
  }

  void handleAccepted() {
    isAccepted = true;
    completeIfReady();
  }

  void handleFailure(RuntimeException failure) {
    if (!hasFailed) {
      hasFailed = true;
      onFailure.accept(failure);
    }
  }

  private void completeIfReady() {
    if (!isAccepted || keys == null) {
      return;
    }
    if (!isFirstOffload
        && !isListedAfterCheck
        && keys.stream().noneMatch(key -> key.end().equals(range.start()))) {
      listObjects();
      return;
    }
    LogPosition end = range.start();
    for (ObjectKey key : keys) {
      // Keys sort by offset, so the objects of lost records can follow with lower indexes.
      if (key.start().index() <= end.index()
          && end.index() < key.end().index()
          && key.end().index() <= range.end().index()) {
        end = key.end();
      }
    }
    String prefix = ObjectKey.formatPrefix(range.clusterId(), range.streamId());
    if (truncationKey != null
        && end.equals(range.start())
        && truncationKey.compareTo(ObjectKey.formatStartAfter(prefix, range.end())) < 0) {
      // A short page has ended before the range's first object.
      listObjectsAfter(truncationKey);
      return;
    }
    boolean hasNextPage =
        truncationKey != null && !end.equals(range.start()) && !end.equals(range.end());
    (hasNextPage ? onPageEnd : onConfirmed).accept(end);
  }
}
