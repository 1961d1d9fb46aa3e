package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.message.SuspendReason;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that are shorter than the write timeout, or that spare a broker: every write commits. */
class ProducerFailoverTest extends SimulatedClientTestBase {
  @Test
  void retransmitsUnchangedBatchesAfterOwnerFailover() {
    Producer producer = openProducer();
    stream.holdBatches();
    appendRecords(producer, 0, 2);
    runForMillis(5);
    suspendBrokers(SuspendReason.UNAVAILABLE);
    stream.releaseBatches(0);
    runForMillis(5);
    appendRecords(producer, 2, 4);
    runForMillis(1300);
    List<ByteBuf> received = brokers.get(0).receivedBatches;
    assertThat(received).hasSize(1);

    resumeBrokers();
    runForMillis(10);
    assertThat(listener.results).isEqualTo(formatCommits(4));
    assertThat(received.get(1)).isEqualTo(received.get(0));
    assertThat(getSessionCounts()).containsExactly(1, 0, 0);
  }

  @Test
  void resumesBacklogWithSlowStartThatEndsWithoutAcknowledgements() {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.UNAVAILABLE);
    runForMillis(5);
    for (int correlationId = 0; correlationId < 100; correlationId++) {
      producer.tryAppendRecord(ByteBuffer.allocate(10_000), correlationId);
    }
    stream.holdBatches();

    resumeBrokers();
    runForMillis(3);
    assertThat(stream.getHeldBytes()).isBetween(32L << 10, 128L << 10);
    runForMillis(70);
    assertThat(stream.getHeldBytes()).isGreaterThan(1_000_000);
    stream.releaseBatches(Integer.MAX_VALUE);
    runForMillis(10);
    assertThat(listener.results).isEqualTo(formatCommits(100));
  }

  /** At 40 MB/s, a slow start from 32 KiB would take as long again as the handover. */
  @Test
  void transmitsTheBacklogOfAHandoverAtOnce() {
    Producer producer = openProducer();
    for (int millis = 0; millis < 1015; millis++) {
      if (millis == 1000) {
        suspendBrokers(SuspendReason.UNAVAILABLE);
        stream.holdBatches();
      }
      producer.tryAppendRecord(ByteBuffer.allocate(40_000), millis);
      runForMillis(1);
    }

    resumeBrokers();
    runForMillis(3);

    assertThat(stream.getHeldBytes()).isGreaterThan(15 * 40_000);
  }

  @Test
  void rejectsNearlyDueBacklogInsteadOfTransmittingIt() {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.UNAVAILABLE);
    runForMillis(5);
    appendRecords(producer, 0, 2);
    runForMillis(1400);

    resumeBrokers();
    runForMillis(50);

    assertThat(brokers).allSatisfy(broker -> assertThat(broker.receivedBatches).isEmpty());
    assertThat(listener.results).hasSize(2).allMatch(result -> result.contains("UNAVAILABLE"));
  }

  @Test
  void staysOnPreferredBrokerDuringShortSuspension() {
    openProducer();
    brokers.get(0).suspend(SuspendReason.UNAVAILABLE);
    runForMillis(90);

    assertThat(getSessionCounts()).containsExactly(1, 0, 0);
  }

  @Test
  void movesAtOnceWhenConnectionCloses() {
    Producer producer = openProducer();
    brokers.get(0).dropsBatches = true;
    appendRecords(producer, 0, 2);
    runForMillis(5);
    stopBroker(0);
    runForMillis(8);

    assertThat(listener.results).isEqualTo(formatCommits(2));
    assertThat(getSessionCounts()).containsExactly(0, 1, 0);
  }

  @Test
  void movesWhenConnectionIsSilent() {
    Producer producer = openProducer();
    cutClientFromBroker(0);
    appendRecords(producer, 0, 2);
    runForMillis(500);

    assertThat(listener.results).isEqualTo(formatCommits(2));
  }

  @Test
  void leavesBrokersThatAreCutOffAndReturnsToPreferredOne() {
    Producer producer = openProducer();
    brokers.get(0).suspend(SuspendReason.UNAVAILABLE);
    brokers.get(1).suspend(SuspendReason.UNAVAILABLE);
    appendRecords(producer, 0, 2);
    runForMillis(200);
    assertThat(listener.results).isEqualTo(formatCommits(2));

    resumeBrokers();
    runForMillis(10);
    assertThat(getSessionCounts()).containsExactly(1, 0, 0);
    assertThat(listener.results).isEqualTo(formatCommits(2));
  }

  @Test
  void leavesReadyBrokersThatAcknowledgeNothing() {
    Producer producer = openProducer();
    brokers.get(0).dropsBatches = true;
    brokers.get(1).dropsBatches = true;
    appendRecords(producer, 0, 2);
    runForMillis(1400);

    assertThat(listener.results).isEqualTo(formatCommits(2));
  }

  @Test
  void waitsOnOverloadedBroker() {
    Producer producer = openProducer();
    brokers.get(0).suspend(SuspendReason.OVERLOADED);
    appendRecords(producer, 0, 2);
    runForMillis(300);
    assertThat(getSessionCounts()).containsExactly(1, 0, 0);

    resumeBrokers();
    runForMillis(10);
    assertThat(listener.results).isEqualTo(formatCommits(2));
  }

  @Test
  void followsChangedRoute() {
    Producer producer = openProducer();
    stream.route = List.of(2, 0, 1);
    for (int index = 0; index < 400; index++) {
      appendRecords(producer, index, index + 1);
      runForMillis(10);
    }

    assertThat(getSessionCounts()).containsExactly(0, 0, 1);
    assertThat(listener.results).isEqualTo(formatCommits(400));
  }

  @Test
  void queuesPeakRateThroughOneSecondFailover() {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.UNAVAILABLE);
    ByteBuffer payload = ByteBuffer.allocate(200);
    int acceptedCount = 0;
    for (int millis = 0; millis < 1200; millis++) {
      if (millis == 1000) {
        resumeBrokers();
      }
      for (int index = 0; index < 200; index++) {
        if (producer.tryAppendRecord(payload, acceptedCount) == AppendStatus.ACCEPTED) {
          acceptedCount++;
        }
      }
      runForMillis(1);
    }
    runForMillis(10);

    assertThat(listener.results).isEqualTo(formatCommits(240_000));
  }
}
