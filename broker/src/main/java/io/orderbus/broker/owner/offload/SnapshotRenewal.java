package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.archive.renewal.RenewalRequest;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a lifecycle rule from deleting a snapshot, and the records that it holds beyond the
 * retention. It repeatedly requests a pass over their objects, which copies those that are older
 * than half the retention. The bucket has the ages, so a new owner continues where the last ended.
 */
final class SnapshotRenewal {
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

  SnapshotRenewal(StreamContext stream) {
    this.stream = stream;
    this.clock = stream.broker().clock();
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    LogPosition heldStart = findHeldStart(metadata).orElse(null);
    if (heldStart == null) {
      close();
      return;
    }
    long dueAgeNanos =
        Math.max(
            RefreshInterval.MIN_NANOS,
            TimeUnit.MILLISECONDS.toNanos(metadata.getRetention().maxAgeMillis()) / 2);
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
      stream.broker().archive().renewObjects(metadata, request);
    }
  }

  void close() {
    if (passStart != null) {
      passStart = null;
      stream.broker().archive().cancelRenewal(stream.getStreamId());
    }
  }

  /** Returns the position at which the snapshots stop the expiry, if there are both. */
  private static Optional<LogPosition> findHeldStart(StreamMetadata metadata) {
    Retention retention = metadata.getRetention();
    if (retention.maxAgeMillis() == Retention.FOREVER
        || metadata.getSnapshots().lastSnapshotId() == 0) {
      return Optional.empty();
    }
    return metadata.getSnapshots().listLiveUploads().stream()
        .map(SnapshotUpload::offset)
        .min(Long::compare)
        .map(
            snapshotOffset ->
                retention.marks().stream()
                    .map(Retention.Mark::checkpoint)
                    .takeWhile(checkpoint -> checkpoint.offset() < snapshotOffset)
                    .reduce(metadata.getRetainedStart(), (_, later) -> later));
  }
}
