package io.orderbus.archive.read;

import io.orderbus.archive.KeyRange;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Lists the objects at the end of a {@link KeyRange}. Retries each request until it succeeds. */
public final class KeyListing implements Cancellable {
  private static final int PAGE_KEY_COUNT = 512;

  private final KeyRange range;
  private final ObjectStore store;
  private final RetryScheduler retries;
  private final int streamId;
  private final String prefix;
  private final Consumer<List<ObjectKey>> onListed;
  private final List<ObjectKey> keys = new ArrayList<>();
  private Cancellable request = Cancellable.NONE;

  public KeyListing(
      KeyRange range,
      ObjectStore store,
      RetryScheduler retries,
      int streamId,
      LogPosition position,
      Consumer<List<ObjectKey>> onListed) {
    this.range = range;
    this.store = store;
    this.retries = retries;
    this.streamId = streamId;
    this.prefix = ObjectKey.formatPrefix(range.clusterId(), streamId);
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
    List<ObjectKey> pageKeys =
        page.objects().stream().flatMap(object -> ObjectKey.parse(object.key()).stream()).toList();
    pageKeys.stream().filter(range::contains).forEach(keys::add);
    if (pageKeys.stream().anyMatch(key -> key.end().offset() > range.end().offset())) {
      onListed.accept(keys);
    } else if (!page.objects().isEmpty()) {
      // A page with delete markers can falsely be complete.
      listPage(page.objects().getLast().key(), PAGE_KEY_COUNT);
    } else if (maxKeyCount != ObjectStore.ALL_KEYS) {
      listPage(startAfter, ObjectStore.ALL_KEYS);
    } else {
      onListed.accept(keys);
    }
  }
}
