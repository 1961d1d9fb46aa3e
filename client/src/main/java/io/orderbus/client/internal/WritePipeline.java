package io.orderbus.client.internal;

import io.netty.buffer.ByteBufAllocator;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RejectReason;
import io.orderbus.client.internal.write.ProducerGate;
import io.orderbus.client.internal.write.ResultReporter;
import io.orderbus.client.internal.write.SendWindow;
import io.orderbus.client.internal.write.TransmittedWrites;
import io.orderbus.client.internal.write.WriteCursor;
import io.orderbus.client.internal.write.WriteFormat;
import io.orderbus.client.internal.write.WriteQueue;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchFormat;
import io.orderbus.protocol.log.BatchWriter;
import java.nio.ByteBuffer;

/**
 * A producer's writes that have no final outcome, in send order: first the transmitted ones, then
 * the queued ones. It turns queued writes into batches, and reports every result.
 *
 * <p>A write stays in one place until its outcome. Each transmission encodes its batch from there,
 * so an acknowledgement reads only the writes' headers.
 */
final class WritePipeline {
  private final ByteBufAllocator allocator;
  private final int streamId;
  private final ProducerGate gate;
  private final ResultReporter reporter;
  private final SendWindow window = new SendWindow();
  private final WriteQueue writes;

  /** After the last transmitted write, if there is one; see {@link #getQueuedStart}. */
  private final WriteCursor queuedStart = new WriteCursor();

  /** After the last batch that the session was sent, while that is unacknowledged. */
  private final WriteCursor sentEnd = new WriteCursor();

  private long sentSequence;
  private TransmittedWrites transmittedWrites;
  private int unacknowledgedBytes;

  // These count writes in WriteFormat, as the gate does.
  private long transmittedWriteBytes;
  private long ackedWriteBytes;

  /** Whether the transmitted writes were reported as unknown. The epoch then transmits no more. */
  private boolean unknownReported;

  WritePipeline(
      ByteBufAllocator allocator, int streamId, ProducerGate gate, ResultReporter reporter) {
    this.allocator = allocator;
    this.streamId = streamId;
    this.gate = gate;
    this.reporter = reporter;
    this.writes = new WriteQueue(allocator);
    this.transmittedWrites = new TransmittedWrites(writes, reporter, 0, 0);
  }

  /** Starts an epoch. The previous one has no transmitted write left. */
  void beginEpoch(ProducerPosition position) {
    transmittedWrites =
        new TransmittedWrites(writes, reporter, position.producerEpoch(), position.lastSequence());
    unknownReported = false;
  }

  long getProducerEpoch() {
    return transmittedWrites.getProducerEpoch();
  }

  long getAckedSequence() {
    return transmittedWrites.getAckedSequence();
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  /** Returns whether a transmitted write has no result at all yet. */
  boolean hasUnansweredTransmission() {
    return !unknownReported && !transmittedWrites.isEmpty();
  }

  /** Returns whether the oldest write without a result is due by {@code timeNanos}. */
  boolean isDue(long timeNanos) {
    return getRemainingNanos(timeNanos) <= 0;
  }

  /** Returns the time until the oldest write without a result is due, or {@link Long#MAX_VALUE}. */
  long getRemainingNanos(long timeNanos) {
    WriteCursor oldest = unknownReported ? getQueuedStart() : writes.getFirst();
    return oldest.findWrite() ? oldest.getDeadlineNanos() - timeNanos : Long.MAX_VALUE;
  }

  /** Returns the total length of the acknowledged writes. */
  long getAckedWriteBytes() {
    return ackedWriteBytes;
  }

  TransmittedWrites getTransmittedWrites() {
    return transmittedWrites;
  }

  /** Returns the length of the oldest unacknowledged batch, or 0. */
  int getOldestBatchLength() {
    return transmittedWrites.isEmpty() ? 0 : writes.getFirst().getBatchLength();
  }

  SendWindow getWindow() {
    return window;
  }

  void addWrite(ByteBuffer write) {
    writes.addWrite(write);
  }

  /** Rejects a write instead of adding it. */
  void rejectWrite(ByteBuffer write, RejectReason reason) {
    int index = write.position();
    gate.releaseBytes(write.remaining());
    reporter.reportRejected(
        write.getLong(index + WriteFormat.CORRELATION_ID),
        write.getShort(index + WriteFormat.FLAGS),
        reason);
  }

  boolean canTransmit() {
    return window.hasCapacity() && (needsRetransmission() || getQueuedStart().findWrite());
  }

  /** Transmits the next batches that the session lacks. Requires {@link #canTransmit}. */
  void transmitNext(BrokerLink broker) {
    if (window.getSentBytes() == 0) {
      sentEnd.moveTo(writes.getFirst());
      sentSequence = getAckedSequence();
    }
    sentEnd.findWrite();
    if (!needsRetransmission()) {
      createBatch();
    }
    int length = 0;
    do {
      length += sendBatch(broker);
    } while (sentSequence < transmittedWrites.getLastSequence() && !sentEnd.isAtChunkEnd());
    window.handleSent(length, broker.getUploadMonitor().getSentBytes());
  }

  private boolean needsRetransmission() {
    return window.getSentBytes() < unacknowledgedBytes;
  }

  private WriteCursor getQueuedStart() {
    if (transmittedWrites.isEmpty()) {
      queuedStart.moveTo(writes.getFirst());
    }
    return queuedStart;
  }

  /** Coalesces the queued writes from {@link #sentEnd} to the end of their chunk into a batch. */
  private void createBatch() {
    int batchLength = BatchFormat.HEADER_BYTES;
    int writeBytes = 0;
    boolean hasCursor = false;
    for (queuedStart.moveTo(sentEnd); !queuedStart.isAtChunkEnd(); queuedStart.skipWrite()) {
      batchLength += queuedStart.getLength() - WriteFormat.HEADER_BYTES;
      writeBytes += queuedStart.getLength();
      hasCursor |= queuedStart.hasCursor();
      transmittedWrites.addWrite(queuedStart);
    }
    batchLength += hasCursor ? BatchFormat.CURSOR_BYTES : 0;
    sentEnd.setBatch(batchLength, (int) (transmittedWrites.getLastSequence() - sentSequence));
    transmittedWriteBytes += writeBytes;
    gate.markTransmitted(writeBytes);
    unacknowledgedBytes += batchLength;
  }

  /** Sends the batch at {@link #sentEnd}, with the same bytes each time. Returns its length. */
  private int sendBatch(BrokerLink broker) {
    int length = sentEnd.getBatchLength();
    BatchWriter batch = broker.beginBatch(streamId, getProducerEpoch(), sentSequence + 1, length);
    boolean hasCursor = false;
    long cursor = 0;
    for (long lastSequence = sentSequence + sentEnd.getBatchRecordCount();
        sentSequence < lastSequence;
        sentEnd.skipWrite()) {
      sentEnd.copyRecordsTo(batch);
      sentSequence += sentEnd.getRecordCount();
      if (sentEnd.hasCursor()) {
        hasCursor = true;
        cursor = sentEnd.getCursor();
      }
    }
    if (hasCursor) {
      batch.finish(cursor);
    } else {
      batch.finish();
    }
    return length;
  }

  /**
   * Reports the oldest batch as committed. Returns false for a duplicate from another session.
   *
   * @throws MalformedDataException if the acknowledgement is for neither
   */
  boolean commitBatch(long baseSequence, int recordCount, long baseOffset) {
    if (!transmittedWrites.isNewAck(baseSequence, recordCount)) {
      return false;
    }
    if (writes.getFirst().getBatchRecordCount() != recordCount) {
      throw transmittedWrites.createAckError(baseSequence, recordCount);
    }
    int batchLength = writes.getFirst().getBatchLength();
    unacknowledgedBytes -= batchLength;
    window.handleAck(batchLength);
    int writeBytes = transmittedWrites.commitWrites(recordCount, baseOffset);
    ackedWriteBytes += writeBytes;
    transmittedWriteBytes -= writeBytes;
    gate.setTransmittedBytes(transmittedWriteBytes);
    return true;
  }

  /** Gives every write its first result: unknown if it was transmitted, and otherwise rejected. */
  void expireWrites(RejectReason reason) {
    if (!unknownReported) {
      unknownReported = true;
      transmittedWrites.reportUnknown();
    }
    rejectQueuedWrites(reason);
  }

  /** Checks a session's report of the epoch's end, which follows all its acknowledgements. */
  void checkEnd(long lastSequence) {
    transmittedWrites.checkEnd(lastSequence);
  }

  /** Rejects the unacknowledged writes. Their epoch must have ended. */
  void rejectTransmittedWrites(RejectReason reason) {
    takeTransmittedWrites(getAckedSequence()).rejectWritesAbove(getAckedSequence(), reason);
  }

  /**
   * Removes the unacknowledged writes, which the caller then owns. Their epoch must have ended.
   *
   * @param lastSequence the last sequence that the producer has committed
   */
  TransmittedWrites takeTransmittedWrites(long lastSequence) {
    TransmittedWrites taken = transmittedWrites.takeHeaders(allocator);
    transmittedWrites = new TransmittedWrites(writes, reporter, getProducerEpoch(), lastSequence);
    unacknowledgedBytes = 0;
    transmittedWriteBytes = 0;
    gate.setTransmittedBytes(0);
    window.rewind();
    return taken;
  }

  void rejectQueuedWrites(RejectReason reason) {
    WriteCursor write = new WriteCursor();
    for (write.moveTo(getQueuedStart()); write.findWrite(); write.skipWrite()) {
      gate.releaseBytes(write.getLength());
      reporter.reportRejected(write.getCorrelationId(), write.getFlags(), reason);
    }
    writes.removeFrom(getQueuedStart());
  }

  /** Releases all memory, and forgets any write that is left. */
  void clear() {
    transmittedWrites.clear();
    transmittedWriteBytes = 0;
    gate.setTransmittedBytes(0);
  }
}
