package io.orderbus.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orderbus.client.AppendResult.Committed;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Appends while the brokers work. */
class ProducerTest extends SimulatedClientTestBase {
  @Test
  void commitsRecordsInSendOrder() {
    Producer producer = openProducer();
    appendRecords(producer, 0, 3);
    runForMillis(5);

    assertThat(listener.results).containsExactly("0 committed 0", "1 committed 1", "2 committed 2");
    assertThat(stream.getRecords()).containsExactly("0", "1", "2");
  }

  @Test
  void coalescesEachProducersWritesAndSharesOneAppend() {
    Producer first = openProducer();
    Producer second = await(client.openProducerAsync(ScriptedStream.NAME, "other", listener));
    runForMillis(5);
    appendRecords(first, 0, 10);
    appendRecords(second, 10, 20);
    runForMillis(5);

    assertThat(brokers.get(0).appendBatchCounts).containsExactly(2);
    assertThat(brokers.get(0).getConnectionCount()).isEqualTo(1);
    assertThat(listener.results).hasSize(20);
  }

  @Test
  void commitsBatchAtConsecutiveOffsetsAndReturnsCursorToNextInstance() {
    Producer producer = openProducer();
    assertThat(producer.getInitialPosition().cursor()).isEmpty();
    producer.tryAppendBatch(createBatch("a", "b").setCursor(41), 0);
    producer.tryAppendBatch(createBatch("c", "d", "e").setCursor(42), 1);
    CompletableFuture<AppendResult> last = producer.appendRecordAsync("f".getBytes(UTF_8));

    assertThat(await(last)).isEqualTo(new Committed(5));
    assertThat(listener.results).containsExactly("0 committed 0", "1 committed 2");
    ProducerPosition position = openProducer().getInitialPosition();
    assertThat(position.lastSequence()).isEqualTo(6);
    assertThat(position.cursor()).hasValue(42);
  }

  @Test
  void commitsLargestAndEmptyRecordsAndLargestBatches() {
    Producer producer = openProducer();
    String largest = "x".repeat(Producer.MAX_RECORD_BYTES);
    String remainder = "y".repeat(RecordBatch.MAX_BYTE_COUNT - largest.length() - 8);
    String[] emptyRecords = new String[RecordBatch.MAX_RECORD_COUNT];
    Arrays.fill(emptyRecords, "");
    producer.tryAppendRecord(toBuffer(largest), 0);
    producer.tryAppendBatch(createBatch(largest, remainder).setCursor(1), 1);
    producer.tryAppendBatch(createBatch(emptyRecords), 2);
    producer.tryAppendRecord(toBuffer(""), 3);
    runForMillis(50);

    assertThat(listener.results)
        .containsExactly("0 committed 0", "1 committed 1", "2 committed 3", "3 committed 65538");
    assertThat(stream.getRecords().subList(0, 4)).containsExactly(largest, largest, remainder, "");
  }

  @Test
  void refusesInvalidWritesAndContinues() {
    Producer producer = openProducer();
    byte[] largest = new byte[Producer.MAX_RECORD_BYTES];

    assertThatThrownBy(() -> producer.appendRecordAsync(new byte[largest.length + 1]))
        .hasMessage("record length=1048577 exceeds the limit of 1048576 bytes");
    assertThatThrownBy(() -> producer.tryAppendBatch(new RecordBatch(), 0))
        .hasMessage("batch has no record");
    assertThatThrownBy(() -> new RecordBatch().addRecord(largest).addRecord(largest))
        .hasMessageContaining("exceeds the limit");
    assertThat(await(producer.appendRecordAsync(largest))).isEqualTo(new Committed(0));
  }

  @Test
  void refusesTryAppendWithoutListener() {
    Producer producer = await(client.openProducerAsync(ScriptedStream.NAME, "gateway"));

    assertThatThrownBy(() -> appendRecords(producer, 0, 1))
        .hasMessageContaining("opened without an AppendListener");
  }

  @Test
  void boundsUnacknowledgedBytesAndThenReportsBackpressure() {
    Producer producer = openProducer();
    stream.holdBatches();
    ByteBuffer payload = ByteBuffer.allocate(100_000);
    int acceptedCount = 0;
    while (producer.tryAppendRecord(payload, acceptedCount) == AppendStatus.ACCEPTED) {
      if (++acceptedCount % 20 == 0) {
        runForMillis(1);
      }
    }

    assertThat(stream.getHeldBytes()).isBetween(2L << 20, (2L << 20) + 100_100);
    assertThat(acceptedCount * 100_000L).isBetween(64L << 20, 67L << 20);
    assertThatThrownBy(() -> producer.appendRecordAsync(payload))
        .hasMessageContaining("full queue");
    stream.releaseBatches(Integer.MAX_VALUE);
    runForMillis(200);
    assertThat(listener.results).isEqualTo(formatCommits(acceptedCount));
  }

  @Test
  void continuesAfterListenerThrows() {
    List<Long> offsets = new ArrayList<>();
    AppendListener throwing =
        new AppendListener() {
          @Override
          public void handleCommitted(long correlationId, long offset) {
            offsets.add(offset);
            throw new AssertionError("application error");
          }

          @Override
          public void handleRejected(long correlationId, RejectReason reason) {}

          @Override
          public void handleUnknown(long correlationId, WriteId writeId) {}

          @Override
          public void handleTransmit(long correlationId, long producerEpoch, long sequence) {
            throw new IllegalStateException("application error");
          }
        };
    appendRecords(await(client.openProducerAsync(ScriptedStream.NAME, "gateway", throwing)), 0, 3);
    runForMillis(20);

    assertThat(offsets).containsExactly(0L, 1L, 2L);
  }

  @Test
  void rejectsEveryWriteOfFencedInstance() {
    Producer fenced = openProducer();
    stream.holdBatches();
    appendRecords(fenced, 0, 1);
    runForMillis(5);
    Producer successor = await(client.openProducerAsync(ScriptedStream.NAME, "gateway"));
    stream.releaseBatches(Integer.MAX_VALUE);
    appendRecords(fenced, 1, 2);
    runForMillis(5);

    assertThat(listener.results).containsExactly("0 rejected FENCED", "1 rejected FENCED");
    runForMillis(5000);
    assertThat(fenced.getState()).isEqualTo(Producer.State.FENCED);
    assertThat(await(successor.appendRecordAsync(new byte[1]))).isEqualTo(new Committed(0));
  }

  @Test
  void closesAfterQueuedWritesCommit() {
    Producer producer = openProducer();
    appendRecords(producer, 0, 100);
    CompletableFuture<Void> closed = producer.closeAsync();

    assertThat(producer.tryAppendRecord(toBuffer("late"), 100)).isEqualTo(AppendStatus.CLOSED);
    await(closed);
    assertThat(listener.results).isEqualTo(formatCommits(100));
    assertThat(stream.getEpoch(producer.getInitialPosition().producerEpoch()).open).isFalse();
  }

  @Test
  void ignoresInvalidAckAndGetsTheTrueOneOnNewConnection() {
    Producer producer = openProducer();
    stream.holdBatches();
    appendRecords(producer, 0, 2);
    runForMillis(5);
    long producerEpoch = producer.getInitialPosition().producerEpoch();
    brokers.get(0).sendToClients(ScriptedBroker.createAck(producerEpoch, 2, 1, 99));
    runForMillis(5);
    assertThat(listener.results).isEmpty();

    stream.releaseBatches(Integer.MAX_VALUE);
    runForMillis(50);
    assertThat(listener.results).isEqualTo(formatCommits(2));
  }
}
