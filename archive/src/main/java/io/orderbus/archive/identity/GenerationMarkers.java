package io.orderbus.archive.identity;

import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.protocol.metadata.StreamAttribute.BucketGeneration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Finds, copies and deletes the markers of the {@link GenerationChain}. Each call is one attempt.
 */
record GenerationMarkers(ObjectStore store, BucketMarkers markers) {
  /**
   * The next number can be a rejected proposal, which a copy of the bucket can have. But only a
   * committed generation is ever copied, so the number after that shows that the metadata is old.
   */
  static final int DESCENDANT_DISTANCE = 2;

  /** Passes on {@code generation} if the bucket has its marker, or else a later one. */
  void findMarker(
      BucketGeneration generation,
      Consumer<Optional<BucketGeneration>> onResult,
      Consumer<RuntimeException> onFailure) {
    findMarkerAfter(
        markers.formatGenerationPrefix(generation.number()), generation, onResult, onFailure);
  }

  /**
   * Copies the marker of {@code generation}. If the server lacks it, copies the adoption that
   * replaces it, or a later marker.
   *
   * @param formatKey returns the destination, for the number of the source
   * @param onCopied gets that number
   */
  void copyMarker(
      BucketGeneration generation,
      Supplier<String> adoptionKey,
      LongFunction<String> formatKey,
      LongConsumer onCopied,
      Consumer<RuntimeException> onFailure) {
    String sourceKey = markers.formatGenerationKey(generation);
    String key = formatKey.apply(generation.number());
    Runnable onCurrentCopied = () -> onCopied.accept(generation.number());
    Consumer<BucketGeneration> copyLater =
        later ->
            store.copy(
                markers.formatGenerationKey(later),
                formatKey.apply(later.number()),
                () -> onCopied.accept(later.number()),
                onFailure);
    Runnable findLater =
        () ->
            findMarker(
                generation,
                found ->
                    found.ifPresentOrElse(
                        copyLater, () -> onFailure.accept(new NoSuchObjectException(sourceKey))),
                onFailure);
    Runnable copyAdoption =
        () ->
            store.copy(
                adoptionKey.get(), key, onCurrentCopied, handleMissing(findLater, onFailure));
    store.copy(sourceKey, key, onCurrentCopied, handleMissing(copyAdoption, onFailure));
  }

  /**
   * Deletes one page of the backups before that of {@code generation}. It ends at the first
   * failure, so a bucket that refuses deletions gets one at a time.
   */
  void deleteOldBackups(BucketGeneration generation) {
    String prefix = markers.formatBackupPrefix();
    String endKey = markers.formatBackupKey(generation);
    store.list(
        prefix,
        prefix,
        ObjectStore.MAX_PAGE_KEY_COUNT,
        page ->
            deleteKeys(
                page.objects().stream()
                    .map(Summary::key)
                    .filter(key -> key.compareTo(endKey) < 0)
                    .iterator()),
        _ -> {});
  }

  private void deleteKeys(Iterator<String> keys) {
    if (keys.hasNext()) {
      store.delete(keys.next(), () -> deleteKeys(keys), _ -> {});
    }
  }

  private void findMarkerAfter(
      String startAfter,
      BucketGeneration generation,
      Consumer<Optional<BucketGeneration>> onResult,
      Consumer<RuntimeException> onFailure) {
    store.list(
        markers.formatGenerationPrefix(),
        startAfter,
        ObjectStore.MAX_PAGE_KEY_COUNT,
        page -> {
          Optional<BucketGeneration> found =
              parseMarkers(page).stream()
                  .filter(
                      marker ->
                          marker.equals(generation)
                              || marker.number() >= generation.number() + DESCENDANT_DISTANCE)
                  .findFirst();
          if (found.isEmpty() && page.isTruncated()) {
            findMarkerAfter(page.objects().getLast().key(), generation, onResult, onFailure);
          } else {
            onResult.accept(found);
          }
        },
        onFailure);
  }

  private List<BucketGeneration> parseMarkers(ObjectStore.Page page) {
    return page.objects().stream()
        .map(Summary::key)
        .flatMap(key -> markers.parseGenerationKey(key).stream())
        .toList();
  }

  private static Consumer<RuntimeException> handleMissing(
      Runnable onMissing, Consumer<RuntimeException> onFailure) {
    return failure -> {
      if (failure instanceof NoSuchObjectException) {
        onMissing.run();
      } else {
        onFailure.accept(failure);
      }
    };
  }
}
