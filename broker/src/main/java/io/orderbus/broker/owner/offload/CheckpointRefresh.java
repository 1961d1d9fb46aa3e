package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Offloads a new checkpoint of an idle stream, before a lifecycle rule deletes the last one, and
 * when that is unreadable. A restore and an accepted loss need it. With a retention, each offload
 * also makes the {@link PageCopier} store the evicted producers again.
 */
final class CheckpointRefresh {
  private final StreamContext stream;
  private final Sequencer sequencer;

  /** The time of the last entry on the loop's clock, while all entries are offloaded. */
  private OptionalLong activityNanos = OptionalLong.empty();

  CheckpointRefresh(StreamContext stream, Sequencer sequencer) {
    this.stream = stream;
    this.sequencer = sequencer;
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    if (stream.log().getLastIndex() > metadata.offloadedIndex()) {
      activityNanos = OptionalLong.empty();
    } else if (stream.broker().unreadableHistory().isWatermarkUnreadable(metadata)
        || (metadata.getRetention().maxAgeMillis() != Retention.FOREVER
            && isIdleFor(RefreshInterval.computeNanos(metadata)))) {
      sequencer.orderBarrier();
      sequencer.orderCheckpoint();
    }
  }

  /**
   * Returns the time of the last committed entry on the loop's clock. Its timestamp covers the time
   * under earlier owners, unless it is in the future.
   */
  static long estimateLastEntryNanos(StreamContext stream) {
    long ageMicros =
        stream.broker().controllers().getClock().getTimeMicros()
            - stream.log().getCommitTimestampMicros();
    long ageNanos = Math.clamp(TimeUnit.MICROSECONDS.toNanos(ageMicros), 0, Long.MAX_VALUE / 4);
    return stream.broker().eventLoop().getTimeNanos() - ageNanos;
  }

  private boolean isIdleFor(long durationNanos) {
    if (activityNanos.isEmpty()) {
      activityNanos = OptionalLong.of(estimateLastEntryNanos(stream));
    }
    return stream.timer().hasReached(activityNanos.getAsLong() + durationNanos);
  }
}
