package io.orderbus.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.ProducerEvent;
import io.orderbus.examples.Message.NewOrder;
import io.orderbus.examples.Message.Side;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class MatchingEngineTest {
  private static final int GATEWAY_ID = 1;

  @Test
  void decodedEngineContinuesLikeTheOriginal() {
    var original = new MatchingEngine();
    original.applyEvent(createEvent(0, 1, ProducerEvent.Type.OPENED, 1));
    applyOrders(original, 0, 500);

    MatchingEngine decoded = MatchingEngine.decodeSnapshot(original.encodeSnapshot());
    for (MatchingEngine engine : List.of(original, decoded)) {
      applyOrders(engine, 500, 1000);
      engine.applyEvent(createEvent(1000, 2, ProducerEvent.Type.CLOSED, 1));
    }

    assertThat(decoded.getPendingReports(0))
        .hasSizeGreaterThan(1500)
        .containsExactlyElementsOf(original.getPendingReports(0));
  }

  @Test
  void ignoresTheEventsThatItsSnapshotReflects() {
    var original = new MatchingEngine();
    ProducerEvent opened = createEvent(0, 1, ProducerEvent.Type.OPENED, 1);
    original.applyEvent(opened);
    original.applyEvent(createEvent(0, 2, ProducerEvent.Type.CLOSED, 1));
    MatchingEngine decoded = MatchingEngine.decodeSnapshot(original.encodeSnapshot());

    decoded.applyEvent(opened);

    assertThat(decoded.encodeSnapshot()).isEqualTo(original.encodeSnapshot());
  }

  @Test
  void failsAtARecordWhoseEpochItNeverSawOpen() {
    assertThatThrownBy(() -> applyOrders(new MatchingEngine(), 0, 1))
        .hasMessageContaining("producerEpoch=1, which no applied event has opened");
  }

  @Test
  void rejectsASnapshotOfAnotherFormat() {
    assertThatThrownBy(() -> MatchingEngine.decodeSnapshot(new byte[64]))
        .hasRootCauseMessage("format version=0 is not 1");
  }

  private static void applyOrders(MatchingEngine engine, int startOffset, int endOffset) {
    var random = new SplittableRandom(startOffset);
    ByteBuffer buffer = ByteBuffer.allocate(MessageCodec.MAX_MESSAGE_BYTES);
    for (int offset = startOffset; offset < endOffset; offset++) {
      var order =
          new NewOrder(
              GATEWAY_ID,
              offset,
              random.nextBoolean() ? Side.BUY : Side.SELL,
              random.nextInt(95, 105),
              random.nextInt(1, 50));
      engine.applyRecord(offset, /* producerEpoch= */ 1, MessageCodec.encodeMessage(order, buffer));
    }
  }

  private static ProducerEvent createEvent(
      long offset, long eventId, ProducerEvent.Type type, long producerEpoch) {
    return new ProducerEvent(
        offset, eventId, 0, type, Gateway.getProducerName(GATEWAY_ID), producerEpoch, 0);
  }
}
