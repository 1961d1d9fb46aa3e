package io.orderbus.broker.owner.mirror;

import io.orderbus.broker.log.StreamLog;
import io.orderbus.broker.primary.Feed;
import io.orderbus.broker.primary.StandbyMonitor;
import io.orderbus.node.ClusterClock;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Computes how far a mirror is behind: the age of the newest state of the primary that it has
 * committed completely. That is what a promotion would lose, so it grows while the link is down,
 * even if the stream is idle.
 */
final class MirrorLag {
  private static final long MAX_LAG_MICROS = TimeUnit.MICROSECONDS.convert(StandbyMonitor.MAX_LAG);

  private final StreamLog log;
  private final ClusterClock clock;
  private final long startMicros;

  /** The running feed, once it has sent a status. */
  private @Nullable Feed feed;

  private @Nullable LogPosition primaryEnd;

  /** The last time at which a feed showed the log to be complete, or 0. */
  private long completeMicros;

  MirrorLag(StreamLog log, ClusterClock clock) {
    this.log = log;
    this.clock = clock;
    this.startMicros = clock.getTimeMicros();
  }

  void handleStatus(Feed source, LogPosition end) {
    completeMicros = getCompleteMicros();
    feed = source;
    primaryEnd = end;
  }

  void handleFeedEnd() {
    completeMicros = getCompleteMicros();
    feed = null;
  }

  boolean isCaughtUp() {
    return feed != null && primaryEnd != null && primaryEnd.index() <= log.getCommitIndex() + 1;
  }

  /** Returns whether a feed shows a small lag. A busy stream is never exactly caught up. */
  boolean isWithinLimit() {
    return isCaughtUp() || (feed != null && log.getCommitIndex() > 0 && !isExcessive());
  }

  boolean isExcessive() {
    return computeLag().ageMicros() >= MAX_LAG_MICROS;
  }

  Lag computeLag() {
    long nowMicros = clock.getTimeMicros();
    long entryMicros = log.getCommitTimestampMicros();
    long knownMicros =
        Math.max(getCompleteMicros(), clock.isInFuture(entryMicros) ? 0 : entryMicros);
    // The last entry of an idle stream is old, which a new owner must not report before it has
    // asked.
    if (knownMicros == 0 || (primaryEnd == null && nowMicros - startMicros < MAX_LAG_MICROS)) {
      knownMicros = Math.max(knownMicros, startMicros);
    }
    return new Lag(
        primaryEnd == null ? 0 : Math.max(0, primaryEnd.offset() - log.getCommitOffset()),
        Math.max(0, nowMicros - knownMicros));
  }

  private long getCompleteMicros() {
    return feed != null && isCaughtUp()
        ? Math.max(completeMicros, feed.getClockMicros())
        : completeMicros;
  }
}
