package io.orderbus.archive.identity;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds how many of a stream's uploads the cluster's bucket has. An upload needs three steps after
 * its end: a {@link BucketCheck}, a generation, and then a proven listing. Each step keeps its own
 * progress, so they overlap, and a failure repeats only the step that failed.
 */
public final class OffloadConfirmation implements Cancellable {

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The progress of one step. The ends are those of uploads. */
  private final class Step {
    LogPosition requestedEnd = confirmedEnd;
    LogPosition completedEnd = confirmedEnd;
    long earliestStartNanos = loop.getTimeNanos();

    /** Returns whether the step must start for {@code end}, and records that it does. */
    boolean tryStart(LogPosition end) {
      if (isCancelled
          || end.index() <= requestedEnd.index()
          || loop.getTimeNanos() - earliestStartNanos < 0) {
        return false;
      }
      requestedEnd = end;
      return true;
    }

    boolean isIdle() {
      return requestedEnd.equals(completedEnd);
    }

    void complete(LogPosition end) {
      if (end.index() > completedEnd.index()) {
        completedEnd = end;
      }
      if (end.index() > requestedEnd.index()) {
        requestedEnd = end;
      }
      startSteps();
    }

    void fail(RuntimeException failure) {
      if (failure instanceof ObjectStore.SlowDownException) {
        scheduler.recordSlowDown();
      }
      requestedEnd = completedEnd;
      earliestStartNanos = loop.getTimeNanos() + RETRY_DELAY_NANOS;
      if (!isCancelled && onFailure != null) {
        isCancelled = true;
        onFailure.accept(failure);
      }
    }
  }

  private final BucketGate gate;
  private final ConfirmationScheduler scheduler;
  private final EventLoop loop;
  private final int streamId;
  private final String prefix;
  private final Consumer<LogPosition> onListing;
  private final BiConsumer<LogPosition, LogPosition> onConfirmed;

  /** If it is not null, the first failure ends the confirmation. */
  private final @Nullable Consumer<RuntimeException> onFailure;

  private final Step check;
  private final Step generation;
  private final Step listing;
  private LogPosition storedEnd;

  /** The value of {@code storedEnd} at the start of the last round, which the steps confirm. */
  private LogPosition roundEnd;

  /** The size of the uploads after {@code roundEnd}. */
  private long waitingBytes;

  /** The end of the adjoining objects that proven listings have shown. */
  private LogPosition listedEnd;

  /** The last end that {@code onConfirmed} got. */
  private LogPosition confirmedEnd;

  /** The lowest start index of the next object; 0 once any overlap counts. */
  private long minStartIndex;

  private boolean isCancelled;

  OffloadConfirmation(
      BucketGate gate,
      ConfirmationScheduler scheduler,
      EventLoop loop,
      String clusterId,
      int streamId,
      LogPosition start,
      boolean isStartExact,
      Consumer<LogPosition> onListing,
      BiConsumer<LogPosition, LogPosition> onConfirmed,
      @Nullable Consumer<RuntimeException> onFailure) {
    this.gate = gate;
    this.scheduler = scheduler;
    this.loop = loop;
    this.streamId = streamId;
    this.prefix = ObjectKey.formatPrefix(clusterId, streamId);
    this.storedEnd = start;
    this.roundEnd = start;
    this.listedEnd = start;
    this.minStartIndex = isStartExact ? start.index() : 0;
    this.confirmedEnd = start;
    this.onListing = onListing;
    this.onConfirmed = onConfirmed;
    this.onFailure = onFailure;
    this.check = new Step();
    this.generation = new Step();
    this.listing = new Step();
  }

  /**
   * Records acknowledged uploads.
   *
   * @param end that of all adjoining ones, which must not decrease
   */
  public void addObjects(LogPosition end, long sizeBytes) {
    storedEnd = end;
    waitingBytes += sizeBytes;
  }

  /**
   * Confirms the added objects in one of the broker's next rounds. Call it periodically, to repeat
   * the failed steps.
   *
   * @param isUrgent whether the targets need the objects' space
   */
  public void confirmObjects(boolean isUrgent) {
    if (!isCancelled && !storedEnd.equals(roundEnd)) {
      scheduler.requestRound(this, waitingBytes, isUrgent);
    }
    startSteps();
  }

  @Override
  public void cancel() {
    isCancelled = true;
    scheduler.cancelRequest(this);
  }

  /** Confirms the added objects now. */
  void startRound() {
    roundEnd = storedEnd;
    waitingBytes = 0;
    startSteps();
  }

  private void startSteps() {
    reportResult();
    LogPosition end = roundEnd;
    if (generation.tryStart(end)) {
      gate.advanceGeneration(streamId, () -> generation.complete(end), generation::fail);
    }
    if (check.tryStart(end)) {
      gate.checkWithFreshMetadata(() -> check.complete(end), check::fail);
    }
    if (listing.isIdle() && !hasResult() && listing.tryStart(generation.completedEnd)) {

      onListing.accept(generation.completedEnd);
      listObjectsAfter(ObjectKey.formatStartAfter(prefix, listedEnd), generation.completedEnd);
    }
  }

  private boolean hasResult() {
    return listing.completedEnd.index() > confirmedEnd.index();
  }

  private void reportResult() {
    LogPosition expectedEnd = listing.completedEnd;
    if (!isCancelled && hasResult() && check.completedEnd.index() >= expectedEnd.index()) {
      confirmedEnd = listedEnd;
      isCancelled = !listedEnd.equals(expectedEnd);
      onConfirmed.accept(expectedEnd, listedEnd);
    }
  }

  private void listObjectsAfter(String startAfter, LogPosition end) {
    gate.listPresent(prefix, startAfter, page -> handlePage(page, end), listing::fail);
  }

  private void handlePage(Page page, LogPosition end) {
    for (ObjectStore.Summary object : page.objects()) {
      // Keys sort by offset, so the objects of lost records can follow with lower indexes.
      ObjectKey.parse(object.key())
          .filter(
              key ->
                  key.start().index() >= minStartIndex
                      && key.start().index() <= listedEnd.index()
                      && listedEnd.index() < key.end().index()
                      && key.end().index() <= end.index())
          .ifPresent(
              key -> {
                listedEnd = key.end();
                minStartIndex = 0;
              });
    }
    if (page.isTruncated()
        && !isCancelled
        && !listedEnd.equals(end)
        && page.objects().getLast().key().compareTo(ObjectKey.formatStartAfter(prefix, end)) < 0) {
      listObjectsAfter(page.objects().getLast().key(), end);
    } else {
      listing.complete(end);
    }
  }
}
