package io.orderbus.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RejectReason;
import io.orderbus.client.internal.write.ChunkQueue;
import io.orderbus.client.internal.write.ProducerGate;
import io.orderbus.client.internal.write.ResultReporter;
import io.orderbus.client.internal.write.SendWindow;
import io.orderbus.client.internal.write.TransmittedWrites;
import io.orderbus.client.internal.write.WriteFormat;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.BatchWriter;
import java.nio.ByteBuffer;

/**
 * A producer's writes that have no final outcome, in send order: first the transmitted ones, then
 * the queued ones. It turns queued writes into batches, and reports every result.
 */
final class WritePipeline {
  private final ByteBufAllocator allocator;
  private final int streamId;
  private final ProducerGate gate;
  private final ResultReporter reporter;
  private final SendWindow window = new SendWindow();
  private final BatchWriter batchWriter = new BatchWriter();
  private final BatchReader batchReader = new BatchReader();

  /** Writes in {@link WriteFormat}. Those of one chunk become one batch. */
  private final ChunkQueue queuedWrites;

  private final ChunkQueue transmittedBatches;

  /** The writes in {@link #transmittedBatches}. */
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
    this.queuedWrites = new ChunkQueue(allocator);
    this.transmittedWrites = new TransmittedWrites(allocator, reporter, 0, 0);
    this.transmittedBatches = new ChunkQueue(allocator);
  }

  /** Starts an epoch. The previous one has no transmitted write left. */
  void beginEpoch(ProducerPosition position) {
    transmittedWrites =
        new TransmittedWrites(
            allocator, reporter, position.producerEpoch(), position.lastSequence());
    unknownReported = false;
  }

  long getProducerEpoch() {
    return transmittedWrites.getProducerEpoch();
  }

  long getAckedSequence() {
    return transmittedWrites.getAckedSequence();
  }

  boolean isEmpty() {
    return queuedWrites.isEmpty() && transmittedWrites.isEmpty();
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
    if (!hasUnansweredTransmission() && queuedWrites.isEmpty()) {
      return Long.MAX_VALUE;
    }
    ByteBuf chunk =
        hasUnansweredTransmission()
            ? transmittedWrites.getFirstChunk()
            : queuedWrites.getFirstChunk();
    return chunk.getLong(chunk.readerIndex() + WriteFormat.DEADLINE) - timeNanos;
  }

  /** Returns the total length of the writes that were acknowledged as their first result. */
  long getAckedWriteBytes() {
    return ackedWriteBytes;
  }

  TransmittedWrites getTransmittedWrites() {
    return transmittedWrites;
  }

  /** Returns the length of the oldest unacknowledged batch, or 0. */
  int getOldestBatchLength() {
    return !transmittedBatches.isEmpty()
            && batchReader.reset(transmittedBatches.getFirstChunk()).nextBatch()
        ? batchReader.getLength()
        : 0;
  }

  SendWindow getWindow() {
    return window;
  }

  void addWrite(ByteBuffer write) {
    queuedWrites.reserve(write.remaining()).writeBytes(write);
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
    return window.hasCapacity() && (needsRetransmission() || !queuedWrites.isEmpty());
  }

  /** Transmits the next batches that the session lacks. Requires {@link #canTransmit}. */
  void transmitNext(BrokerLink broker) {
    if (needsRetransmission()) {
      retransmitChunk(broker);
    } else {
      transmitBatch(broker);
    }
  }

  private boolean needsRetransmission() {
    return window.getSentBytes() < unacknowledgedBytes;
  }

  /** Coalesces the oldest queued writes into a batch with the next sequences, and transmits it. */
  private void transmitBatch(BrokerLink broker) {
    ByteBuf writes = queuedWrites.getFirstChunk();
    int writeBytes = writes.readableBytes();
    // One write's header is as long as a batch's header and cursor, so the batch is no longer.
    ByteBuf output = transmittedBatches.reserve(writeBytes);
    int batchIndex = output.writerIndex();
    batchWriter.begin(
        output, streamId, getProducerEpoch(), transmittedWrites.getLastSequence() + 1);
    int cursorIndex = -1;
    for (int index = writes.readerIndex(); index < writes.writerIndex(); ) {
      int end = index + writes.getInt(index + WriteFormat.LENGTH);
      batchWriter.addEncodedRecords(writes, index + WriteFormat.HEADER_BYTES, end);
      if ((WriteFormat.getFlags(writes, index) & WriteFormat.CURSOR_FLAG) != 0) {
        cursorIndex = index + WriteFormat.CURSOR;
      }
      transmittedWrites.addWrite(writes, index);
      index = end;
    }
    if (cursorIndex < 0) {
      batchWriter.finish();
    } else {
      batchWriter.finish(writes.getLong(cursorIndex));
    }
    queuedWrites.removeBytes(writeBytes);
    transmittedWriteBytes += writeBytes;
    gate.setTransmittedBytes(transmittedWriteBytes);
    gate.releaseBytes(writeBytes);
    int batchLength = output.writerIndex() - batchIndex;
    unacknowledgedBytes += batchLength;
    sendBatches(broker, output, batchIndex, batchLength);
  }

  /** Transmits the first unsent batches again, unchanged, up to the end of their chunk. */
  private void retransmitChunk(BrokerLink broker) {
    int skippedBytes = window.getSentBytes();
    for (ByteBuf chunk : transmittedBatches.getChunks()) {
      int length = chunk.readableBytes() - skippedBytes;
      if (length > 0) {
        sendBatches(broker, chunk, chunk.readerIndex() + skippedBytes, length);
        return;
      }
      skippedBytes = -length;
    }
  }

  private void sendBatches(BrokerLink broker, ByteBuf source, int index, int length) {
    broker.addBatches(source, index, length);
    window.handleSent(length, broker.getUploadMonitor().getSentBytes());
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
    if (!batchReader.reset(transmittedBatches.getFirstChunk()).nextBatch()
        || batchReader.getRecordCount() != recordCount) {
      throw transmittedWrites.createAckError(baseSequence, recordCount);
    }
    unacknowledgedBytes -= batchReader.getLength();
    window.handleAck(batchReader.getLength());
    transmittedBatches.removeBytes(batchReader.getLength());
    int writeBytes = transmittedWrites.commitWrites(recordCount, baseOffset);
    ackedWriteBytes += unknownReported ? 0 : writeBytes;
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
    TransmittedWrites writes = transmittedWrites;
    transmittedWrites =
        new TransmittedWrites(allocator, reporter, getProducerEpoch(), lastSequence);
    transmittedBatches.clear();
    unacknowledgedBytes = 0;
    transmittedWriteBytes = 0;
    gate.setTransmittedBytes(0);
    window.rewind();
    return writes;
  }

  void rejectQueuedWrites(RejectReason reason) {
    while (!queuedWrites.isEmpty()) {
      ByteBuf writes = queuedWrites.getFirstChunk();
      int index = writes.readerIndex();
      int length = writes.getInt(index + WriteFormat.LENGTH);
      gate.releaseBytes(length);
      reporter.reportRejected(
          WriteFormat.getCorrelationId(writes, index), WriteFormat.getFlags(writes, index), reason);
      queuedWrites.removeBytes(length);
    }
  }

  /** Releases all memory, and forgets any write that is left. */
  void clear() {
    queuedWrites.clear();
    transmittedWrites.clear();
    transmittedBatches.clear();
    transmittedWriteBytes = 0;
    gate.setTransmittedBytes(0);
  }
}
