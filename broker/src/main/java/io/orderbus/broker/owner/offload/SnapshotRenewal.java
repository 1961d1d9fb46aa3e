package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.archive.renewal.RenewalRequest;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lifecycle rule from deleting a snapshot, and the records that it holds beyond the
 * retention. It repeatedly requests a pass over their objects, which copies those that are older
 * than half the retention. The bucket has the ages, so a new owner continues where the last ended.
 */
public final class SnapshotRenewal {
  /** An object waits for its pass for at most the due age divided by this. */
  private static final int PASSES_PER_DUE_AGE = 4;

  private static final long MAX_PASS_INTERVAL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final StreamContext stream;
  private final TickClock clock;

  /** That of the last pass; null while no snapshot needs a renewal. */
  private @Nullable LogPosition passStart;

  private long passNanos;

  /** The time of the last pass that included the objects of unknown age. */
  private long fullPassNanos;

  // A mirror's last committed entry, and its time on the loop's clock.
  private long lastEntryIndex = -1;
  private long lastEntryNanos;

  public SnapshotRenewal(StreamContext stream) {
    this.stream = stream;
    this.clock = stream.broker().clock();
  }

  /** Call it at each tick of a stream that takes appends. */
  void update() {
    StreamMetadata metadata = stream.getMetadata();
    renewFrom(findHeldStart(metadata, metadata.getRetention().marks()).orElse(null));
  }

  /**
   * Call it at each tick of a mirror. That depends on the primary for its expiries, and for the
   * checkpoints and pages of an idle stream. So it renews all that it retains once those are
   * overdue.
   *
   * @param marks the primary's, which show what it will expire; without them, more is renewed
   */
  public void updateMirror(List<Retention.Mark> marks) {
    StreamMetadata metadata = stream.getMetadata();
    renewFrom(
        metadata.getRetention().maxAgeMillis() != Retention.FOREVER && isEntryOverdue()
            ? metadata.getRetainedStart()
            : findHeldStart(metadata, marks).orElse(null));
  }

  /** The primary's {@link CheckpointRefresh} adds an entry within the due age. */
  private boolean isEntryOverdue() {
    if (lastEntryIndex != stream.log().getCommitIndex()) {
      lastEntryIndex = stream.log().getCommitIndex();
      lastEntryNanos = CheckpointRefresh.estimateLastEntryNanos(stream);
    }
    long dueAgeNanos = getDueAgeNanos();
    return stream
        .timer()
        .hasReached(lastEntryNanos + dueAgeNanos + dueAgeNanos / PASSES_PER_DUE_AGE);
  }

  private long getDueAgeNanos() {
    long maxAgeMillis = stream.getMetadata().getRetention().maxAgeMillis();
    return Math.max(RefreshInterval.MIN_NANOS, TimeUnit.MILLISECONDS.toNanos(maxAgeMillis) / 2);
  }

  private void renewFrom(@Nullable LogPosition heldStart) {
    if (heldStart == null) {
      close();
      return;
    }
    long dueAgeNanos = getDueAgeNanos();
    long intervalNanos = Math.min(dueAgeNanos / PASSES_PER_DUE_AGE, MAX_PASS_INTERVAL_NANOS);
    boolean isFull =
        passStart == null
            || heldStart.index() < passStart.index()
            || stream.timer().hasElapsed(dueAgeNanos, fullPassNanos);
    if (isFull || stream.timer().hasElapsed(intervalNanos, passNanos)) {
      stream.timer().requestTick();
      passStart = heldStart;
      passNanos = clock.getTimeNanos();
      fullPassNanos = isFull ? passNanos : fullPassNanos;
      var request =
          new RenewalRequest(heldStart, TimeUnit.NANOSECONDS.toMillis(dueAgeNanos), isFull);
      stream.broker().archive().renewObjects(stream.getMetadata(), request);
    }
  }

  public void close() {
    if (passStart != null) {
      passStart = null;
      stream.broker().archive().cancelRenewal(stream.getStreamId());
    }
  }

  /** Returns the position at which the snapshots stop the expiry, if there are both. */
  private static Optional<LogPosition> findHeldStart(
      StreamMetadata metadata, List<Retention.Mark> marks) {
    if (metadata.getRetention().maxAgeMillis() == Retention.FOREVER
        || metadata.getSnapshots().lastSnapshotId() == 0) {
      return Optional.empty();
    }
    return metadata.getSnapshots().listLiveUploads().stream()
        .map(SnapshotUpload::offset)
        .min(Long::compare)
        .map(
            snapshotOffset ->
                marks.stream()
                    .map(Retention.Mark::checkpoint)
                    .takeWhile(checkpoint -> checkpoint.offset() < snapshotOffset)
                    .reduce(metadata.getRetainedStart(), (_, later) -> later));
  }
}
