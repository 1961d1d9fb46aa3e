package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.transport.Cancellable;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Lists a prefix once, and deletes the selected objects. Retries each request until it succeeds.
 */
public final class ObjectSweep implements Cancellable {
  /**
   * The objects to delete: those that have {@code prefix}, sort between {@code startAfter} and
   * {@code endKey} and satisfy {@code filter}, and what a {@link ProvenListing} left among them.
   *
   * @param next the selection to sweep afterwards
   */
  public record Selection(
      String prefix,
      String startAfter,
      String endKey,
      Predicate<String> filter,
      Optional<Selection> next) {
    public Selection(String prefix, String startAfter, String endKey, Predicate<String> filter) {
      this(prefix, startAfter, endKey, filter, Optional.empty());
    }

    /**
     * Selects the keys in {@code directory} that satisfy {@code filter}, and its claim. One listing
     * of both could skip from a page of delete markers to the claim.
     */
    public static Selection ofDirectory(String directory, Predicate<String> filter) {
      String claimKey = BucketMarkers.formatDirectoryClaimKey(directory);
      String claimPrefix = claimKey.substring(0, claimKey.length() - 1);
      var claim = new Selection(claimPrefix, claimPrefix, claimKey + "~", claimKey::equals);
      return new Selection(directory, directory, directory + "~", filter, Optional.of(claim));
    }
  }

  private static final int MAX_DELETION_COUNT = 16;

  private final ObjectStore store;
  private final RetryScheduler retries;
  private final int streamId;
  private Selection selection;
  private final Runnable onFinished;
  private final Queue<String> queuedKeys = new ArrayDeque<>();
  private final Map<String, Cancellable> deletions = new LinkedHashMap<>();
  private Cancellable listing = Cancellable.NONE;
  private String lastListedKey;
  private boolean hasMorePages = true;

  public ObjectSweep(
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
      if (selection.next().isEmpty()) {
        onFinished.run();
        return;
      }
      selection = selection.next().get();
      lastListedKey = selection.startAfter();
    }
    listing =
        retries.<Page>retryRequest(
            "listing",
            streamId,
            (onPage, onFailure) ->
                store.list(
                    selection.prefix(), lastListedKey, ObjectStore.ALL_KEYS, onPage, onFailure),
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
