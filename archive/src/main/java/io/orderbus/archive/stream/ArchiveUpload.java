package io.orderbus.archive.stream;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.transport.Cancellable;

/** Stores one object, with one attempt in flight at a time. Owns its entries. */
public final class ArchiveUpload implements Cancellable {
  private final ObjectStore store;
  private final RetryScheduler retries;
  private final ObjectKey key;
  private final ByteBuf entries;
  private final Runnable onStored;
  private Cancellable retryTimer = Cancellable.NONE;
  private int retryCount;
  private boolean isInFlight;
  private boolean isEnded;

  ArchiveUpload(
      ObjectStore store,
      RetryScheduler retries,
      ObjectKey key,
      ByteBuf entries,
      Runnable onStored) {
    this.store = store;
    this.retries = retries;
    this.key = key;
    this.entries = entries;
    this.onStored = onStored;
  }

  public int getFailureCount() {
    return retryCount;
  }

  void startAttempt() {
    isInFlight = true;
    store.put(
        key.toString(),
        () -> ArchivedObject.encode(key, entries),
        this::handleStored,
        this::handleFailure);
  }

  @Override
  public void cancel() {
    // An attempt in flight still reads the entries, so its callback releases them.
    if (!isEnded && !isInFlight) {
      retryTimer.cancel();
      entries.release();
    }
    isEnded = true;
  }

  private void handleStored() {
    entries.release();
    if (!isEnded) {
      isEnded = true;
      onStored.run();
    }
  }

  private void handleFailure(RuntimeException failure) {
    isInFlight = false;
    if (isEnded) {
      entries.release();
    } else {
      retries.logFailure("upload", key.streamId(), failure);
      retryTimer = retries.scheduleRetry(retryCount++, this::startAttempt);
    }
  }
}
