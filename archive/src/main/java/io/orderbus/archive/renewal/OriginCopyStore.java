package io.orderbus.archive.renewal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.OriginCopies;
import io.orderbus.archive.ProvenListing;
import io.orderbus.archive.ProvingStore;
import io.orderbus.archive.SnapshotObjects;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Shows {@link OriginCopies} under their original keys, and renews them. */
public final class OriginCopyStore implements ProvingStore {
  private final ProvingStore store;
  private final IntFunction<OriginCopies> copies;

  public OriginCopyStore(ProvingStore store, IntFunction<OriginCopies> copies) {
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

  @Override
  public void advanceGeneration(
      int streamId, Runnable onAdvanced, Consumer<RuntimeException> onFailure) {
    store.advanceGeneration(streamId, onAdvanced, onFailure);
  }

  @Override
  public void copyGenerationMarker(
      String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    store.copyGenerationMarker(key, onCopied, onFailure);
  }

  @Override
  public void proveObject(String key, Runnable onProven, Consumer<RuntimeException> onFailure) {
    store.proveObject(key, onProven, onFailure);
  }

  @Override
  public void copy(
      String sourceKey, String key, Runnable onCopied, Consumer<RuntimeException> onFailure) {
    store.copy(sourceKey, key, onCopied, onFailure);
  }

  /**
   * Restarts the age of {@code object}, or of this cluster's copy if it is an earlier cluster's.
   * The source is the newest intact one. So a repair reaches a corrupt copy, and later damage to
   * the original does not reach an intact one.
   */
  void renewObject(Summary object, Runnable onRenewed, Consumer<RuntimeException> onFailure) {
    String key = object.key();
    List<String> directories = listDirectories(key);
    String destinationKey = formatRenewedKey(key);
    tryDirectories(
        directories.reversed(),
        (directory, onError) -> {
          Runnable copy = () -> store.copy(directory + key, destinationKey, onRenewed, onError);
          if (directories.size() == 1) {
            copy.run();
          } else {
            store.get(
                new Summary(directory + key, object.sizeBytes(), object.isArchived()),
                content -> verifyContent(key, content).readableBytes(),
                _ -> copy.run(),
                onError);
          }
        },
        onFailure);
  }

  /** Like {@link #renewObject}, but with a get and a put. Any server may supply the content. */
  void reuploadObject(Summary object, Runnable onStored, Consumer<RuntimeException> onFailure) {
    uploadContent(object, formatRenewedKey(object.key()), onStored, onFailure);
  }

  /**
   * Like {@link #reuploadObject}, but success shows that the cluster's server has renewed it. The
   * content goes to a new key, which is proven and then copied. No other server has that key.
   *
   * @param nonce a random number
   */
  void reuploadObjectWithProof(
      Summary object, long nonce, Runnable onRenewed, Consumer<RuntimeException> onFailure) {
    String key = formatRenewedKey(object.key());
    String directory = key.substring(0, key.lastIndexOf('/') + 1);
    String temporaryKey = ProvenListing.formatCopyKey(directory + "-", /* order= */ 0, nonce);
    Runnable deleteCopy = () -> store.delete(temporaryKey, () -> {}, _ -> {});
    Consumer<RuntimeException> fail =
        failure -> {
          deleteCopy.run();
          onFailure.accept(failure);
        };
    Runnable finish =
        () -> {
          deleteCopy.run();
          onRenewed.run();
        };
    Runnable copyBack = () -> store.copy(temporaryKey, key, finish, fail);
    uploadContent(
        object, temporaryKey, () -> store.proveObject(temporaryKey, copyBack, fail), fail);
  }

  /** Returns the key that a renewal of {@code key} writes. */
  String formatRenewedKey(String key) {
    return listDirectories(key).getLast() + key;
  }

  private void uploadContent(
      Summary object,
      String destinationKey,
      Runnable onStored,
      Consumer<RuntimeException> onFailure) {
    String key = object.key();
    get(
        object,
        content -> {
          byte[] bytes = ByteBufUtil.getBytes(content);
          verifyContent(key, content);
          if (SnapshotObjects.parseSnapshotId(key).isPresent()
              && SnapshotObjects.parsePart(key).isEmpty()) {
            SnapshotObjects.decodeManifest(content);
          }
          return bytes;
        },
        bytes ->
            store.put(destinationKey, () -> Unpooled.wrappedBuffer(bytes), onStored, onFailure),
        onFailure);
  }

  /** Like {@link #listProven}, for the objects that {@link #renewObject} writes. */
  void listRenewedObjects(
      String prefix,
      String startAfter,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    String directory = listDirectories(prefix).getLast();
    store.listProven(
        directory + prefix.substring(0, prefix.lastIndexOf('/') + 1),
        // 'y' selects the same objects as 'z', and keeps the delete markers of repeated proofs
        // before the start of a reader's listing.
        directory + startAfter.replaceFirst("z$", "y"),
        page -> {
          List<Summary> objects =
              page.objects().stream()
                  .filter(object -> object.key().startsWith(directory + prefix))
                  .map(
                      object ->
                          new Summary(
                              object.key().substring(directory.length()),
                              object.sizeBytes(),
                              object.isArchived(),
                              object.modificationMillis(),
                              object.listingMillis()))
                  .toList();
          onPage.accept(
              new Page(objects, page.isTruncated() && objects.size() == page.objects().size()));
        },
        onFailure);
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

  private List<String> listDirectories(String key) {
    var streamId = OriginCopies.parseStreamId(key);
    return streamId.isPresent()
        ? copies.apply(streamId.getAsInt()).listDirectories(key)
        : List.of("");
  }

  private static ByteBuf verifyContent(String key, ByteBuf content) {
    return ObjectKey.parse(key)
        .map(entries -> ArchivedObject.decodeEntries(entries, content))
        .or(
            () ->
                SnapshotObjects.parsePart(key)
                    .map(part -> SnapshotObjects.verifyPart(part, content)))
        .orElse(content);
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
