package io.orderbus.cli.warmup;

import io.netty.buffer.ByteBuf;
import io.orderbus.broker.archive.ObjectStore;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Accepts every upload and keeps only its key. The warm-up reads only what the brokers have cached.
 */
public final class DiscardingObjectStore implements ObjectStore {
  private final EventLoop eventLoop;
  private final NavigableSet<String> keys;

  /** Creates one broker's view of {@code keys}, which all brokers share. */
  public DiscardingObjectStore(EventLoop eventLoop, NavigableSet<String> keys) {
    this.eventLoop = eventLoop;
    this.keys = keys;
  }

  @Override
  public void put(
      String key,
      Supplier<ByteBuf> encoder,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    encoder.get().release();
    keys.add(key);
    eventLoop.execute(onStored);
  }

  @Override
  public <T> void get(
      Summary object,
      Function<ByteBuf, T> decoder,
      Consumer<T> onDecoded,
      Consumer<RuntimeException> onFailure) {
    eventLoop.execute(() -> onFailure.accept(new NoSuchObjectException(object.key())));
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    keys.remove(key);
    eventLoop.execute(onDeleted);
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    List<Summary> objects =
        keys.tailSet(startAfter, false).stream()
            .filter(key -> key.startsWith(prefix))
            .map(key -> new Summary(key, 0))
            .toList();
    Page page =
        new Page(objects.stream().limit(maxKeyCount).toList(), objects.size() > maxKeyCount);
    eventLoop.execute(() -> onPage.accept(page));
  }
}
