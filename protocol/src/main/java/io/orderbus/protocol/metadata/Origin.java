package io.orderbus.protocol.metadata;

import io.orderbus.protocol.Limits;
import io.orderbus.protocol.codec.Since;
import io.orderbus.protocol.log.LogPosition;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A part of a stream that a restore or an accepted loss has ended: the entries before {@code end},
 * which are in the objects of {@code clusterId}. Entries that were stored from {@code end} on are
 * not in the stream.
 *
 * @param skipCount the stream skips {@link #SKIPPED_INDEX_COUNT} indexes this many times after
 *     {@code end}. It skips more than once to pass another cluster's generations: see {@link
 *     LostHistory}.
 * @param historyId that of the promotion's {@link ClusterTerm}, which tells two promotions at one
 *     end apart; otherwise 0
 */
public record Origin(
    String clusterId,
    LogPosition end,
    @Since(value = 4, fallback = "1") int skipCount,
    @Since(4) long historyId) {
  /**
   * The indexes that the stream skips at least after an origin. A producer epoch is a shifted
   * index, so none that was granted after {@code end} is ever granted again.
   */
  public static final long SKIPPED_INDEX_COUNT = 1L << 40;

  public Origin {
    Limits.checkName("cluster_id", clusterId);
  }

  public Origin(String clusterId, LogPosition end) {
    this(clusterId, end, /* skipCount= */ 1, /* historyId= */ 0);
  }

  public Origin withClusterId(String newClusterId) {
    return new Origin(newClusterId, end, skipCount, historyId);
  }

  /** Returns the length of the common prefix. The two can be in different buckets. */
  public static int countCommon(List<Origin> first, List<Origin> second) {
    int count = 0;
    while (count < Math.min(first.size(), second.size())
        && first.get(count).withClusterId(second.get(count).clusterId).equals(second.get(count))) {
      count++;
    }
    return count;
  }

  /** Returns the sum of the skip counts, which orders the generations of a stream. */
  public static int countSkips(List<Origin> origins) {
    return origins.stream().mapToInt(Origin::skipCount).sum();
  }

  /** Returns the {@link #countSkips} of the generation that follows each of {@code origins}. */
  public static List<Integer> listGenerationIds(List<Origin> origins) {
    return IntStream.rangeClosed(1, origins.size())
        .mapToObj(count -> countSkips(origins.subList(0, count)))
        .toList();
  }

  /** Returns whether the old primary may have committed entries from {@code end} on. */
  public boolean isPromotion() {
    return historyId != 0;
  }

  /** Returns the position of the entry that follows this origin's last. */
  public LogPosition getNextStart() {
    return new LogPosition(end.index() + skipCount * SKIPPED_INDEX_COUNT, end.offset());
  }
}
