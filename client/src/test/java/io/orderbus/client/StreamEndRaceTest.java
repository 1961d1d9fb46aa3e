package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.internal.write.ProducerGate;
import io.orderbus.client.internal.write.WriteFormat;
import io.orderbus.client.internal.write.WriteRing;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

class StreamEndRaceTest extends SimulatedClientTestBase {
  /**
   * Emulates a thread that has passed the gate, and is preempted before it reads the generation.
   */
  @Test
  void rejectsAWriteThatIsPublishedAfterTheStreamHasEnded() {
    Producer producer = openProducer();
    WriteRing ring = FieldSupport.extraction().fieldValue("ring", WriteRing.class, producer);
    ProducerGate gate = FieldSupport.extraction().fieldValue("gate", ProducerGate.class, producer);
    int unpublishedBytes = 64;
    int unpublishedIndex = ring.tryClaim(unpublishedBytes);
    appendRecords(producer, 0, 1);
    stream.deleted = true;
    stream.holdBatches();
    runUntil(gate::isClosed);

    ring.getBuffer()
        .putInt(
            unpublishedIndex + unpublishedBytes + WriteFormat.GENERATION,
            gate.getGeneration(false));
    ring.discardRange(unpublishedIndex, unpublishedBytes);
    runForMillis(2000);

    assertThat(listener.results).containsExactly("0 rejected STREAM_ENDED");
  }
}
