package io.orderbus.cli.client;

import io.orderbus.client.AppendResult;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The committed part of consecutive records of one producer epoch, which is always a prefix.
 *
 * @param lastOffset of the last committed record, or null if {@code recordCount} is 0
 */
record CommittedPrefix(long recordCount, @Nullable Long lastOffset) {
  /**
   * Finds the prefix of {@code totalCount} records by binary search. The first query is for the
   * last record: it is committed, or else that query ends the epoch, so the prefix cannot grow.
   *
   * @param outcomeByIndex returns the final outcome of a record, counted from 0
   */
  static CommittedPrefix search(
      long totalCount, LongFunction<AppendResult.Outcome> outcomeByIndex) {
    CommittedPrefix prefix = new CommittedPrefix(0, null);
    long firstRejectedIndex = totalCount;
    long index = totalCount - 1;
    while (prefix.recordCount < firstRejectedIndex) {
      if (outcomeByIndex.apply(index) instanceof AppendResult.Committed(long offset)) {
        prefix = new CommittedPrefix(index + 1, offset);
      } else {
        firstRejectedIndex = index;
      }
      index = (prefix.recordCount + firstRejectedIndex) >>> 1;
    }
    return prefix;
  }
}
