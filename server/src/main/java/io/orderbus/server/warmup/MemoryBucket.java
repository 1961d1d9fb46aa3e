package io.orderbus.server.warmup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Objects on the heap. Thread-safe. */
public final class MemoryBucket {
  private final NavigableMap<String, byte[]> contentsByKey = new ConcurrentSkipListMap<>();

  NavigableMap<String, byte[]> getContentsByKey() {
    return contentsByKey;
  }

  /** Returns false if {@code sourceKey} does not exist. */
  boolean copyObject(String sourceKey, String key) {
    byte[] content = contentsByKey.get(sourceKey);
    if (content != null) {
      contentsByKey.put(key, content);
    }
    return content != null;
  }

  Page listObjects(String prefix, String startAfter, int maxKeyCount) {
    List<Summary> objects =
        contentsByKey.tailMap(startAfter, false).entrySet().stream()
            .filter(object -> object.getKey().startsWith(prefix))
            .map(object -> new Summary(object.getKey(), object.getValue().length))
            .toList();
    return new Page(objects.stream().limit(maxKeyCount).toList(), objects.size() > maxKeyCount);
  }

  /** Returns a view for the broker that runs on {@code eventLoop}. */
  public ObjectStore createStore(EventLoop eventLoop) {
    return new ObjectStore() {
      @Override
      public void put(
          String key,
          Supplier<ByteBuf> encoder,
          Runnable onStored,
          Consumer<RuntimeException> onFailure) {
        ByteBuf content = encoder.get();
        contentsByKey.put(key, ByteBufUtil.getBytes(content));
        content.release();
        eventLoop.execute(onStored);
      }

      @Override
      public <T> void get(
          Summary object,
          Function<ByteBuf, T> decoder,
          Consumer<T> onDecoded,
          Consumer<RuntimeException> onFailure) {
        byte[] content = contentsByKey.get(object.key());
        eventLoop.execute(
            () -> {
              if (content == null) {
                onFailure.accept(new NoSuchObjectException(object.key()));
              } else {
                int length = (int) Math.min(content.length, object.sizeBytes());
                onDecoded.accept(decoder.apply(Unpooled.wrappedBuffer(content, 0, length)));
              }
            });
      }

      @Override
      public void copy(
          String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
        eventLoop.execute(
            copyObject(sourceKey, key)
                ? onCopied
                : () -> onFailure.accept(new NoSuchObjectException(sourceKey)));
      }

      @Override
      public void deleteIntermediateVersions(
          String key, long maxMillis, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
        eventLoop.execute(onDeleted);
      }

      @Override
      public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
        contentsByKey.remove(key);
        eventLoop.execute(onDeleted);
      }

      @Override
      public void list(
          String prefix,
          String startAfter,
          int maxKeyCount,
          Consumer<Page> onPage,
          Consumer<RuntimeException> onFailure) {
        Page page = listObjects(prefix, startAfter, maxKeyCount);
        eventLoop.execute(() -> onPage.accept(page));
      }
    };
  }
}
