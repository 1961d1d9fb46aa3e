package io.orderbus.broker.role;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.protocol.log.BatchReader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;

/**
 * Passes batches to a {@link Sink}. While that is full, it queues them by producer epoch, and
 * serves the queues by deficit round robin. So each producer gets the same share of bytes, and a
 * small one does not wait behind a large one. Batches of one epoch keep their order.
 */
public final class ProducerQueues {
  /** The bottleneck behind the queues. */
  public interface Sink {
    boolean hasCapacity();

    /** Takes the current batch of {@code batch}, which is valid only during the call. */
    void acceptBatch(BatchReader batch);
  }

  private record Key(int streamId, long producerEpoch) {}

  private static final class ProducerQueue {
    final Queue<ByteBuf> batches = new ArrayDeque<>();
    long reservedBytes;

    // The queued batches have these sequences and all between them.
    long firstSequence;
    long lastSequence;

    /** The queue is served while this is positive. A large batch makes it skip rounds. */
    long creditBytes = QUANTUM_BYTES;
  }

  private static final int QUANTUM_BYTES = 4 << 10;

  /** The heap that a queued batch uses, which is charged with its length. */
  private static final int BATCH_OVERHEAD_BYTES = 128;

  private final ByteBufAllocator allocator;
  private final QueueBudget budget;
  private final Sink sink;
  private final BatchReader batchReader = new BatchReader();

  /** The queues that have a batch, in the order of their turns. */
  private final SequencedMap<Key, ProducerQueue> queues = new LinkedHashMap<>();

  public ProducerQueues(ByteBufAllocator allocator, QueueBudget budget, Sink sink) {
    this.allocator = allocator;
    this.budget = budget;
    this.sink = sink;
  }

  public boolean isEmpty() {
    return queues.isEmpty();
  }

  /**
   * Passes on or queues the current batch. Returns false if it was dropped, because it or an
   * earlier one exceeded its producer's part of the budget.
   */
  public boolean offerBatch(BatchReader batch) {
    if (queues.isEmpty() && sink.hasCapacity()) {
      sink.acceptBatch(batch);
      return true;
    }
    Key key = new Key(batch.getStreamId(), batch.getProducerEpoch());
    ProducerQueue queue = queues.get(key);
    if (queue != null && batch.getBaseSequence() < queue.firstSequence) {
      // The producer retransmits, so the queued batches will arrive again, after this one.
      releaseBatches(queue);
      queues.remove(key);
      queue = null;
    }
    if (queue != null && batch.getBaseSequence() != queue.lastSequence + 1) {
      return batch.getBaseSequence() <= queue.lastSequence;
    }
    int chargeBytes = batch.getLength() + BATCH_OVERHEAD_BYTES;
    if (!budget.tryReserve(chargeBytes, queue == null ? 0 : queue.reservedBytes)) {
      return false;
    }
    if (queue == null) {
      queue = new ProducerQueue();
      queue.firstSequence = batch.getBaseSequence();
      queues.put(key, queue);
    }
    ByteBuf copy = allocator.buffer(batch.getLength());
    batch.copyBatchTo(copy);
    queue.batches.add(copy);
    queue.reservedBytes += chargeBytes;
    queue.lastSequence = batch.getLastSequence();
    return true;
  }

  /** Passes on queued batches until the sink is full. Call it when the sink has gained capacity. */
  public void serveQueues() {
    while (!queues.isEmpty() && sink.hasCapacity()) {
      Key key = queues.firstEntry().getKey();
      ProducerQueue queue = queues.firstEntry().getValue();
      if (queue.creditBytes <= 0) {
        queue.creditBytes += QUANTUM_BYTES;
        queues.putLast(key, queue);
        continue;
      }
      ByteBuf batch = removeBatch(queue);
      queue.creditBytes -= batch.readableBytes();
      if (queue.batches.isEmpty()) {
        queues.remove(key);
      }
      batchReader.reset(batch).nextBatch();
      queue.firstSequence = batchReader.getLastSequence() + 1;
      sink.acceptBatch(batchReader);
      batch.release();
    }
  }

  /** Drops all queued batches. The caller makes their producers retransmit. */
  public void clear() {
    queues.values().forEach(this::releaseBatches);
    queues.clear();
  }

  private void releaseBatches(ProducerQueue queue) {
    while (!queue.batches.isEmpty()) {
      removeBatch(queue).release();
    }
  }

  private ByteBuf removeBatch(ProducerQueue queue) {
    ByteBuf batch = queue.batches.remove();
    int chargeBytes = batch.readableBytes() + BATCH_OVERHEAD_BYTES;
    queue.reservedBytes -= chargeBytes;
    budget.releaseBytes(chargeBytes);
    return batch;
  }
}
