package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt to list a directory in a response that also shows a copy of the cluster's claim. Any
 * put can reach another server behind the endpoint, so no key that was put identifies the bucket.
 * But a copy succeeds only in the server that has its source.
 */
final class ProvenListing {
  /** Ends the key of a temporary copy at the start of a page. */
  static final String PAGE_CLAIM_SUFFIX = ".claim";

  private final ObjectStore store;
  private final String claimKey;
  private final String directory;
  private final String startAfter;
  private final Consumer<Page> onPage;
  private final Consumer<RuntimeException> onFailure;

  ProvenListing(
      ObjectStore store,
      String claimKey,
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    this.store = store;
    this.claimKey = claimKey;
    this.directory = directory;
    this.startAfter = startAfter;
    this.onPage = onPage;
    this.onFailure = onFailure;
  }

  void start() {
    String copyKey = BucketMarkers.formatDirectoryClaimKey(directory);
    listObjects(
        copyKey,
        onPage,
        page -> {
          if (page.isTruncated()) {
            listWithPageClaim();
          } else {
            copyAndList(copyKey, onPage);
          }
        });
  }

  /** A copy that remains is harmless, so its deletion needs neither a right nor a retry. */
  private void listWithPageClaim() {
    String copyKey = startAfter + PAGE_CLAIM_SUFFIX;
    copyAndList(
        copyKey,
        page -> {
          store.delete(copyKey, () -> {}, _ -> {});
          onPage.accept(page);
        });
  }

  private void copyAndList(String copyKey, Consumer<Page> onProven) {
    Consumer<Page> onUnproven =
        _ ->
            onFailure.accept(
                new IllegalStateException(
                    "a listing lacks the stored key=%s, so it may be from another server"
                        .formatted(copyKey)));
    store.copy(claimKey, copyKey, () -> listObjects(copyKey, onProven, onUnproven), onFailure);
  }

  private void listObjects(String copyKey, Consumer<Page> onProven, Consumer<Page> onUnproven) {
    store.list(
        directory.substring(0, directory.length() - 1),
        startAfter,
        OffloadConfirmation.MAX_KEY_COUNT,
        page -> {
          List<Summary> others =
              page.objects().stream().filter(object -> !object.key().equals(copyKey)).toList();
          (others.size() < page.objects().size() ? onProven : onUnproven)
              .accept(new Page(others, page.isTruncated() && !others.isEmpty()));
        },
        onFailure);
  }
}
