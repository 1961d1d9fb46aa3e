package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt to list a directory in a response that also shows a temporary copy of a marker. Any
 * put can reach another server behind the endpoint, so no key that was put identifies the bucket.
 * But a copy succeeds only in a server that has its source.
 */
final class ProvenListing {
  /** Ends the key of a temporary copy at the start of a page. */
  static final String PAGE_CLAIM_SUFFIX = ".claim";

  private final ObjectStore store;
  private final String directory;

  /** Skips most copies that earlier listings could not delete, and no other key. */
  private final String startAfter;

  private final String copyKey;

  /** Creates a listing. {@code nonce} keeps concurrent listings from deleting its copy. */
  ProvenListing(
      ObjectStore store, String directory, String startAfter, long generationNumber, long nonce) {
    this.store = store;
    this.directory = directory;
    this.startAfter =
        startAfter
            + "."
            + HexFormat.of().toHexDigits(generationNumber)
            + HexFormat.of().toHexDigits(nonce);
    this.copyKey = this.startAfter + PAGE_CLAIM_SUFFIX;
  }

  String getCopyKey() {
    return copyKey;
  }

  /** Call it once a marker is copied to {@link #getCopyKey}. */
  void listObjects(Consumer<Page> onPage, Consumer<RuntimeException> onFailure) {
    store.list(
        directory,
        startAfter,
        OffloadConfirmation.MAX_KEY_COUNT,
        page -> {
          deleteCopy();
          handlePage(page, onPage, onFailure);
        },
        failure -> {
          deleteCopy();
          onFailure.accept(failure);
        });
  }

  private void handlePage(Page page, Consumer<Page> onPage, Consumer<RuntimeException> onFailure) {
    List<Summary> objects =
        page.objects().stream()
            .filter(object -> !object.key().endsWith(PAGE_CLAIM_SUFFIX))
            .toList();
    if (page.objects().stream().noneMatch(object -> object.key().equals(copyKey))) {
      onFailure.accept(
          new IllegalStateException(
              "a listing lacks the stored key=%s, so it may be from another server"
                  .formatted(copyKey)));
    } else if (page.isTruncated() && objects.isEmpty()) {
      onFailure.accept(
          new IllegalStateException("a truncated listing has no object after key=" + copyKey));
    } else {
      onPage.accept(new Page(objects, page.isTruncated()));
    }
  }

  /** A copy that remains is harmless, so its deletion needs neither a right nor a retry. */
  private void deleteCopy() {
    store.delete(copyKey, () -> {}, _ -> {});
  }
}
