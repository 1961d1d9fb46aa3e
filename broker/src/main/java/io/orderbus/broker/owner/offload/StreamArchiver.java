package io.orderbus.broker.owner.offload;

import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts and drives an owner's use of the object store. It does not wait for the end of the
 * takeover, which may need the space that offload frees.
 */
public final class StreamArchiver {
  /** Leaves the event loop to the takeover and the producers' backlog. */
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** After this long, offload starts without the {@link EarlierUploads}. */
  private static final long LISTING_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final ArchiveMaintenance maintenance;
  private final long takeoverStartNanos;
  private final BackgroundScheduler.Task startTask = this::startArchiving;
  private @Nullable EarlierUploads earlierUploads;
  private @Nullable Offloader offloader;
  private boolean started;

  public StreamArchiver(StreamContext stream, ChangeProposer proposer) {
    this.stream = stream;
    this.proposer = proposer;
    this.maintenance = new ArchiveMaintenance(stream);
    this.takeoverStartNanos = stream.broker().clock().getTimeNanos();
  }

  /** Call it at each tick between the recovery of the log and the end of the takeover. */
  public void offloadClosedSegments() {
    updateMaintenance();
    if (offloader != null) {
      offloader.includeClosedSegments();
      offloader.update(Long.MAX_VALUE);
    }
  }

  /**
   * Offloads up to the checkpoint at {@code objectEndIndex}. Call it at each tick after the
   * takeover.
   */
  public void offloadEntries(long objectEndIndex) {
    updateMaintenance();
    if (offloader != null) {
      offloader.update(objectEndIndex);
    }
  }

  /** See {@link Offloader#needsNewEntry}. */
  public boolean needsNewEntry() {
    return offloader != null && offloader.needsNewEntry();
  }

  public void close() {
    stream.broker().scheduler().cancelTask(WorkClass.ARCHIVE_START, startTask);
    maintenance.close();
    if (earlierUploads != null) {
      earlierUploads.cancel();
    }
    if (offloader != null) {
      offloader.close();
    }
  }

  /** Creates {@code offloader} once the bucket has the stream's descriptor. */
  private void updateMaintenance() {
    if (earlierUploads == null) {
      earlierUploads = new EarlierUploads(stream);
    }
    if (!started && stream.timer().hasElapsed(START_DELAY_NANOS, takeoverStartNanos)) {
      stream.broker().scheduler().submitTask(WorkClass.ARCHIVE_START, startTask);
    }
    if (started || !maintenance.isStreamDescribed()) {
      maintenance.update();
    }
    if (offloader == null
        && started
        && maintenance.isStreamDescribed()
        && (!earlierUploads.isPending()
            || stream.timer().hasElapsed(LISTING_TIMEOUT_NANOS, takeoverStartNanos))) {
      earlierUploads.cancel();
      offloader = new Offloader(stream, proposer, maintenance, earlierUploads.getEnd());
    }
  }

  private long startArchiving() {
    started = true;
    stream.timer().requestTick();
    return BackgroundScheduler.OPERATION_BYTES;
  }
}
