package io.orderbus.broker.owner.offload;

import io.orderbus.archive.stream.ArchiveUpload;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.transport.Backoff;
import java.time.Duration;

/**
 * Decides when a stream takes and releases the broker's upload buffers. Without it, streams whose
 * keys the store refuses would hold all of them.
 */
public final class UploadBufferPolicy {
  public static final int MAX_UPLOAD_COUNT = 16;

  /** After this many failures of an upload, the stream leaves its buffers to others. */
  private static final int MAX_FAILURE_COUNT = 3;

  private final StreamContext stream;
  private final BackgroundScheduler scheduler;

  /**
   * During a hold-down the stream takes only a free buffer. Otherwise failing streams would take
   * the buffers from each other without pause, and read an object from the targets each time.
   */
  private final Backoff backoff = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(1));

  private int maxUploadCount = MAX_UPLOAD_COUNT;

  public UploadBufferPolicy(StreamContext stream) {
    this.stream = stream;
    this.scheduler = stream.broker().scheduler();
  }

  /** Returns whether a stream with {@code uploadCount} uploads may request another buffer. */
  public boolean mayRequestBuffer(int uploadCount) {
    boolean isHeldDown = backoff.isHeldDown(stream.broker().clock().getTimeNanos());
    if (isHeldDown) {
      stream.timer().requestTick();
    }
    return uploadCount < maxUploadCount
        && (!isHeldDown || scheduler.hasFreeBuffer(WorkClass.UPLOAD));
  }

  /** Returns whether {@code firstUpload} fails while a task other than {@code ownTask} waits. */
  public boolean mustReleaseBuffers(ArchiveUpload firstUpload, BackgroundScheduler.Task ownTask) {
    return firstUpload.getFailureCount() >= MAX_FAILURE_COUNT
        && scheduler.isBufferNeededByOthers(WorkClass.UPLOAD, ownTask);
  }

  /** Starts a hold-down, and limits the stream to one upload until {@link #recordSuccess}. */
  public void recordRelease() {
    maxUploadCount = 1;
    backoff.startHoldDown(stream.broker().clock().getTimeNanos());
  }

  public void recordSuccess() {
    maxUploadCount = MAX_UPLOAD_COUNT;
    backoff.reset();
  }
}
