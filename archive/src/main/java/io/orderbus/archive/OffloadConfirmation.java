package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.protocol.log.LogPosition;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds how much of an uploaded range the cluster's bucket has, as {@link
 * ObjectStore#listConfirmed} does. The result also needs the {@link BucketCheck} that runs beside
 * it.
 */
final class OffloadConfirmation {
  static final int MAX_KEY_COUNT = 1000;

  private final BucketGate gate;
  private final int streamId;
  private final String prefix;
  private final Supplier<LogPosition> storedEnd;
  private final BiConsumer<LogPosition, LogPosition> onConfirmed;
  private final Consumer<RuntimeException> onFailure;
  private LogPosition confirmedEnd;

  /** The value of {@code storedEnd} at the first listing. Later pages keep it. */
  private @Nullable LogPosition expectedEnd;

  /** The check, the last page, and possibly another generation. */
  private int pendingCount = 2;

  private boolean hasFailed;

  OffloadConfirmation(
      BucketGate gate,
      String clusterId,
      int streamId,
      LogPosition start,
      Supplier<LogPosition> storedEnd,
      BiConsumer<LogPosition, LogPosition> onConfirmed,
      Consumer<RuntimeException> onFailure) {
    this.gate = gate;
    this.streamId = streamId;
    this.prefix = ObjectKey.formatPrefix(clusterId, streamId);
    this.confirmedEnd = start;
    this.storedEnd = storedEnd;
    this.onConfirmed = onConfirmed;
    this.onFailure = onFailure;
  }

  void listObjects() {
    listObjectsAfter(ObjectKey.formatStartAfter(prefix, confirmedEnd));
  }

  void handleAccepted() {
    completeStep();
  }

  void handleFailure(RuntimeException failure) {
    if (!hasFailed) {
      hasFailed = true;
      onFailure.accept(failure);
    }
  }

  private void listObjectsAfter(String startAfter) {
    LogPosition earlierEnd = storedEnd.get();
    Consumer<RuntimeException> onUnproven = gate.logUnproven(prefix, this::handleFailure);
    gate.prepareConfirmedListing(
        streamId,
        prefix,
        startAfter,
        listing -> {
          if (expectedEnd == null) {
            expectedEnd = storedEnd.get();
            if (!expectedEnd.equals(earlierEnd)) {
              // A copy of the bucket that was made since the generation lacks the newer objects.
              pendingCount++;
              gate.advanceGeneration(streamId, this::completeStep, onUnproven);
            }
          }
          LogPosition end = expectedEnd;
          listing.listObjects(page -> handlePage(page, end), onUnproven);
        },
        onUnproven);
  }

  private void handlePage(Page page, LogPosition end) {
    for (ObjectStore.Summary object : page.objects()) {
      // Keys sort by offset, so the objects of lost records can follow with lower indexes.
      ObjectKey.parse(object.key())
          .filter(
              key ->
                  key.start().index() <= confirmedEnd.index()
                      && confirmedEnd.index() < key.end().index()
                      && key.end().index() <= end.index())
          .ifPresent(key -> confirmedEnd = key.end());
    }
    if (page.isTruncated()
        && !hasFailed
        && !confirmedEnd.equals(end)
        && page.objects().getLast().key().compareTo(ObjectKey.formatStartAfter(prefix, end)) < 0) {
      listObjectsAfter(page.objects().getLast().key());
    } else {
      completeStep();
    }
  }

  private void completeStep() {
    if (--pendingCount == 0 && !hasFailed && expectedEnd != null) {
      onConfirmed.accept(expectedEnd, confirmedEnd);
    }
  }
}
