package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.protocol.message.SuspendReason;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal has a present cause, and names it. */
class FalseRefusalTest extends SimulatedClientTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 15_000})
  void commitsOnceTheRightHasReturned(int idleMillis) {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.PERMISSION_DENIED);
    runForMillis(3000);
    resumeBrokers();
    runForMillis(idleMillis);

    appendRecords(producer, 0, 1);
    runForMillis(250);

    assertThat(listener.results).isEqualTo(formatCommits(1));
  }

  @Test
  void namesTheDenialOnlyWhileItLasts() {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.PERMISSION_DENIED);
    runForMillis(3000);
    appendRecords(producer, 0, 1);
    runForMillis(3000);

    suspendBrokers(SuspendReason.UNAVAILABLE);
    appendRecords(producer, 1, 2);
    runForMillis(1500);

    assertThat(listener.results)
        .containsExactly("0 rejected PERMISSION_DENIED", "1 rejected UNAVAILABLE");
  }

  @Test
  void leavesAStalledBrokerInTimeWithManyStreams() {
    for (int index = 0; index < 800; index++) {
      await(client.getEndOffsetAsync(ScriptedStream.NAME + index));
    }
    Producer producer = openProducer();
    brokers.get(0).dropsBatches = true;

    appendRecords(producer, 0, 1);
    runForMillis(2000);

    assertThat(listener.results).isEqualTo(formatCommits(1));
  }

  @Test
  void leavesABrokerThatDropsEveryBatchAsOverloaded() {
    Producer producer = openProducer();
    brokers.get(0).dropsBatches = true;

    appendRecords(producer, 0, 1);
    for (int count = 0; count < 50; count++) {
      brokers.get(0).suspend(SuspendReason.OVERLOADED);
      runForMillis(15);
      brokers.get(0).resume();
      runForMillis(5);
    }

    assertThat(listener.results).isEqualTo(formatCommits(1));
  }

  @Test
  void commitsInOrderABurstThatExceedsTheRing() {
    Producer producer = openProducer();
    Producer other = await(client.openProducerAsync(ScriptedStream.NAME, "other"));
    int writeCount = 48;
    for (int id = 0; id < writeCount; id++) {
      // A small write would still fit into the ring.
      ByteBuffer payload = ByteBuffer.allocate(id % 2 == 0 ? 1_000_000 : 1);
      assertThat(producer.tryAppendRecord(payload, id)).isEqualTo(AppendStatus.ACCEPTED);
    }
    var otherResult = other.appendRecordAsync(new byte[1_000_000]);
    runForMillis(1);
    appendRecords(producer, writeCount, writeCount + 1);
    runForMillis(200);

    assertThat(await(otherResult)).isInstanceOf(AppendResult.Committed.class);
    assertThat(listener.results).hasSize(writeCount + 1);
    for (int id = 0; id <= writeCount; id++) {
      assertThat(listener.results.get(id)).startsWith(id + " committed");
    }
  }
}
