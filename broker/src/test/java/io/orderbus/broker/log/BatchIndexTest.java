package io.orderbus.broker.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.log.CommittedBatch;
import io.orderbus.protocol.log.Entry;
import org.junit.jupiter.api.Test;

class BatchIndexTest {
  private static final int SLOT_COUNT = 16;

  private final TestLog source = new TestLog(new TailCache(256 * SLOT_COUNT));
  private final StreamLog log = source.log;
  private final long epoch = source.openProducer("gateway");

  @Test
  void findsCommittedBatchesOfOneProducerAcrossItsEpochs() {
    long otherEpoch = source.openProducer("other");
    source.appendBatch(epoch, 1, 2);
    source.appendBatch(otherEpoch, 1, 10);
    source.appendBatch(epoch, 3, 3);
    source.commitAll();
    long nextEpoch = source.openProducer("gateway");
    source.appendBatch(nextEpoch, 6, 1);
    source.commitAll();
    source.appendBatch(nextEpoch, 7, 1);

    assertThat(log.findBatches("gateway", 1, 5))
        .containsExactly(new CommittedBatch(1, 2, 0), new CommittedBatch(3, 3, 12));
    assertThat(log.findBatches("gateway", 6, 7)).containsExactly(new CommittedBatch(6, 1, 15));
  }

  @Test
  void findsNothingUnlessABatchStartsAtFirstSequence() {
    source.appendBatch(epoch, 1, 2);
    source.appendBatch(epoch, 3, 2);
    source.commitAll();

    assertThat(log.findBatches("gateway", 2, 4)).isEmpty();
    assertThat(log.findBatches("gateway", 5, 9)).isEmpty();
    assertThat(log.findBatches("gateway", 0, 4)).isEmpty();
    assertThat(log.findBatches("unknown", 1, 4)).isEmpty();
  }

  @Test
  void findsNothingInOverwrittenSlot() {
    long otherEpoch = source.openProducer("other");
    source.appendBatch(epoch, 1, 1);
    source.appendBatch(epoch, 2, 1);
    for (int sequence = 1; sequence < SLOT_COUNT; sequence++) {
      source.appendBatch(otherEpoch, sequence, 1);
    }
    source.commitAll();

    assertThat(log.findBatches("gateway", 1, 2)).isEmpty();
    assertThat(log.findBatches("gateway", 2, 2)).containsExactly(new CommittedBatch(2, 1, 1));
  }

  @Test
  void findsNothingBeforeInstalledCheckpoint() {
    TestLog follower = new TestLog(new TailCache(256 * SLOT_COUNT));
    follower.appendBatch(follower.openProducer("gateway"), 1, 1);
    follower.commitAll();
    source.appendBatch(epoch, 1, 1);
    source.appendBatch(epoch, 2, 1);
    source.commitAll();
    Entry checkpoint = log.createCheckpoint();
    follower.log.installCheckpoint(checkpoint);
    checkpoint.bytes().release();
    follower.appendBatch(epoch, 3, 1);
    follower.commitAll();

    assertThat(follower.log.findBatches("gateway", 2, 3)).isEmpty();
    assertThat(follower.log.findBatches("gateway", 3, 3))
        .containsExactly(new CommittedBatch(3, 1, 2));
  }
}
