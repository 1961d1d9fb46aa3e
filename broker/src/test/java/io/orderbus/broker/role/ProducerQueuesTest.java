package io.orderbus.broker.role;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.BatchWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ProducerQueuesTest implements ProducerQueues.Sink {
  private record Batch(long producerEpoch, long sequence, int length) {}

  private static final int BUDGET_BYTES = 9 << 20;

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final ProducerQueues queues =
      new ProducerQueues(allocator, new QueueBudget(BUDGET_BYTES), this);
  private final List<Batch> acceptedBatches = new ArrayList<>();
  private long capacityBytes;

  @Override
  public boolean hasCapacity() {
    return capacityBytes > 0;
  }

  @Override
  public void acceptBatch(BatchReader batch) {
    capacityBytes -= batch.getLength();
    acceptedBatches.add(
        new Batch(batch.getProducerEpoch(), batch.getBaseSequence(), batch.getLength()));
  }

  @AfterEach
  void verifyNoBufferIsLeft() {
    queues.clear();
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  @Test
  void passesBatchWithoutCopyWhileSinkHasCapacity() {
    capacityBytes = 1;

    offerBatches(1, 1, 1, 100);

    assertThat(listSequences(1)).containsExactly(1L);
    assertThat(allocator.metric().usedHeapMemory()).isZero();
  }

  @Test
  void servesEqualBytesWhateverTheSizeAndOrderOfTheBatches() {
    offerBatches(1, 1, 12, 64_000);
    offerBatches(2, 1, 800, 1000);

    serveBytes(800_000);

    assertThat(countBytes(1)).isBetween(350_000L, 480_000L);
    assertThat(countBytes(2)).isBetween(350_000L, 480_000L);
    assertThat(listSequences(2)).startsWith(1L, 2L).isSorted();
  }

  @Test
  void dropsOnlyTheBatchesOfTheLargeProducer() {
    assertThat(offerBatches(1, 1, 100, 64_000)).isEqualTo(17);
    assertThat(offerBatches(2, 1, 10, 64_000)).isEqualTo(10);

    serveBytes(Long.MAX_VALUE);

    assertThat(offerBatches(1, 18, 18, 64_000)).isEqualTo(1);
    assertThat(listSequences(1)).hasSize(18).isSorted();
  }

  @Test
  void returnsTheBudgetOfClearedQueues() {
    offerBatches(1, 1, 100, 64_000);

    queues.clear();

    assertThat(offerBatches(1, 1, 100, 64_000)).isEqualTo(17);
  }

  @Test
  void queuesRetransmittedBatchesOnceAndRefusesAGap() {
    offerBatches(1, 1, 3, 100);

    assertThat(offerBatches(1, 5, 5, 100)).isZero();
    assertThat(offerBatches(1, 1, 4, 100)).isEqualTo(4);
    serveBytes(Long.MAX_VALUE);

    assertThat(listSequences(1)).containsExactly(1L, 2L, 3L, 4L);
  }

  /** The owner can have dropped a batch that a follower has passed on. */
  @Test
  void passesBatchAgainThatPrecedesTheQueue() {
    offerBatches(1, 1, 3, 100);
    serveBytes(1);

    offerBatches(1, 1, 3, 100);
    serveBytes(Long.MAX_VALUE);

    assertThat(listSequences(1)).containsExactly(1L, 1L, 2L, 3L);
  }

  private void serveBytes(long byteCount) {
    capacityBytes = byteCount;
    queues.serveQueues();
  }

  /** Offers one batch for each sequence, and returns how many were not dropped. */
  private long offerBatches(long producerEpoch, long firstSequence, long lastSequence, int length) {
    return LongStream.rangeClosed(firstSequence, lastSequence)
        .filter(sequence -> queues.offerBatch(createBatch(producerEpoch, sequence, length)))
        .count();
  }

  private static BatchReader createBatch(long producerEpoch, long sequence, int length) {
    ByteBuf buffer = Unpooled.buffer();
    BatchWriter writer = new BatchWriter();
    writer.begin(buffer, /* streamId= */ 1, producerEpoch, sequence);
    writer.addRecord(Unpooled.wrappedBuffer(new byte[length]), 0, length);
    writer.finish();
    BatchReader reader = new BatchReader().reset(buffer);
    reader.nextBatch();
    return reader;
  }

  private List<Long> listSequences(long producerEpoch) {
    return acceptedBatches.stream()
        .filter(batch -> batch.producerEpoch() == producerEpoch)
        .map(Batch::sequence)
        .toList();
  }

  private long countBytes(long producerEpoch) {
    return acceptedBatches.stream()
        .filter(batch -> batch.producerEpoch() == producerEpoch)
        .mapToLong(Batch::length)
        .sum();
  }
}
