package io.orderbus.benchmark.aeron;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Connects producers directly to a sequencer, and drops messages between them. */
class AeronProducerTest {
  private static final long AFTER_TIMEOUT_NANOS = 10_000_000_000L;

  private final Sequencer sequencer = new Sequencer();
  private final List<String> answers = new ArrayList<>();
  private final AeronProducer producer = createProducer(1);

  @Test
  void numbersTheRecordsOfEachStreamWithoutGaps() {
    AeronProducer sameStream = createProducer(1);
    AeronProducer otherStream = createProducer(2);
    producer.addBatchRecord(ByteBuffer.allocate(40));
    appendRecord(producer, 1);
    appendRecord(producer, 2);
    appendRecord(otherStream, 3);
    appendRecord(sameStream, 4);

    List.of(producer, otherStream, sameStream).forEach(sender -> commitBatches(sender, 0));

    assertThat(answers).containsExactly("1@0", "2@2", "3@0", "4@3");
  }

  @Test
  void keepsTheOffsetOfABatchWhoseAcknowledgementWasLost() {
    appendRecord(producer, 1);
    producer.sendBatches((batch, _) -> sequencer.sequenceBatch(batch, 0) == 0, 0);
    appendRecord(producer, 2);
    commitBatches(producer, 0);
    assertThat(answers).isEmpty();

    commitBatches(producer, AFTER_TIMEOUT_NANOS);

    assertThat(answers).containsExactly("1@0", "2@1");
  }

  @Test
  void keepsTheOrderAfterALostBatch() {
    appendRecord(producer, 1);
    producer.sendBatches((_, _) -> true, 0);
    appendRecord(producer, 2);
    commitBatches(producer, 0);

    producer.rewindToUnacknowledged();
    commitBatches(producer, 0);

    assertThat(answers).containsExactly("1@0", "2@1");
  }

  private AeronProducer createProducer(long streamId) {
    return new AeronProducer(streamId, (id, offset) -> answers.add(id + "@" + offset));
  }

  private static void appendRecord(AeronProducer sender, long correlationId) {
    assertThat(sender.tryAppendRecord(ByteBuffer.allocate(40), correlationId)).isTrue();
  }

  private void commitBatches(AeronProducer sender, long nowNanos) {
    List<DirectBuffer> replies = new ArrayList<>();
    sender.sendBatches(
        (batch, _) -> {
          long baseOffset = sequencer.sequenceBatch(batch, 0);
          if (baseOffset != Sequencer.IGNORED) {
            UnsafeBuffer reply = new UnsafeBuffer(new byte[Messages.ACKNOWLEDGEMENT_BYTES]);
            reply.putBytes(0, batch, 0, Messages.BASE_OFFSET);
            reply.putLong(Messages.BASE_OFFSET, baseOffset);
            replies.add(reply);
          }
          return true;
        },
        nowNanos);
    replies.forEach(reply -> sender.handleAcknowledgement(reply, 0));
  }
}
