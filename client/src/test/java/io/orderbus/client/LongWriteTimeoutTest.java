package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.ClientMessage;
import io.orderbus.protocol.message.SuspendReason;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongWriteTimeoutTest extends SimulatedClientTestBase {
  @Override
  Duration getWriteTimeout() {
    return Duration.ofMinutes(5);
  }

  @Test
  void transmitsALargeBatchOnceThroughASlowLink() {
    Producer producer = openProducer();
    stream.holdBatches();

    producer.tryAppendRecord(ByteBuffer.allocate(1 << 20), 0);
    // The transfer time at 8 Mbit/s. The simulated network cannot deliver a part of a frame.
    runForMillis(1050);
    stream.releaseBatches(1);
    runForMillis(3000);

    assertThat(brokers.stream().mapToInt(broker -> broker.receivedBatches.size()).sum()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWhenALostAcknowledgementIsColdOrExpired(boolean expired) {
    Producer producer = openProducer();
    for (ScriptedBroker broker : brokers) {
      broker.unreadableBatchReply =
          expired
              ? new ClientMessage.ProducerExpired(ScriptedStream.STREAM_ID, 1, 0)
              : new ClientMessage.ProducerSuspended(
                  ScriptedStream.STREAM_ID, 1, SuspendReason.SEARCHING);
    }
    stream.setFirstReadableOffset(1);
    appendRecords(producer, 0, 1);
    runForMillis(2500);

    appendRecords(producer, 1, 2);
    runForMillis(10);
    assertThat(listener.results).containsExactly("0 unknown", "1 committed 1");

    stream.setFirstReadableOffset(0);
    runForMillis(10);
    assertThat(listener.results).endsWith("0 committed 0");
  }
}
