package io.orderbus.broker.owner.offload;

import io.orderbus.archive.RefreshInterval;
import io.orderbus.broker.owner.ordering.Sequencer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.metadata.StreamAttribute.Retention;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.concurrent.TimeUnit;

/**
 * Offloads a new checkpoint of an idle stream, before a lifecycle rule deletes the last one, and
 * when that is unreadable. A restore and an accepted loss need it. With a retention, each offload
 * also makes the {@link PageCopier} store the evicted producers again.
 */
final class CheckpointRefresh {
  private final StreamContext stream;
  private final Sequencer sequencer;
  private long activityNanos;

  CheckpointRefresh(StreamContext stream, Sequencer sequencer) {
    this.stream = stream;
    this.sequencer = sequencer;
    this.activityNanos = stream.broker().clock().getTimeNanos();
  }

  void update() {
    StreamMetadata metadata = stream.getMetadata();
    if (stream.log().getLastIndex() > metadata.offloadedIndex()) {
      activityNanos = stream.broker().clock().getTimeNanos();
    } else if (stream.broker().unreadableHistory().isWatermarkUnreadable(metadata)
        || (metadata.getRetention().maxAgeMillis() != Retention.FOREVER
            && isIdleFor(RefreshInterval.computeNanos(metadata)))) {
      sequencer.orderBarrier();
      sequencer.orderCheckpoint();
    }
  }

  /** The timestamp covers the time under earlier owners, unless it is in the future. */
  private boolean isIdleFor(long durationNanos) {
    long ageMicros =
        stream.broker().controllers().getClock().getTimeMicros()
            - stream.log().getCommitTimestampMicros();
    return TimeUnit.MICROSECONDS.toNanos(ageMicros) >= durationNanos
        || stream.broker().clock().hasElapsed(durationNanos, activityNanos);
  }
}
