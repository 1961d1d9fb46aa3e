package io.orderbus.benchmark.aeron;

import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Gives the records of the cluster's log gapless offsets per stream, once each and in each
 * producer's order. It is deterministic, so the service and every reader agree. Not thread-safe.
 */
final class Sequencer {
  static final int MAX_UNACKNOWLEDGED_BATCHES = 1024;
  static final long IGNORED = -1;

  private final Long2LongCounterMap endOffsetsByStream = new Long2LongCounterMap(0);
  private final Long2ObjectHashMap<ProducerState> producersById = new Long2ObjectHashMap<>();

  private static final class ProducerState {
    final long[] baseOffsets = new long[MAX_UNACKNOWLEDGED_BATCHES];
    long batchCount;
  }

  /**
   * Returns the offset of the first record of the batch at {@code index}, which is the same for a
   * duplicate. Returns {@link #IGNORED} if the batch follows a gap or is already acknowledged.
   */
  long sequenceBatch(DirectBuffer buffer, int index) {
    ProducerState producer =
        producersById.computeIfAbsent(
            buffer.getLong(index + Messages.PRODUCER_ID), (long _) -> new ProducerState());
    long batchNumber = buffer.getLong(index + Messages.BATCH_NUMBER);
    if (batchNumber > producer.batchCount
        || batchNumber < producer.batchCount - MAX_UNACKNOWLEDGED_BATCHES) {
      return IGNORED;
    }
    int slot = (int) (batchNumber % MAX_UNACKNOWLEDGED_BATCHES);
    if (batchNumber == producer.batchCount) {
      producer.batchCount++;
      producer.baseOffsets[slot] =
          endOffsetsByStream.getAndAdd(
              buffer.getLong(index + Messages.STREAM_ID),
              buffer.getInt(index + Messages.RECORD_COUNT));
    }
    return producer.baseOffsets[slot];
  }
}
