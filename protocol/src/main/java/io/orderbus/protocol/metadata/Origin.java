package io.orderbus.protocol.metadata;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.log.LogPosition;

/**
 * A part of a stream that a restore or an accepted loss has ended: the entries before {@code end},
 * which are in the objects of {@code clusterId}. Entries that were stored from {@code end} on are
 * not in the stream.
 */
public record Origin(String clusterId, LogPosition end) {
  /**
   * The indexes that the stream skips after an origin. A producer epoch is a shifted index, so none
   * that was granted after {@code end} is ever granted again.
   */
  public static final long SKIPPED_INDEX_COUNT = 1L << 40;

  public Origin {
    Limits.checkName("cluster_id", clusterId);
  }

  /** Returns the position of the entry that follows this origin's last. */
  public LogPosition getNextStart() {
    return new LogPosition(end.index() + SKIPPED_INDEX_COUNT, end.offset());
  }
}
