package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import java.util.function.Consumer;

/**
 * Lists without the marker copies of {@link ProvenListing}. A bucket that refuses deletions keeps
 * any number of them, so they must neither count as objects nor against the limit of a search.
 */
public final class FilteredListing {
  private FilteredListing() {}

  /** Like {@link ObjectStore#list}. Continues while a truncated page has only marker copies. */
  public static void listObjects(
      ObjectStore store,
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    store.list(
        prefix,
        startAfter,
        maxKeyCount,
        page -> {
          var objects = ProvenListing.removeCopies(page);
          if (objects.isEmpty() && page.isTruncated()) {
            // '~' sorts after each hexadecimal digit, so this skips all copies at one position.
            String lastKey = page.objects().getLast().key();
            String nextStartAfter =
                ProvenListing.parseStartAfter(lastKey).map(text -> text + ".~").orElse(lastKey);
            listObjects(store, prefix, nextStartAfter, maxKeyCount, onPage, onFailure);
          } else {
            onPage.accept(new Page(objects, page.isTruncated()));
          }
        },
        onFailure);
  }
}
