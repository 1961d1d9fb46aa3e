package io.orderbus.protocol.message;

import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.codec.TypeId;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;

/**
 * Messages between a broker of a standby cluster and one of its primary. The standby opens the
 * connection. A feed delivers one stream's committed entries of every type, and ends with its
 * connection.
 */
public sealed interface FeedMessage extends Message {
  /**
   * Standby to primary, first on each connection, and then as it commits entries. All feeds of the
   * connection share the credit. The primary sends an entry while it is positive, and subtracts the
   * entry's length.
   */
  @Since(4)
  @TypeId(241)
  record GrantFeedCredit(int creditBytes) implements FeedMessage {}

  /**
   * Standby to primary: starts a feed, if the receiver serves the stream as the owner of {@code
   * epoch}. A stream's origins change only with its epoch, so the standby knows which history it
   * gets.
   *
   * @param feedId unique within the connection
   * @param featureLevel the standby's level, or 0 from an earlier release. The feed ends once the
   *     primary's level is higher.
   */
  @Since(4)
  @TypeId(242)
  record StartFeed(
      int feedId, int streamId, int epoch, LogPosition start, @Since(6) int featureLevel)
      implements FeedMessage {
    public StartFeed {
      if (start.index() < 1 || start.offset() < 0) {
        throw new IllegalArgumentException("start=%s has no index or offset".formatted(start));
      }
    }
  }

  /** Standby to primary: ends a feed. */
  @Since(4)
  @TypeId(243)
  record StopFeed(int feedId) implements FeedMessage {}

  /** Primary to standby: the next entry of a feed. */
  @Since(4)
  @TypeId(244)
  record FeedEntry(int feedId, Entry entry) implements FeedMessage {}

  /**
   * Primary to standby: the position after the stream's last committed entry. It needs no credit.
   */
  @Since(4)
  @TypeId(245)
  record FeedStatus(int feedId, LogPosition end) implements FeedMessage {}

  /**
   * Primary to standby, at least every 100 ms while the connection has a feed: the last {@link
   * FeedStatus} of each feed is still true at this cluster time.
   */
  @Since(4)
  @TypeId(246)
  record FeedClock(long timeMicros) implements FeedMessage {}

  /** Primary to standby: the feed has ended, or never started. */
  @Since(4)
  @TypeId(247)
  record FeedEnded(int feedId, String cause) implements FeedMessage {}
}
