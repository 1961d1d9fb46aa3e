package io.orderbus.archive;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Shows {@link OriginCopies} under their original keys. A copy of an earlier cluster's object onto
 * itself goes to this cluster's prefix.
 */
final class OriginCopyStore implements ObjectStore {
  private final ObjectStore store;
  private final IntFunction<OriginCopies> copies;

  OriginCopyStore(ObjectStore store, IntFunction<OriginCopies> copies) {
    this.store = store;
    this.copies = copies;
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
    tryDirectories(
        listDirectories(object.key()),
        (directory, onError) ->
            store.get(
                new Summary(directory + object.key(), object.sizeBytes(), object.isArchived()),
                decoder,
                onDecoded,
                onError),
        onFailure);
  }

  @Override
  public void list(
      String prefix,
      String startAfter,
      int maxKeyCount,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    List<String> directories = listDirectories(prefix);
    if (directories.size() == 1) {
      store.list(prefix, startAfter, maxKeyCount, onPage, onFailure);
      return;
    }
    List<Page> pages = new ArrayList<>();
    new Object() {
      void listNextDirectory() {
        if (pages.size() == directories.size()) {
          onPage.accept(OriginCopies.mergePages(directories, pages));
          return;
        }
        String directory = directories.get(pages.size());
        store.list(
            directory + prefix,
            directory + startAfter,
            maxKeyCount,
            page -> {
              pages.add(page);
              listNextDirectory();
            },
            onFailure);
      }
    }.listNextDirectory();
  }

  @Override
  public void listProven(
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    store.listProven(directory, startAfter, onPage, onFailure);
  }

  @Override
  public void listConfirmed(
      int streamId,
      String directory,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    store.listConfirmed(streamId, directory, startAfter, onPage, onFailure);
  }

  /**
   * Prefers the newest copy as the source, so that later damage to the original does not spread.
   */
  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    String destinationKey = listDirectories(key).getLast() + key;
    tryDirectories(
        listDirectories(sourceKey).reversed(),
        (directory, onError) ->
            store.copy(directory + sourceKey, destinationKey, onCopied, onError),
        onFailure);
  }

  @Override
  public void delete(String key, Runnable onDeleted, Consumer<RuntimeException> onFailure) {
    store.delete(key, onDeleted, onFailure);
  }

  private List<String> listDirectories(String key) {
    var streamId = OriginCopies.parseStreamId(key);
    return streamId.isPresent()
        ? copies.apply(streamId.getAsInt()).listDirectories(key)
        : List.of("");
  }

  /** Continues with the next directory while {@code request} fails because of its object. */
  private static void tryDirectories(
      List<String> directories,
      BiConsumer<String, Consumer<RuntimeException>> request,
      Consumer<RuntimeException> onFailure) {
    request.accept(
        directories.getFirst(),
        failure -> {
          if (directories.size() == 1 || !ObjectStore.isObjectFailure(failure)) {
            onFailure.accept(failure);
            return;
          }
          tryDirectories(
              directories.subList(1, directories.size()),
              request,
              next ->
                  onFailure.accept(
                      ObjectStore.isObjectFailure(next)
                          ? OriginCopies.selectFailure(failure, next)
                          : next));
        });
  }
}
