package io.orderbus.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orderbus.client.AppendResult.Unknown;
import io.orderbus.client.OrderbusException.Code;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Writes that are committed, but whose offsets no broker can read for a long time. */
class LateOutcomeTest extends SimulatedClientTestBase {
  @Test
  void continuesInNewEpochAndReportsOffsetsWhenReadable() {
    Producer producer = openProducer();
    loseAcks(
        2,
        () -> producer.tryAppendBatch(createBatch("a", "b"), 0),
        () -> appendRecords(producer, 1, 3),
        () -> appendRecords(producer, 3, 4));
    runForMillis(250);
    assertThat(listener.results)
        .containsExactly(
            "0 unknown", "1 unknown", "2 unknown", "3 unknown", "3 rejected UNAVAILABLE");

    listener.results.clear();
    appendRecords(producer, 4, 5);
    runForMillis(60_000);
    brokers.forEach(ScriptedBroker::closeConnections);
    runForMillis(1000);
    assertThat(listener.results).containsExactly("4 committed 4");

    stream.setFirstReadableOffset(0);
    runForMillis(20);
    assertThat(listener.results)
        .containsExactly("4 committed 4", "0 committed 0", "1 committed 2", "2 committed 3");
    assertThat(getSessionCounts()).containsExactlyInAnyOrder(1, 0, 0);
  }

  @Test
  void reportsOutcomesBeforeLaterCommitsIfReadIsFast() {
    Producer producer = openProducer();
    loseAcks(1, () -> appendRecords(producer, 0, 1), () -> appendRecords(producer, 1, 2));
    listener.results.clear();
    appendRecords(producer, 2, 3);
    runForMillis(100);
    stream.setFirstReadableOffset(0);
    runForMillis(1000);

    assertThat(listener.results)
        .containsExactly("0 committed 0", "1 rejected UNAVAILABLE", "2 committed 1");
  }

  @Test
  void resumesAtCursorOfWriteThatIsStillUnknown() {
    Producer producer = openProducer();
    loseAcks(
        1,
        () -> producer.tryAppendBatch(createBatch("a").setCursor(1), 0),
        () -> producer.tryAppendBatch(createBatch("b").setCursor(2), 1));
    runForMillis(250);
    assertThat(producer.tryResume().orElseThrow().cursor()).hasValue(1);
    producer.tryAppendBatch(createBatch("b").setCursor(2), 2);
    runForMillis(10);
    stream.setFirstReadableOffset(0);
    runForMillis(10);

    assertThat(listener.results)
        .endsWith("1 rejected UNAVAILABLE", "2 committed 1", "0 committed 0");
    assertThat(stream.getRecords()).containsExactly("a", "b");
  }

  @Test
  void reportsFencingAtOnceAndOutcomesWhenReadable() {
    Producer producer = openProducer();
    stream.setFirstReadableOffset(1);
    appendRecords(producer, 0, 1);
    runForMillis(5);
    stream.holdBatches();
    appendRecords(producer, 1, 2);
    runForMillis(5);
    stream.releaseBatches(0);
    await(client.openProducerAsync(ScriptedStream.NAME, "gateway", listener))
        .tryAppendRecord(toBuffer("successor"), 9);
    runForMillis(1750);
    assertThat(producer.getState()).isEqualTo(Producer.State.FENCED);
    assertThat(listener.results).containsExactly("9 committed 1", "0 unknown", "1 unknown");

    listener.results.clear();
    stream.setFirstReadableOffset(0);
    runForMillis(10);
    assertThat(listener.results).containsExactly("0 committed 0", "1 rejected FENCED");
  }

  @Test
  void waitsForOutcomesDuringClose() {
    Producer producer = openProducer();
    loseAcks(1, () -> appendRecords(producer, 0, 1));
    runForMillis(250);
    CompletableFuture<Void> closed = producer.closeAsync();
    runForMillis(500);
    assertThat(closed).isNotDone();

    stream.setFirstReadableOffset(0);
    runForMillis(20);
    assertThat(closed).isCompleted();
    assertThat(listener.results).containsExactly("0 unknown", "0 committed 0");
  }

  @Test
  void closesInTimeWithoutOutcomes() {
    Producer producer = openProducer();
    stream.setFirstReadableOffset(1);
    CompletableFuture<AppendResult> result = producer.appendRecordAsync(new byte[1]);
    CompletableFuture<Void> closed = producer.closeAsync();
    runForMillis(2500);

    assertThat(closed).isCompleted();
    assertThat(awaitFailure(((Unknown) await(result)).outcome()).getCode()).isEqualTo(Code.CLOSED);
    assertThat(getSessionCounts()).containsOnly(0);
  }

  @Test
  void continuesHoweverManyEpochsWaitForOutcomes() {
    Producer producer = openProducer();
    stream.setFirstReadableOffset(Long.MAX_VALUE);
    for (int id = 0; id < 20; id++) {
      appendRecords(producer, id, id + 1);
      runForMillis(2000);
    }
    assertThat(stream.getRecords()).hasSize(20);
    assertThat(listener.results).endsWith("18 unknown", "19 unknown");

    listener.results.clear();
    stream.setFirstReadableOffset(0);
    runForMillis(20);
    assertThat(listener.results).containsExactlyInAnyOrderElementsOf(formatCommits(20));
    assertThat(producer.getState()).isEqualTo(Producer.State.OPEN);
  }

  /**
   * Transmits each of {@code appends} as a batch, commits the first ones as unreadable, and runs
   * until all are unknown.
   */
  private void loseAcks(int committedBatchCount, Runnable... appends) {
    stream.holdBatches();
    for (Runnable append : appends) {
      append.run();
      runForMillis(5);
    }
    stream.setFirstReadableOffset(Long.MAX_VALUE);
    stream.releaseBatches(committedBatchCount);
    stream.setFirstReadableOffset(stream.getEndOffset());
    // A retransmission must not commit the other batches before the epoch ends.
    brokers.forEach(broker -> broker.dropsBatches = true);
    runForMillis(1500);
    brokers.forEach(broker -> broker.dropsBatches = false);
  }
}
