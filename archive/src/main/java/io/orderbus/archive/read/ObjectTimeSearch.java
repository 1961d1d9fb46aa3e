package io.orderbus.archive.read;

import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.FilteredListing;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.RetryScheduler;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds the last object that starts before a time. Keys hold no time, so a probe lists the object
 * at an offset, and reads the header of its first entry. No checksum is verified, so the result is
 * an estimate. Each round divides the range evenly. See journal/seek-by-time.md.
 */
public final class ObjectTimeSearch implements Cancellable {
  private static final int PROBES_PER_ROUND = 16;

  private final ObjectStore store;
  private final RetryScheduler retries;
  private final int streamId;
  private final ObjectCatalog catalog;
  private final long timestampMicros;
  private final Consumer<OffsetRange> callback;

  /** The last known object that starts before the time; empty if there is none. */
  private OffsetRange lowObject;

  /** No record from here on is earlier than the time. */
  private long highOffset;

  private int retryCount;
  private Cancellable step = Cancellable.NONE;

  public ObjectTimeSearch(
      ObjectCatalog catalog,
      ObjectStore store,
      RetryScheduler retries,
      int streamId,
      long timestampMicros,
      OffsetRange range,
      Consumer<OffsetRange> callback) {
    this.store = store;
    this.retries = retries;
    this.streamId = streamId;
    this.catalog = catalog;
    this.timestampMicros = timestampMicros;
    this.lowObject = new OffsetRange(range.startOffset(), range.startOffset());
    this.highOffset = range.endOffset();
    this.callback = callback;
  }

  public void startRound() {
    Round round = new Round();
    step = round;
    round.start();
  }

  @Override
  public void cancel() {
    step.cancel();
  }

  private long getRemainingRecords() {
    return highOffset - lowObject.endOffset();
  }

  private void narrowRange(long offset, ObjectKey key, long firstMicros) {
    if (firstMicros >= timestampMicros) {
      // Where objects overlap, the listed one can start after the probed offset.
      highOffset = Math.min(highOffset, Math.min(offset, key.start().offset()));
    } else if (key.end().offset() > lowObject.endOffset()) {
      lowObject = new OffsetRange(key.start().offset(), key.end().offset());
    }
  }

  /** Ends once the two probes around the time have answered, so a slow other one delays nothing. */
  private final class Round implements Cancellable {
    private final long startRecords = getRemainingRecords();
    private final long stepRecords = Math.ceilDiv(startRecords, PROBES_PER_ROUND);
    private long pendingProbeCount = Math.ceilDiv(startRecords, stepRecords);
    private boolean hasFailedProbe;
    private boolean isEnded;

    void start() {
      for (long offset = lowObject.endOffset(); offset < highOffset; offset += stepRecords) {
        startProbe(offset);
      }
    }

    @Override
    public void cancel() {
      isEnded = true;
    }

    private void startProbe(long offset) {
      LogPosition position = LogPosition.atOffset(offset);
      String prefix = catalog.formatPrefix(streamId, position);
      FilteredListing.listObjects(
          store,
          prefix,
          ObjectKey.formatStartAfter(prefix, position),
          1,
          page -> handleListing(offset, page),
          this::handleFailure);
    }

    private void handleListing(long offset, ObjectStore.Page page) {
      Optional<ObjectKey> key =
          page.objects().stream().findFirst().flatMap(object -> ObjectKey.parse(object.key()));
      if (isEnded || key.isEmpty() || offset < lowObject.endOffset() || offset >= highOffset) {
        finishProbe();
        return;
      }
      store.get(
          new ObjectStore.Summary(key.get().toString(), ArchivedObject.getPrefixBytes(key.get())),
          bytes -> ArchivedObject.readFirstTimestamp(key.get(), bytes),
          firstMicros -> {
            if (!isEnded) {
              narrowRange(offset, key.get(), firstMicros);
            }
            finishProbe();
          },
          this::handleFailure);
    }

    private void handleFailure(RuntimeException failure) {
      if (!ObjectStore.isObjectFailure(failure)) {
        retries.logFailure("search", streamId, failure);
        hasFailedProbe = true;
      }
      finishProbe();
    }

    private void finishProbe() {
      long remainingRecords = getRemainingRecords();
      if (isEnded || (--pendingProbeCount > 0 && remainingRecords >= stepRecords)) {
        return;
      }
      isEnded = true;
      if (remainingRecords > 0 && remainingRecords < startRecords) {
        retryCount = 0;
        startRound();
      } else if (remainingRecords > 0 && hasFailedProbe) {
        step = retries.scheduleRetry(retryCount++, ObjectTimeSearch.this::startRound);
      } else {
        // Missing or corrupt objects end the search early. Reading them reports the cause.
        callback.accept(lowObject);
      }
    }
  }
}
