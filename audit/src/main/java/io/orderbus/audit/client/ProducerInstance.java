package io.orderbus.audit.client;

import io.orderbus.audit.history.Event;
import io.orderbus.audit.history.Event.Result;
import io.orderbus.audit.history.HistoryFile;
import io.orderbus.client.AppendListener;
import io.orderbus.client.AppendStatus;
import io.orderbus.client.Producer;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RecordBatch;
import io.orderbus.client.RejectReason;
import io.orderbus.client.WriteId;
import java.util.function.BiConsumer;

/** One opened producer, whose writes and results go to the history. One thread may append. */
final class ProducerInstance implements AppendListener {
  private final HistoryFile history;
  private final BiConsumer<Long, WriteId> unknownWriteHandler;
  private final long instanceId;
  private final Producer producer;
  private final RecordBatch batch = new RecordBatch();
  private long cursor;

  /** Makes one attempt to open {@code producerName}. */
  ProducerInstance(
      RecordingClient client,
      String stream,
      String producerName,
      BiConsumer<Long, WriteId> unknownWriteHandler) {
    this.unknownWriteHandler = unknownWriteHandler;
    history = client.history();
    instanceId = history.createId();
    history.appendEvent(
        new Event.OpenRequested(
            System.nanoTime(), instanceId, client.zone(), stream, producerName));
    producer = client.client().openProducer(stream, producerName, this);
    applyPosition(producer.getInitialPosition());
  }

  void appendRecords(int recordCount) {
    appendWrite(recordCount, Event.NONE);
  }

  /** Appends the output for the next cursor, so the committed cursors must be 1, 2, 3 and so on. */
  void appendOutput(int recordCount) {
    producer.tryResume().ifPresent(this::applyPosition);
    if (appendWrite(recordCount, cursor + 1)) {
      cursor++;
    }
  }

  Producer getProducer() {
    return producer;
  }

  @Override
  public void handleTransmit(long writeId, long producerEpoch, long sequence) {
    history.appendEvent(new Event.Transmitted(System.nanoTime(), writeId, producerEpoch, sequence));
  }

  @Override
  public void handleCommitted(long writeId, long offset) {
    recordAnswer(writeId, Result.COMMITTED, offset, "");
  }

  @Override
  public void handleRejected(long writeId, RejectReason reason) {
    recordAnswer(writeId, Result.REJECTED, Event.NONE, reason.name());
  }

  @Override
  public void handleUnknown(long writeId, WriteId identity) {
    recordAnswer(writeId, Result.UNKNOWN, Event.NONE, "");
    unknownWriteHandler.accept(writeId, identity);
  }

  private boolean appendWrite(int recordCount, long writeCursor) {
    long writeId = history.createId();
    batch.clear();
    for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
      batch.addRecord(Payloads.createPayload(writeId, recordIndex));
    }
    if (writeCursor != Event.NONE) {
      batch.setCursor(writeCursor);
    }
    history.appendEvent(
        new Event.Sent(System.nanoTime(), writeId, instanceId, recordCount, writeCursor));
    AppendStatus status =
        recordCount == 1 && writeCursor == Event.NONE
            ? producer.tryAppendRecord(Payloads.createPayload(writeId, 0), writeId)
            : producer.tryAppendBatch(batch, writeId);
    if (status != AppendStatus.ACCEPTED) {
      history.appendEvent(new Event.NotAccepted(System.nanoTime(), writeId));
    }
    return status == AppendStatus.ACCEPTED;
  }

  private void applyPosition(ProducerPosition position) {
    cursor = position.cursor().orElse(0);
    history.appendEvent(
        new Event.Positioned(
            System.nanoTime(),
            instanceId,
            position.producerEpoch(),
            position.lastSequence(),
            position.cursor().orElse(Event.NONE)));
  }

  private void recordAnswer(long writeId, Result result, long offset, String reason) {
    history.appendEvent(new Event.Answered(System.nanoTime(), writeId, result, offset, reason));
  }
}
