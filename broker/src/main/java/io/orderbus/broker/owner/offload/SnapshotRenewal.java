package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a lifecycle rule from deleting a snapshot, and the records that it holds beyond the
 * retention. It does nothing while each snapshot's offset is younger than half the retention.
 */
final class SnapshotRenewal {
  private final StreamContext stream;
  private OptionalLong renewalNanos = OptionalLong.empty();

  SnapshotRenewal(StreamContext stream) {
    this.stream = stream;
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    if (metadata.getSnapshots().committed().isEmpty()) {
      return;
    }
    TickClock clock = stream.broker().clock();
    Retention retention = metadata.getRetention();
    long intervalNanos =
        Math.max(
            RefreshInterval.MIN_NANOS, TimeUnit.MILLISECONDS.toNanos(retention.maxAgeMillis()) / 2);
    if ((renewalNanos.isEmpty() || clock.hasElapsed(intervalNanos, renewalNanos.getAsLong()))
        && metadata.getSnapshots().committed().stream()
            .anyMatch(snapshot -> isOld(snapshot.upload().offset(), retention))) {
      renewalNanos = OptionalLong.of(clock.getTimeNanos());
      stream.broker().archive().renewObjects(stream.getStreamId());
    }
  }

  private static boolean isOld(long offset, Retention retention) {
    return retention.marks().stream()
        .anyMatch(
            mark ->
                mark.checkpoint().offset() >= offset
                    && retention.clockMillis() - mark.clockMillis()
                        >= retention.maxAgeMillis() / 2);
  }
}
