package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Remembers the failure of the latest copy of a marker, without which no watermark advances. */
public final class CopyMonitor implements ObjectStore {
  private final ObjectStore store;
  private Optional<String> failure = Optional.empty();

  public CopyMonitor(ObjectStore store) {
    this.store = store;
  }

  /** Returns a failure that names the request, unless the source is only missing. */
  static RuntimeException describeFailure(RuntimeException error) {
    return error instanceof NoSuchObjectException
        ? error
        : new IllegalStateException(formatFailure(error), error);
  }

  private static String formatFailure(RuntimeException error) {
    return "cannot copy a marker: " + MonitoredObjectStore.formatFailure(error);
  }

  public Optional<String> findFailure() {
    return failure;
  }

  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    if (!BucketMarkers.isMarker(sourceKey)) {
      store.copy(sourceKey, key, onCopied, onFailure);
      return;
    }
    store.copy(
        sourceKey,
        key,
        () -> {
          failure = Optional.empty();
          onCopied.run();
        },
        error -> {
          failure =
              error instanceof NoSuchObjectException
                  ? Optional.empty()
                  : Optional.of(formatFailure(error));
          onFailure.accept(error);
        });
  }

  @Override
  public String getLocation() {
    return store.getLocation();
  }

  @Override
  public void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    store.put(key, encoder, onStored, onFailure);
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    store.get(object, decoder, onDecoded, onFailure);
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    store.list(prefix, startAfter, maxKeyCount, onPage, onFailure);
  }

  @Override
  public void deleteIntermediateVersions(
      String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    store.deleteIntermediateVersions(key, maxMillis, onDeleted, onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    store.delete(key, onDeleted, onFailure);
  }
}
