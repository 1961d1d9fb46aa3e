package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One attempt to list a directory in a response that also shows a temporary copy of a marker. Any
 * put can reach another server behind the endpoint, so no key that was put identifies the bucket.
 * But a copy succeeds only in a server that has its source.
 */
final class ProvenListing {
  /** Ends the key of a temporary copy at the start of a page. */
  static final String PAGE_CLAIM_SUFFIX = ".claim";

  private static final Pattern COPY_KEY_SYNTAX =
      Pattern.compile("(.*)\\.[0-9a-f]{32}" + Pattern.quote(PAGE_CLAIM_SUFFIX));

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

  /** Returns the {@code startAfter} of the listing whose copy is {@code key}, if it is one. */
  static Optional<String> parseStartAfter(String key) {
    Matcher fields = COPY_KEY_SYNTAX.matcher(key);
    return fields.matches() ? Optional.of(fields.group(1)) : Optional.empty();
  }

  static List<Summary> removeCopies(Page page) {
    return page.objects().stream()
        .filter(object -> !object.key().endsWith(PAGE_CLAIM_SUFFIX))
        .toList();
  }

  String getCopyKey() {
    return copyKey;
  }

  /** Call it once a marker is copied to {@link #getCopyKey}. */
  void listObjects(Consumer<Page> onPage, Consumer<RuntimeException> onFailure) {
    listObjects(onPage, _ -> onFailure.accept(createEmptyPageFailure()), onFailure);
  }

  /**
   * The same, but if copies at a later position fill the page, {@code onOnlyCopies} gets the {@code
   * startAfter} of the listing that skips them.
   */
  void listObjects(
      Consumer<Page> onPage, Consumer<String> onOnlyCopies, Consumer<RuntimeException> onFailure) {
    store.list(
        directory,
        startAfter,
        OffloadConfirmation.MAX_KEY_COUNT,
        page -> {
          deleteCopy();
          handlePage(page, onPage, onOnlyCopies, onFailure);
        },
        failure -> {
          deleteCopy();
          onFailure.accept(failure);
        });
  }

  private void handlePage(
      Page page,
      Consumer<Page> onPage,
      Consumer<String> onOnlyCopies,
      Consumer<RuntimeException> onFailure) {
    List<Summary> objects = removeCopies(page);
    if (page.objects().stream().noneMatch(object -> object.key().equals(copyKey))) {
      onFailure.accept(
          new IllegalStateException(
              "a listing lacks the stored key=%s, so it may be from another server"
                  .formatted(copyKey)));
    } else if (page.isTruncated() && objects.isEmpty()) {
      Optional<String> next = parseStartAfter(page.objects().getLast().key());
      if (next.isPresent() && !next.equals(parseStartAfter(copyKey))) {
        onOnlyCopies.accept(next.get());
      } else {
        onFailure.accept(createEmptyPageFailure());
      }
    } else {
      onPage.accept(new Page(objects, page.isTruncated()));
    }
  }

  private RuntimeException createEmptyPageFailure() {
    return new IllegalStateException("a truncated listing has no object after key=" + copyKey);
  }

  /** {@link FilteredListing} skips a copy that remains, so no failed deletion is retried. */
  private void deleteCopy() {
    store.delete(copyKey, () -> {}, _ -> {});
  }
}
