package io.orderbus.archive.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.archive.read.ObjectCatalog.Listed;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One read: finds an object that covers the position, and requests it from the cache. If that
 * object is invalid, an overlapping one may serve. If none does, the read starts again after a
 * delay, since an operator may restore the object.
 */
public final class ArchiveRead implements Cancellable, ObjectCache.Request {

  /**
   * Only objects inside the covering one sort before it, so it is missing if these pages lack it.
   */
  private static final int MAX_PAGE_COUNT = 32;

  private final ObjectCatalog catalog;
  private final ObjectCache cache;
  private final RetryScheduler retries;
  private final int streamId;
  private final LogPosition position;
  private final int maxBytes;
  private final Consumer<ByteBuf> onEntries;
  private final Consumer<Runnable> onNoObject;
  private final Set<ObjectKey> invalidKeys = new HashSet<>();
  private Cancellable pendingStep = Cancellable.NONE;
  private int retryCount;
  private boolean isCancelled;

  public ArchiveRead(
      ObjectCatalog catalog,
      ObjectCache cache,
      RetryScheduler retries,
      int streamId,
      LogPosition position,
      int maxBytes,
      Consumer<ByteBuf> onEntries,
      Consumer<Runnable> onNoObject) {
    this.catalog = catalog;
    this.cache = cache;
    this.retries = retries;
    this.streamId = streamId;
    this.position = position;
    this.maxBytes = maxBytes;
    this.onEntries = onEntries;
    this.onNoObject = onNoObject;
  }

  public void startAttempt() {
    if (!isCancelled && !tryRequestObject()) {
      searchPage(catalog.formatStartAfter(streamId, position), 1, 0);
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    pendingStep.cancel();
  }

  @Override
  public LogPosition getPosition() {
    return position;
  }

  @Override
  public int getMaxBytes() {
    return maxBytes;
  }

  @Override
  public void handleEntries(ByteBuf entries) {
    onEntries.accept(entries);
  }

  @Override
  public void handleInvalidObject(ObjectKey key) {
    invalidKeys.add(key);
    startAttempt();
  }

  @Override
  public void handleFailure(RuntimeException failure) {
    if (!isCancelled) {
      retries.logFailure("read", streamId, failure);
      scheduleRetry();
    }
  }

  private boolean tryRequestObject() {
    Optional<Listed> object = catalog.findObject(streamId, position, invalidKeys);
    if (object.isPresent()) {
      pendingStep = cache.read(object.get(), this);
    }
    return object.isPresent();
  }

  private void searchPage(String startAfter, int pageNumber, int earlierKeyCount) {
    catalog.loadPage(
        streamId,
        startAfter,
        page -> handlePage(page, pageNumber, earlierKeyCount + page.objects().size()),
        this::handleFailure);
  }

  private void handlePage(ObjectStore.Page page, int pageNumber, int keyCount) {
    if (isCancelled || tryRequestObject()) {
      return;
    }
    if (page.isTruncated()
        && catalog
            .findRange(streamId, position)
            .isOfEarlierGeneration(page.objects().getLast().key())) {
      searchPage(page.objects().getLast().key(), pageNumber, keyCount);
      return;
    }
    if (page.isTruncated()
        && (pageNumber < MAX_PAGE_COUNT || keyCount < RangeCheck.PAGE_KEY_COUNT)) {
      searchPage(page.objects().getLast().key(), pageNumber + 1, keyCount);
      return;
    }
    invalidKeys.clear();
    onNoObject.accept(this::scheduleRetry);
  }

  private void scheduleRetry() {
    if (!isCancelled) {
      pendingStep = retries.scheduleRetry(retryCount++, this::startAttempt);
    }
  }
}
