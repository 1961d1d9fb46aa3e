package io.orderbus.broker.log;

import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.CommittedBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * The offsets of the batches that a broker has committed most recently, on all its streams. A
 * producer that moves to this broker gets its missing acknowledgements from here, without a read of
 * the log. The index is a ring, in which each slot links to the previous batch of its producer.
 */
final class BatchIndex {
  /** The position of a batch that was never added. */
  static final long NO_POSITION = -1;

  /** 16 MiB of heap. That exceeds the write timeout at 500,000 batches per second. */
  private static final int MAX_SLOT_COUNT = 1 << 20;

  /** A slot takes 16 bytes, so the index is at most a sixteenth of the tail cache. */
  private static final int CACHE_BYTES_PER_SLOT = 256;

  /** Bounds the time of one lookup. A client sends at most about 2,000 batches per second. */
  private static final int MAX_LOOKUP_SLOT_COUNT = 1 << 14;

  private final long[] baseOffsets;
  private final int[] recordCounts;

  /** The number of positions back to the producer's previous batch, or 0 if it is unknown. */
  private final int[] previousDistances;

  private long nextPosition;

  BatchIndex(long cacheBytes) {
    int slotCount =
        Integer.highestOneBit(Math.clamp(cacheBytes / CACHE_BYTES_PER_SLOT, 1, MAX_SLOT_COUNT));
    baseOffsets = new long[slotCount];
    recordCounts = new int[slotCount];
    previousDistances = new int[slotCount];
  }

  /** Adds {@code batch}, which is the last committed one of {@code producer}. */
  void addBatch(Producer producer, BatchReader batch, long baseOffset) {
    long previousPosition = producer.getIndexPosition();
    int slot = getSlot(nextPosition);
    baseOffsets[slot] = baseOffset;
    recordCounts[slot] = batch.getRecordCount();
    previousDistances[slot] =
        isRetained(previousPosition) ? (int) (nextPosition - previousPosition) : 0;
    producer.setIndexPosition(nextPosition++);
  }

  /** See {@link StreamLog#findBatches}. {@code producer} is a row of the committed table. */
  List<CommittedBatch> findBatches(Producer producer, long firstSequence, long lastSequence) {
    List<CommittedBatch> batches = new ArrayList<>();
    long position = producer.getIndexPosition();
    // A producer's sequences are consecutive, also across its epochs.
    long baseSequence = producer.getLastSequence() + 1;
    for (int count = 0;
        count < MAX_LOOKUP_SLOT_COUNT && baseSequence > firstSequence && isRetained(position);
        count++) {
      int slot = getSlot(position);
      baseSequence -= recordCounts[slot];
      if (baseSequence <= lastSequence) {
        batches.add(new CommittedBatch(baseSequence, recordCounts[slot], baseOffsets[slot]));
      }
      position = previousDistances[slot] == 0 ? NO_POSITION : position - previousDistances[slot];
    }
    return baseSequence == firstSequence ? batches.reversed() : List.of();
  }

  private boolean isRetained(long position) {
    return position != NO_POSITION && nextPosition - position <= baseOffsets.length;
  }

  private int getSlot(long position) {
    return (int) position & (baseOffsets.length - 1);
  }
}
