package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.stream.ExpirySweeper;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Applies a stream's metadata to the bucket: stores its descriptor, and deletes the objects below
 * its retained start. The start only grows, so a deposed owner can do no harm.
 */
final class ArchiveMaintenance {
  /**
   * A run that takes longer yields to a newer start, which may not need the object it waits for.
   */
  private static final long RUN_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The descriptor is stored again after an offload, so that no rule expires it first. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final StreamContext stream;
  private final TickClock clock;
  private final ExpirySweeper sweeper;

  /** The interval at which a run is repeated, for late uploads. */
  private final Backoff repeatBackoff = new Backoff(TimeUnit.SECONDS.toNanos(10), Long.MAX_VALUE);

  private @Nullable Cancellable run;
  private @Nullable LogPosition runStart;
  private @Nullable Cancellable refresh;
  private @Nullable Cancellable confirmation;
  private long refreshOffloadedIndex;
  private long refreshNanos;
  private long runNanos;
  private boolean hasFinishedRun;
  private boolean isDescriptorConfirmed;

  ArchiveMaintenance(StreamContext stream) {
    this.stream = stream;
    this.clock = stream.broker().clock();
    this.sweeper =
        stream
            .broker()
            .archive()
            .createExpirySweeper(
                StreamDescriptor.of(stream.broker().config().clusterId(), stream.getMetadata()));
  }

  /** Returns whether the bucket names the stream, which must precede its first object. */
  boolean isStreamDescribed() {
    return hasFinishedRun || stream.getMetadata().offloadedIndex() > 0;
  }

  /**
   * Returns whether the cluster's bucket is proven to have the descriptor, which must precede the
   * first watermark, and else starts that proof. It can share the first upload's generation.
   *
   * @param onConfirmed runs at the end of a proof that this call starts
   */
  boolean confirmDescriptor(Runnable onConfirmed) {
    StreamMetadata metadata = stream.getMetadata();
    if (isDescriptorConfirmed || metadata.offloadedIndex() > 0) {
      return true;
    }
    if (confirmation == null) {
      var descriptor = StreamDescriptor.of(stream.broker().config().clusterId(), metadata);
      confirmation =
          stream
              .broker()
              .archive()
              .confirmDescriptor(descriptor, () -> handleConfirmed(onConfirmed));
    }
    return false;
  }

  /** Call it once the takeover has recovered the log. */
  void update() {
    StreamMetadata metadata = stream.getMetadata();
    LogPosition start = metadata.getRetainedStart();
    if (!start.equals(runStart)) {
      if (run == null || stream.timer().hasElapsed(RUN_TIMEOUT_NANOS, runNanos)) {
        repeatBackoff.reset();
        repeatBackoff.increaseDelay();
        startRun(metadata);
      }
    } else if (run == null
        && !start.equals(LogPosition.FIRST)
        && stream
            .timer()
            .hasElapsed(
                Math.min(repeatBackoff.getDelayNanos(), RefreshInterval.computeNanos(metadata)),
                runNanos)) {
      repeatBackoff.increaseDelay();
      startRun(metadata);
    } else if (refresh == null
        && stream.timer().hasElapsed(getRefreshIntervalNanos(metadata), refreshNanos)) {
      // It is independent of the run, which does not end while the bucket refuses a deletion.
      refresh =
          stream
              .broker()
              .archive()
              .storeDescriptor(describeStream(metadata), this::handleRefreshed);
    }
  }

  void close() {
    cancelRequests();
    sweeper.close();
  }

  private void handleConfirmed(Runnable onConfirmed) {
    isDescriptorConfirmed = true;
    stream.timer().requestTick();
    onConfirmed.run();
  }

  private void handleRefreshed() {
    refresh = null;
    stream.timer().requestTick();
  }

  private void cancelRequests() {
    if (confirmation != null) {
      confirmation.cancel();
      confirmation = null;
    }
    if (run != null) {
      run.cancel();
    }
    if (refresh != null) {
      refresh.cancel();
      refresh = null;
    }
  }

  private long getRefreshIntervalNanos(StreamMetadata metadata) {
    if (stream.broker().unreadableHistory().isWatermarkUnreadable(metadata)) {
      return RefreshInterval.MIN_NANOS;
    }
    long intervalNanos = RefreshInterval.computeNanos(metadata);
    return metadata.offloadedIndex() > refreshOffloadedIndex
        ? Math.min(intervalNanos, REFRESH_INTERVAL_NANOS)
        : intervalNanos;
  }

  /** Returns the descriptor to store now, and restarts the interval of its refresh. */
  private StreamDescriptor describeStream(StreamMetadata metadata) {
    refreshOffloadedIndex = metadata.offloadedIndex();
    refreshNanos = clock.getTimeNanos();
    stream.timer().requestTick();
    return StreamDescriptor.of(stream.broker().config().clusterId(), metadata);
  }

  private void startRun(StreamMetadata metadata) {
    cancelRequests();
    runStart = metadata.getRetainedStart();
    runNanos = clock.getTimeNanos();
    run =
        sweeper.applyDescriptor(
            describeStream(metadata),
            () -> {
              run = null;
              hasFinishedRun = true;
              stream.timer().requestTick();
            });
  }
}
