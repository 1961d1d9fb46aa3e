package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult.Committed;
import io.orderbus.client.AppendResult.Rejected;
import io.orderbus.client.AppendResult.Unknown;
import io.orderbus.client.OrderbusException.Code;
import io.orderbus.protocol.message.Command;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.SuspendReason;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outages that outlast the write timeout. */
class ProducerRecoveryTest extends SimulatedClientTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"UNAVAILABLE", "NO_SPACE", "OVERLOADED"})
  void rejectsUntransmittedWritesAtDeadlineAndResumes(String reason) {
    Producer producer = openProducer();
    suspendBrokers(SuspendReason.valueOf(reason));
    runForMillis(5);
    appendRecords(producer, 0, 1);
    runForMillis(1400);
    appendRecords(producer, 1, 2);
    assertThat(listener.results).isEmpty();
    runForMillis(100);
    assertThat(listener.results).containsExactly("0 rejected " + reason, "1 rejected " + reason);

    resumeBrokers();
    appendRecords(producer, 2, 3);
    runForMillis(200);
    assertThat(listener.results).endsWith("2 committed 0");
    assertThat(stream.getRecords()).containsExactly("2");
  }

  @Test
  void reportsTransmittedWritesAsUnknownAndLaterTheirOutcomes() {
    Producer producer = openProducer();
    transmitIntoOutage(() -> appendRecords(producer, 0, 1), () -> appendRecords(producer, 1, 2));
    appendRecords(producer, 2, 3);
    runForMillis(1485);
    assertThat(listener.results)
        .containsExactly("0 unknown", "1 unknown", "2 rejected UNAVAILABLE");
    assertThat(listener.unknownIds).isEqualTo(listener.transmittedIds);
    assertThat(producer.getState()).isEqualTo(Producer.State.RECOVERING);

    listener.results.clear();
    runForMillis(60_000);
    appendRecords(producer, 3, 4);
    runForMillis(1500);
    assertThat(listener.results).containsExactly("3 rejected UNAVAILABLE");

    listener.results.clear();
    appendRecords(producer, 4, 5);
    stream.releaseBatches(1);
    resumeBrokers();
    runForMillis(200);
    assertThat(listener.results)
        .containsExactly("0 committed 0", "1 rejected UNAVAILABLE", "4 committed 1");
    assertThat(await(client.getAppendOutcomeAsync(listener.unknownIds.get(0L))))
        .isEqualTo(new Committed(0));
    assertThat(await(client.getAppendOutcomeAsync(listener.unknownIds.get(1L))))
        .isEqualTo(new Rejected(RejectReason.EPOCH_ENDED));
  }

  @Test
  void doesNotTransmitWritesThatExpiredDuringPause() {
    Producer producer = openProducer();
    appendRecords(producer, 0, 1);
    setClientPaused(true);
    runForMillis(2000);
    setClientPaused(false);
    runForMillis(20);

    assertThat(listener.results).singleElement().asString().startsWith("0 rejected");
    assertThat(listener.transmittedIds).isEmpty();
  }

  @Test
  void completesOutcomeFutureOfUnknownWrite() {
    Producer producer = openProducer();
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    transmitIntoOutage(() -> results.add(producer.appendRecordAsync(new byte[1])));
    Unknown unknown = (Unknown) await(results.get(0));
    assertThat(unknown.outcome()).isNotDone();

    stream.releaseBatches(1);
    resumeBrokers();
    assertThat(await(unknown.outcome())).isEqualTo(new Committed(0));
  }

  @Test
  void haltsProducerWithCursorUntilResumed() {
    Producer producer = openProducer();
    transmitIntoOutage(
        () -> producer.tryAppendBatch(createBatch("a").setCursor(1), 0),
        () -> producer.tryAppendBatch(createBatch("b").setCursor(2), 1));
    runForMillis(1500);
    assertThat(producer.tryResume()).isEmpty();
    stream.releaseBatches(1);
    resumeBrokers();
    runForMillis(200);
    assertThat(producer.getState()).isEqualTo(Producer.State.HALTED);

    listener.results.clear();
    // The event loop first sees this write after the resume.
    producer.tryAppendBatch(createBatch("c").setCursor(3), 2);
    assertThat(producer.tryResume().orElseThrow().cursor()).hasValue(1);
    assertThat(producer.tryResume()).isEmpty();
    producer.tryAppendBatch(createBatch("b").setCursor(2), 3);
    runForMillis(10);
    assertThat(listener.results)
        .containsExactly("2 rejected EARLIER_WRITE_FAILED", "3 committed 1");
    assertThat(stream.getRecords()).containsExactly("a", "b");
  }

  @Test
  void haltsProducerWithoutCursorOnRequest() {
    Producer producer = openProducer();
    producer.enableHalting();
    transmitIntoOutage(() -> appendRecords(producer, 0, 1));
    runForMillis(1500);
    stream.releaseBatches(0);
    resumeBrokers();
    runForMillis(200);
    appendRecords(producer, 1, 2);
    runForMillis(10);

    assertThat(listener.results)
        .containsExactly("0 unknown", "0 rejected UNAVAILABLE", "1 rejected EARLIER_WRITE_FAILED");
  }

  @Test
  void reopensAfterOutcomeQueryEndsItsEpoch() {
    Producer producer = openProducer();
    stream.holdBatches();
    appendRecords(producer, 0, 1);
    runForMillis(5);

    assertThat(await(client.getAppendOutcomeAsync(listener.transmittedIds.get(0L))))
        .isEqualTo(new Rejected(RejectReason.EPOCH_ENDED));
    stream.releaseBatches(1);
    runForMillis(5);
    appendRecords(producer, 1, 2);
    runForMillis(20);
    assertThat(listener.results).containsExactly("0 rejected EPOCH_ENDED", "1 committed 0");
  }

  @Test
  void doesNotFenceInstanceThatOpenedDuringItsRecovery() {
    Producer producer = openProducer();
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    // The end of the epoch is already on its way to the client when the other instance opens.
    stream.executeCommand(
        new Command.CloseProducer(ScriptedStream.STREAM_ID, "gateway", producerEpoch));
    Result.ProducerInfo successor =
        (Result.ProducerInfo)
            stream.executeCommand(
                new Command.OpenProducer(ScriptedStream.STREAM_ID, "gateway", producerEpoch, 1));
    runForMillis(5000);

    assertThat(producer.getState()).isEqualTo(Producer.State.FENCED);
    assertThat(stream.getEpoch(successor.producerEpoch()).open).isTrue();
  }

  @Test
  void isNotFencedByItsOwnReopenWhenResponseIsLost() {
    Producer producer = openProducer();
    brokers.get(0).dropsResponses = true;
    stream.executeCommand(
        new Command.CloseProducer(
            ScriptedStream.STREAM_ID, "gateway", producer.getInitialPosition().producerEpoch()));
    runForMillis(5);
    appendRecords(producer, 0, 1);
    runForMillis(400);

    assertThat(listener.results).isEqualTo(formatCommits(1));
  }

  @Test
  void closesDuringOutageWithAnAnswerForEveryWrite() {
    Producer producer = openProducer();
    List<CompletableFuture<AppendResult>> results = new ArrayList<>();
    transmitIntoOutage(() -> results.add(producer.appendRecordAsync(new byte[1])));
    results.add(producer.appendRecordAsync(new byte[1]));
    CompletableFuture<Long> endOffset = client.getEndOffsetAsync(ScriptedStream.NAME);
    CompletableFuture<Void> closed = client.closeAsync();
    runForMillis(2500);

    assertThat(closed).isCompleted();
    assertThat(awaitFailure(((Unknown) await(results.get(0))).outcome()).getCode())
        .isEqualTo(Code.CLOSED);
    assertThat(await(results.get(1))).isEqualTo(new Rejected(RejectReason.UNAVAILABLE));
    assertThat(awaitFailure(endOffset).getCode()).isEqualTo(Code.CLOSED);
    assertThat(awaitFailure(client.getAdmin().listStreamsAsync()).getCode()).isEqualTo(Code.CLOSED);
    assertThat(brokers).allMatch(broker -> broker.getConnectionCount() == 0);
  }

  /** Transmits each of {@code appends} as an uncommitted batch, and then cuts off all brokers. */
  private void transmitIntoOutage(Runnable... appends) {
    stream.holdBatches();
    for (Runnable append : appends) {
      append.run();
      runForMillis(5);
    }
    suspendBrokers(SuspendReason.UNAVAILABLE);
    runForMillis(5);
  }
}
