package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Lists a prefix once, and deletes the selected objects. Retries each request until it succeeds.
 */
final class ObjectSweep implements Cancellable {
  /**
   * The objects to delete: those that have {@code prefix}, sort between {@code startAfter} and
   * {@code endKey} and satisfy {@code filter}, and what a {@link ProvenListing} left among them.
   */
  record Selection(String prefix, String startAfter, String endKey, Predicate<String> filter) {
    /** Selects the keys in {@code directory} that satisfy {@code filter}, and its claim. */
    static Selection ofDirectory(String directory, Predicate<String> filter) {
      String claimKey = BucketMarkers.formatDirectoryClaimKey(directory);
      return new Selection(
          directory.substring(0, directory.length() - 1),
          directory,
          claimKey + "~",
          filter.or(key -> key.equals(claimKey)));
    }
  }

  private static final int PAGE_KEY_COUNT = 256;
  private static final int MAX_DELETION_COUNT = 16;

  private final ObjectStore store;
  private final RetryScheduler retries;
  private final int streamId;
  private final Selection selection;
  private final Runnable onFinished;
  private final Queue<String> queuedKeys = new ArrayDeque<>();
  private final Map<String, Cancellable> deletions = new LinkedHashMap<>();
  private Cancellable listing = Cancellable.NONE;
  private String lastListedKey;
  private boolean hasMorePages = true;

  ObjectSweep(
      ObjectStore store,
      RetryScheduler retries,
      int streamId,
      Selection selection,
      Runnable onFinished) {
    this.store = store;
    this.retries = retries;
    this.streamId = streamId;
    this.selection = selection;
    this.onFinished = onFinished;
    this.lastListedKey = selection.startAfter();
    continueSweep();
  }

  @Override
  public void cancel() {
    listing.cancel();
    deletions.values().forEach(Cancellable::cancel);
  }

  private void continueSweep() {
    while (!queuedKeys.isEmpty() && deletions.size() < MAX_DELETION_COUNT) {
      deleteObject(queuedKeys.remove());
    }
    if (!deletions.isEmpty()) {
      return;
    }
    if (!hasMorePages) {
      onFinished.run();
      return;
    }
    listing =
        retries.<Page>retryRequest(
            "listing",
            streamId,
            (onPage, onFailure) ->
                store.list(selection.prefix(), lastListedKey, PAGE_KEY_COUNT, onPage, onFailure),
            this::handlePage);
  }

  private void handlePage(Page page) {
    hasMorePages = page.isTruncated();
    for (Summary object : page.objects()) {
      lastListedKey = object.key();
      if (object.key().compareTo(selection.endKey()) >= 0) {
        hasMorePages = false;
      } else if (selection.filter().test(object.key())
          || object.key().endsWith(ProvenListing.PAGE_CLAIM_SUFFIX)) {
        queuedKeys.add(object.key());
      }
    }
    continueSweep();
  }

  private void deleteObject(String key) {
    deletions.put(
        key,
        retries.retryCommand(
            "deletion",
            streamId,
            (onDeleted, onFailure) -> store.delete(key, onDeleted, onFailure),
            () -> {
              deletions.remove(key);
              continueSweep();
            }));
  }
}
