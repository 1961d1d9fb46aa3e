package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lists the objects at the end of a stream. Retries each request until it succeeds. */
final class KeyListing implements Cancellable {
  private static final int PAGE_KEY_COUNT = 512;

  private final ObjectStore store;
  private final RetryScheduler retries;
  private final int streamId;
  private final String prefix;
  private final Consumer<List<ObjectKey>> onListed;
  private final List<ObjectKey> keys = new ArrayList<>();
  private Cancellable request = Cancellable.NONE;

  KeyListing(
      String clusterId,
      ObjectStore store,
      RetryScheduler retries,
      int streamId,
      LogPosition position,
      Consumer<List<ObjectKey>> onListed) {
    this.store = store;
    this.retries = retries;
    this.streamId = streamId;
    this.prefix = ObjectKey.formatPrefix(clusterId, streamId);
    this.onListed = onListed;
    listPage(ObjectKey.formatStartAfter(prefix, position), PAGE_KEY_COUNT);
  }

  @Override
  public void cancel() {
    request.cancel();
  }

  private void listPage(String startAfter, int maxKeyCount) {
    request =
        retries.<ObjectStore.Page>retryRequest(
            "listing",
            streamId,
            (onPage, onFailure) -> store.list(prefix, startAfter, maxKeyCount, onPage, onFailure),
            page -> handlePage(page, startAfter, maxKeyCount));
  }

  private void handlePage(ObjectStore.Page page, String startAfter, int maxKeyCount) {
    page.objects().forEach(object -> ObjectKey.parse(object.key()).ifPresent(keys::add));
    // A page with delete markers can falsely be complete. See
    // journal/bugs/falsely-complete-listing.md.
    if (!page.objects().isEmpty()) {
      listPage(page.objects().getLast().key(), PAGE_KEY_COUNT);
    } else if (maxKeyCount != ObjectStore.ALL_KEYS) {
      listPage(startAfter, ObjectStore.ALL_KEYS);
    } else {
      onListed.accept(keys);
    }
  }
}
