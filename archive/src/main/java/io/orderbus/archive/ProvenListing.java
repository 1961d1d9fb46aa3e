package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One attempt to list a directory in a response that also shows a temporary copy of a {@link
 * ProofMarker}. The copy is at the start of the page, so later listings start after its delete
 * marker. See journal/bugs/temporary-keys-in-stream-prefix.md.
 */
public final class ProvenListing {
  /** What the caller concludes from the page. A page of one key can prove only one of them. */
  public enum Conclusion {
    /** The cluster's server has the listed objects. */
    PRESENCE,
    /** The cluster's server has no other objects up to the end of the page. */
    ABSENCE
  }

  /** Ends the key of a temporary copy. */
  static final String PAGE_CLAIM_SUFFIX = ".claim";

  /** A listing whose copy is deleted earlier only fails, and is repeated. */
  private static final long ABANDONED_AGE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final Pattern COPY_KEY_SYNTAX =
      Pattern.compile("(.*)\\.[0-9a-f]{32}" + Pattern.quote(PAGE_CLAIM_SUFFIX));

  private final ProofMarker marker;
  private final String directory;
  private final Conclusion conclusion;
  private final Consumer<Page> onPage;
  private final Consumer<RuntimeException> onFailure;

  public ProvenListing(
      ProofMarker marker,
      String directory,
      Conclusion conclusion,
      Consumer<Page> onPage,
      Consumer<RuntimeException> onFailure) {
    this.marker = marker;
    this.directory = directory;
    this.conclusion = conclusion;
    this.onPage = onPage;
    this.onFailure = onFailure;
  }

  /** Returns the key of a copy that sorts directly after {@code position}. */
  public static String formatCopyKey(String position, long order, long nonce) {
    HexFormat hex = HexFormat.of();
    return position + "." + hex.toHexDigits(order) + hex.toHexDigits(nonce) + PAGE_CLAIM_SUFFIX;
  }

  /** Returns the {@code startAfter} of the listing whose copy is {@code key}, if it is one. */
  static Optional<String> parseStartAfter(String key) {
    Matcher fields = COPY_KEY_SYNTAX.matcher(key);
    return fields.matches() ? Optional.of(fields.group(1)) : Optional.empty();
  }

  /** Returns a position whose copies sort directly before {@code key}. */
  public static String formatPrecedingPosition(String key) {
    // The keys of a directory have a fixed length and end in a digit, and '.' sorts before '0'.
    char lastDigit = key.charAt(key.length() - 1);
    return removeSuffix(key, 1) + (lastDigit == '0' ? "" : (char) (lastDigit - 1));
  }

  /** Returns the keys of the copies that are too old to belong to a listing in progress. */
  public static List<String> listAbandonedCopies(Page page) {
    return page.objects().stream()
        .filter(object -> object.key().endsWith(PAGE_CLAIM_SUFFIX))
        .filter(Summary::hasModificationTime)
        .filter(copy -> copy.listingMillis() - copy.modificationMillis() >= ABANDONED_AGE_MILLIS)
        .map(Summary::key)
        .toList();
  }

  static List<Summary> removeCopies(Page page) {
    return page.objects().stream()
        .filter(object -> !object.key().endsWith(PAGE_CLAIM_SUFFIX))
        .toList();
  }

  public void listObjects(String startAfter) {
    // The local S3 server refuses a name that starts with a dot, and '-' precedes every object.
    String position = startAfter.equals(directory) ? directory + "-" : startAfter;
    String copyKey = formatCopyKey(position, marker.generationNumber(), marker.nonce());
    // This start skips most copies that earlier listings could not delete, and no other key.
    listWithCopy(
        copyKey,
        removeSuffix(copyKey, PAGE_CLAIM_SUFFIX.length()),
        page -> {
          // A versioned bucket of SeaweedFS also lists the key that the copy's key extends.
          List<Summary> objects =
              removeCopies(page).stream()
                  .filter(object -> !object.key().equals(startAfter))
                  .toList();
          if (!page.isTruncated() || !objects.isEmpty()) {
            onPage.accept(new Page(objects, page.isTruncated()));
          } else if (page.objects().size() == 1) {
            listSoleObject(position);
          } else {
            parseStartAfter(page.objects().getLast().key())
                .filter(next -> !next.equals(position))
                .ifPresentOrElse(this::listObjects, () -> failWithoutObject(copyKey));
          }
        });
  }

  /** The server lists one key at a time, so the next object needs a proof of its own. */
  private void listSoleObject(String startAfter) {
    FilteredListing.listObjects(
        marker.store(),
        directory,
        startAfter,
        /* maxKeyCount= */ 1,
        page -> {
          if (conclusion == Conclusion.ABSENCE) {
            if (page.objects().isEmpty()) {
              failWithoutObject(startAfter);
            } else {
              proveNoEarlierObject(startAfter + ".~", page);
            }
          } else if (page.objects().isEmpty()) {
            onPage.accept(page);
          } else {
            proveSoleObject(page);
          }
        },
        onFailure);
  }

  private void failWithoutObject(String key) {
    onFailure.accept(
        new IllegalStateException("a truncated listing has no object after key=" + key));
  }

  /** An object that only another server has ends the page, so that it is uploaded again. */
  private void proveSoleObject(Page page) {
    new ObjectProof(
            marker,
            page.objects().getFirst().key(),
            () -> onPage.accept(page),
            failure -> {
              if (failure instanceof ObjectStore.NoSuchObjectException) {
                onPage.accept(new Page(List.of(), /* isTruncated= */ false));
              } else {
                onFailure.accept(failure);
              }
            })
        .proveObject();
  }

  /** Lists again, with a copy directly before the sole object of {@code page}. */
  private void proveNoEarlierObject(String startAfter, Page page) {
    Summary object = page.objects().getFirst();
    String key = object.key();
    listWithCopy(
        formatCopyKey(formatPrecedingPosition(key), ~marker.generationNumber(), marker.nonce()),
        startAfter,
        proof -> {
          List<Summary> objects = removeCopies(proof);
          // The response that listed the object may be from a server that has no later ones, and
          // another modification time.
          var unproven =
              new Summary(
                  key,
                  object.sizeBytes(),
                  object.isArchived(),
                  /* modificationMillis= */ 0,
                  object.listingMillis());
          onPage.accept(
              objects.isEmpty()
                  ? new Page(List.of(unproven), /* isTruncated= */ true)
                  : new Page(objects, proof.isTruncated()));
        });
  }

  /** Passes on only a page of the directory that shows {@code copyKey}. */
  private void listWithCopy(String copyKey, String startAfter, Consumer<Page> onProvenPage) {
    Consumer<Page> checkPage =
        page -> {
          marker.deleteCopy(copyKey);
          if (hasKey(page, copyKey)) {
            onProvenPage.accept(page);
          } else {
            onFailure.accept(ProofMarker.createUnlistedFailure(copyKey));
          }
        };
    Runnable list =
        () ->
            marker
                .store()
                .list(
                    directory,
                    startAfter,
                    ObjectStore.MAX_PAGE_KEY_COUNT,
                    checkPage,
                    failure -> {
                      marker.deleteCopy(copyKey);
                      onFailure.accept(failure);
                    });
    marker.copier().copyTo(copyKey, list, onFailure);
  }

  private static boolean hasKey(Page page, String key) {
    return page.objects().stream().anyMatch(object -> object.key().equals(key));
  }

  private static String removeSuffix(String text, int length) {
    return text.substring(0, text.length() - length);
  }
}
