package io.orderbus.broker.owner.offload;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.OffloadPacer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.metadata.StreamMetadata;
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

  /** The size of a record that has left the tail cache is unknown. */
  private static final int ESTIMATED_RECORD_BYTES = 256;

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final ArchiveMaintenance maintenance;
  private final long takeoverStartNanos;
  private final OffloadPacer.Request permitRequest;
  private final BackgroundScheduler.Task startTask = this::startArchiving;
  private @Nullable EarlierUploads earlierUploads;
  private @Nullable Offloader offloader;
  private @Nullable TailCopier tailCopier;
  private boolean startPermitted;
  private boolean started;

  public StreamArchiver(
      StreamContext stream, ChangeProposer proposer, OffloadPacer.Request permitRequest) {
    this.stream = stream;
    this.proposer = proposer;
    this.permitRequest = permitRequest;
    this.maintenance = new ArchiveMaintenance(stream);
    this.takeoverStartNanos = stream.broker().clock().getTimeNanos();
  }

  /**
   * Call it at each tick between the recovery of the log and the end of the takeover.
   *
   * @param lacksSpace whether the takeover waits for the space that offload frees
   */
  public void offloadClosedSegments(boolean lacksSpace) {
    updateMaintenance(lacksSpace);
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
    updateMaintenance(/* isUrgent= */ !stream.getMetadata().getSnapshots().uploads().isEmpty());
    if (offloader != null) {
      offloader.update(objectEndIndex);
    }
  }

  /**
   * Call it in each tick after the takeover, and after the stream's request for a permit.
   *
   * @param isDeferredByPrimary whether a mirror's entries wait for the primary's next checkpoint
   */
  public void copyDeferredEntries(boolean isDeferredByPrimary) {
    if (!permitRequest.isDeferred() && !isDeferredByPrimary) {
      return;
    }
    if (tailCopier == null) {
      tailCopier = new TailCopier(stream);
    }
    tailCopier.copyEntries();
  }

  /** See {@link Offloader#needsNewEntry}. */
  public boolean needsNewEntry() {
    return offloader != null && offloader.needsNewEntry();
  }

  /** Returns whether the start waits for the {@link OffloadPacer}. */
  public boolean isWaitingForPermit() {
    return !startPermitted && permitRequest.isWaiting();
  }

  public void close() {
    stream.broker().scheduler().cancelTask(WorkClass.ARCHIVE_START, startTask);
    permitRequest.reset();
    maintenance.close();
    if (tailCopier != null) {
      tailCopier.cancelCopy();
    }
    if (earlierUploads != null) {
      earlierUploads.cancel();
    }
    if (offloader != null) {
      offloader.close();
    }
  }

  /** Creates {@code offloader} once the bucket has the stream's descriptor. */
  private void updateMaintenance(boolean isUrgent) {
    if (earlierUploads == null) {
      earlierUploads = new EarlierUploads(stream);
    }
    startPermitted =
        startPermitted || isUrgent || permitRequest.tryAcquirePermit(estimateBacklogBytes());
    if (!started
        && startPermitted
        && stream.timer().hasElapsed(START_DELAY_NANOS, takeoverStartNanos)) {
      stream.broker().scheduler().submitTask(WorkClass.ARCHIVE_START, startTask);
    }
    // A later owner's descriptor is probably a repetition, but records in bundles need their name.
    boolean mayDescribe =
        startPermitted || stream.getMetadata().epoch() == 1 || stream.log().getCommitOffset() > 0;
    if (started || (mayDescribe && !maintenance.isStreamDescribed())) {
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

  private long estimateBacklogBytes() {
    StreamMetadata metadata = stream.getMetadata();

    StreamLog log = stream.log();
    long uncachedRecordCount = Math.max(0, log.getFirstCachedOffset() - metadata.offloadedOffset());
    return uncachedRecordCount * ESTIMATED_RECORD_BYTES
        + log.countCachedBytes(metadata.offloadedIndex() + 1, log.getCommitIndex());
  }

  private long startArchiving() {
    started = true;
    stream.timer().requestTick();
    return BackgroundScheduler.OPERATION_BYTES;
  }
}
