package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to show that the server with a {@link ProofMarker} has an object. It copies both
 * under a new prefix, and lists that. This copies the content, so {@link ProvenListing} is cheaper
 * for large objects.
 */
public final class ObjectProof {
  private final ProofMarker marker;
  private final String key;
  private final String markerCopyKey;
  private final String objectCopyKey;
  private final Runnable onProven;
  private final Consumer<RuntimeException> onFailure;
  private int pendingCopyCount = 2;
  private @Nullable RuntimeException copyFailure;

  /** {@code onFailure} gets {@link NoSuchObjectException} if that server may lack {@code key}. */
  public ObjectProof(
      ProofMarker marker, String key, Runnable onProven, Consumer<RuntimeException> onFailure) {
    this.marker = marker;
    this.key = key;
    this.markerCopyKey = marker.objectProofPrefix() + "marker";
    this.objectCopyKey = marker.objectProofPrefix() + "object";
    this.onProven =
        () -> {
          deleteCopies();
          onProven.run();
        };
    this.onFailure =
        failure -> {
          deleteCopies();
          onFailure.accept(failure);
        };
  }

  public void proveObject() {
    marker.copier().copyTo(markerCopyKey, this::finishCopy, this::failCopy);
    marker.store().copy(key, objectCopyKey, this::finishCopy, this::failCopy);
  }

  private void failCopy(RuntimeException failure) {
    if (!(copyFailure instanceof NoSuchObjectException)) {
      copyFailure = failure;
    }
    finishCopy();
  }

  private void finishCopy() {
    if (--pendingCopyCount > 0) {
      return;
    }
    if (copyFailure == null) {
      listCopies(marker.objectProofPrefix(), this::checkCopies);
    } else {
      onFailure.accept(copyFailure);
    }
  }

  private void checkCopies(Page page) {
    if (listKeys(page).contains(objectCopyKey)) {
      onProven.run();
    } else if (page.isTruncated()) {
      // Only the object's copy can follow, unless this server marks every full page as truncated.
      listCopies(markerCopyKey, this::checkTruncationFlag);
    } else {
      onFailure.accept(new NoSuchObjectException(key));
    }
  }

  private void checkTruncationFlag(Page completePage) {
    if (completePage.isTruncated()) {
      onFailure.accept(
          new IllegalStateException(
              "the server lists one key at a time, and sets IsTruncated after the last key="
                  + markerCopyKey));
    } else {
      onProven.run();
    }
  }

  /** Passes on only a page that shows the marker's copy. */
  private void listCopies(String prefix, Consumer<Page> onPage) {
    marker
        .store()
        .list(
            prefix,
            marker.objectProofPrefix(),
            ObjectStore.MAX_PAGE_KEY_COUNT,
            page -> {
              if (listKeys(page).contains(markerCopyKey)) {
                onPage.accept(page);
              } else {
                onFailure.accept(ProofMarker.createUnlistedFailure(markerCopyKey));
              }
            },
            onFailure);
  }

  private void deleteCopies() {
    marker.deleteCopy(markerCopyKey);
    marker.deleteCopy(objectCopyKey);
  }

  private static List<String> listKeys(Page page) {
    return page.objects().stream().map(Summary::key).toList();
  }
}
