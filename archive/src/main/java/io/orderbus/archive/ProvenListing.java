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
        directory.substring(0, directory.length() - 1),
        copyKey,
        onPage,
        page -> {
          if (page.isTruncated()) {
            listWithPageClaim();
          } else {
            // SeaweedFS omits copyKey if the prefix is the name of a directory.
            copyAndList(directory.substring(0, directory.length() - 2), copyKey, onPage);
          }
        });
  }

  /** A copy that remains is harmless, so its deletion needs neither a right nor a retry. */
  private void listWithPageClaim() {
    String copyKey = startAfter + PAGE_CLAIM_SUFFIX;
    copyAndList(
        directory,
        copyKey,
        page -> {
          store.delete(copyKey, () -> {}, _ -> {});
          onPage.accept(page);
        });
  }

  private void copyAndList(String prefix, String copyKey, Consumer<Page> onProven) {
    Consumer<Page> onUnproven =
        _ ->
            onFailure.accept(
                new IllegalStateException(
                    "a listing lacks the stored key=%s, so it may be from another server"
                        .formatted(copyKey)));
    store.copy(
        claimKey, copyKey, () -> listObjects(prefix, copyKey, onProven, onUnproven), onFailure);
  }

  private void listObjects(
      String prefix, String copyKey, Consumer<Page> onProven, Consumer<Page> onUnproven) {
    store.list(
        prefix,
        startAfter,
        OffloadConfirmation.MAX_KEY_COUNT,
        page -> {
          List<Summary> objects =
              page.objects().stream()
                  .filter(
                      object -> object.key().startsWith(directory) && !object.key().equals(copyKey))
                  .toList();
          boolean isTruncated =
              page.isTruncated() && page.objects().getLast().key().startsWith(directory);
          boolean isProven =
              page.objects().stream().anyMatch(object -> object.key().equals(copyKey))
                  && !(isTruncated && objects.isEmpty());
          (isProven ? onProven : onUnproven).accept(new Page(objects, isTruncated));
        },
        onFailure);
  }
}
