package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.metadata.SnapshotUpload;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamAttribute.Snapshots;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a lifecycle rule from deleting a snapshot, and the records that it holds beyond the
 * retention. It does nothing while each snapshot and its offset are known to be younger than half
 * the retention.
 */
final class SnapshotRenewal {
  private final StreamContext stream;
  private OptionalLong renewalNanos = OptionalLong.empty();
  private boolean isRenewing;

  SnapshotRenewal(StreamContext stream) {
    this.stream = stream;
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    if (!needsRenewal(metadata)) {
      close();
      return;
    }
    TickClock clock = stream.broker().clock();
    long intervalNanos =
        Math.max(
            RefreshInterval.MIN_NANOS,
            TimeUnit.MILLISECONDS.toNanos(metadata.getRetention().maxAgeMillis()) / 2);
    if (renewalNanos.isEmpty() || clock.hasElapsed(intervalNanos, renewalNanos.getAsLong())) {
      renewalNanos = OptionalLong.of(clock.getTimeNanos());
      isRenewing = true;
      stream.broker().archive().renewObjects(metadata);
    }
  }

  void close() {
    if (isRenewing && stream.broker().archive().cancelRenewal(stream.getStreamId())) {
      renewalNanos = OptionalLong.empty();
    }
    isRenewing = false;
  }

  private boolean needsRenewal(StreamMetadata metadata) {
    Retention retention = metadata.getRetention();
    Snapshots snapshots = metadata.getSnapshots();
    if (retention.maxAgeMillis() == Retention.FOREVER || snapshots.lastSnapshotId() == 0) {
      return false;
    }
    String clusterId = stream.broker().config().clusterId();
    return snapshots.committed().stream()
            .anyMatch(snapshot -> !snapshot.clusterId().equals(clusterId))
        || snapshots.listLiveUploads().stream()
            .anyMatch(upload -> isOld(upload, retention) || holdsOrigin(upload, metadata));
  }

  /** The age of an earlier cluster's objects is unknown. */
  private boolean holdsOrigin(SnapshotUpload upload, StreamMetadata metadata) {
    String clusterId = stream.broker().config().clusterId();
    return !metadata.getOrigins().isEmpty()
        && StreamDescriptor.of(clusterId, metadata).listRetainedRanges().stream()
            .anyMatch(
                range ->
                    !range.clusterId().equals(clusterId)
                        && upload.offset() <= range.end().offset());
  }

  /**
   * The retention's clock can lag without a bound, which the timestamp covers. The records before
   * the first mark can have any age.
   */
  private boolean isOld(SnapshotUpload upload, Retention retention) {
    long ageMicros =
        stream.broker().controllers().getClock().getTimeMicros() - upload.timestampMicros();
    long maxAgeMillis = retention.maxAgeMillis() / 2;
    return TimeUnit.MICROSECONDS.toMillis(ageMicros) >= maxAgeMillis
        || retention.marks().stream()
            .noneMatch(mark -> mark.checkpoint().offset() < upload.offset())
        || retention.marks().stream()
            .anyMatch(
                mark ->
                    mark.checkpoint().offset() >= upload.offset()
                        && retention.clockMillis() - mark.clockMillis() >= maxAgeMillis);
  }
}
