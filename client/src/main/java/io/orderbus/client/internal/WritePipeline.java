package io.orderbus.client.internal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orderbus.client.ProducerPosition;
import io.orderbus.client.RejectReason;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchFormat;
import io.orderbus.protocol.log.BatchReader;
import io.orderbus.protocol.log.BatchWriter;
import java.nio.ByteBuffer;

/**
 * A producer's writes that have no final outcome, in send order: first the transmitted ones, then
 * the queued ones. It turns queued writes into batches, and reports every result.
 */
final class WritePipeline {
  private final int streamId;
  private final ProducerGate gate;
  private final ResultReporter reporter;
  private final SendWindow window = new SendWindow();
  private final BatchWriter batchWriter = new BatchWriter();
  private final BatchReader batchReader = new BatchReader();

  /** Writes in {@link WriteFormat}. Those of one chunk become one batch. */
  private final ChunkQueue queuedWrites;

  /** The {@link WriteFormat} headers of the writes in {@link #transmittedBatches}. */
  private final ChunkQueue transmittedHeaders;

  private final ChunkQueue transmittedBatches;
  private long producerEpoch;
  private long ackedSequence;
  private long transmittedSequence;
  private int unacknowledgedBytes;

  // These count writes in WriteFormat, as the gate does.
  private long transmittedWriteBytes;
  private long ackedWriteBytes;

  /** Whether the transmitted writes were reported as unknown. The epoch then transmits no more. */
  private boolean unknownReported;

  WritePipeline(
      ByteBufAllocator allocator, int streamId, ProducerGate gate, ResultReporter reporter) {
    this.streamId = streamId;
    this.gate = gate;
    this.reporter = reporter;
    this.queuedWrites = new ChunkQueue(allocator);
    this.transmittedHeaders = new ChunkQueue(allocator);
    this.transmittedBatches = new ChunkQueue(allocator);
  }

  /** Starts an epoch. The previous one has no transmitted write left. */
  void beginEpoch(ProducerPosition position) {
    producerEpoch = position.producerEpoch();
    ackedSequence = position.lastSequence();
    transmittedSequence = ackedSequence;
    unknownReported = false;
  }

  long getProducerEpoch() {
    return producerEpoch;
  }

  long getAckedSequence() {
    return ackedSequence;
  }

  boolean isEmpty() {
    return queuedWrites.isEmpty() && transmittedHeaders.isEmpty();
  }

  /** Returns whether a transmitted write has no result at all yet. */
  boolean hasUnansweredTransmission() {
    return !unknownReported && !transmittedHeaders.isEmpty();
  }

  /** Returns whether the oldest write without a result is due by {@code timeNanos}. */
  boolean isDue(long timeNanos) {
    return getRemainingNanos(timeNanos) <= 0;
  }

  /** Returns the time until the oldest write without a result is due, or {@link Long#MAX_VALUE}. */
  long getRemainingNanos(long timeNanos) {
    ChunkQueue oldest = hasUnansweredTransmission() ? transmittedHeaders : queuedWrites;
    if (oldest.isEmpty()) {
      return Long.MAX_VALUE;
    }
    ByteBuf chunk = oldest.getFirstChunk();
    return chunk.getLong(chunk.readerIndex() + WriteFormat.DEADLINE) - timeNanos;
  }

  /** Returns the total length of the writes that were acknowledged as their first result. */
  long getAckedWriteBytes() {
    return ackedWriteBytes;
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
    batchWriter.begin(output, streamId, producerEpoch, transmittedSequence + 1);
    int cursorIndex = -1;
    for (int index = writes.readerIndex(); index < writes.writerIndex(); ) {
      int end = index + writes.getInt(index + WriteFormat.LENGTH);
      addRecords(writes, index + WriteFormat.HEADER_BYTES, end);
      if ((getFlags(writes, index) & WriteFormat.CURSOR_FLAG) != 0) {
        cursorIndex = index + WriteFormat.CURSOR;
      }
      markTransmitted(writes, index);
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
    window.handleSent(batchLength);
    broker.addBatches(output, batchIndex, batchLength);
  }

  /** Transmits the first unsent batches again, unchanged, up to the end of their chunk. */
  private void retransmitChunk(BrokerLink broker) {
    int skippedBytes = window.getSentBytes();
    for (ByteBuf chunk : transmittedBatches.getChunks()) {
      int length = chunk.readableBytes() - skippedBytes;
      if (length > 0) {
        window.handleSent(length);
        broker.addBatches(chunk, chunk.readerIndex() + skippedBytes, length);
        return;
      }
      skippedBytes = -length;
    }
  }

  /**
   * Reports the oldest batch as committed. Returns false for a duplicate from another session.
   *
   * @throws MalformedDataException if the acknowledgement is for neither
   */
  boolean commitBatch(long baseSequence, int recordCount, long baseOffset) {
    if (baseSequence + recordCount - 1 <= ackedSequence) {
      return false;
    }
    if (baseSequence != ackedSequence + 1
        || transmittedBatches.isEmpty()
        || !batchReader.reset(transmittedBatches.getFirstChunk()).nextBatch()
        || batchReader.getRecordCount() != recordCount) {
      throw new MalformedDataException(
          "ack with baseSequence=%d and recordCount=%d is not for the batch after ackedSequence=%d: %s"
              .formatted(baseSequence, recordCount, ackedSequence, reporter));
    }
    unacknowledgedBytes -= batchReader.getLength();
    window.handleAck(batchReader.getLength());
    transmittedBatches.removeBytes(batchReader.getLength());
    int writeBytes = 0;
    while (ackedSequence < baseSequence + recordCount - 1) {
      ByteBuf headers = transmittedHeaders.getFirstChunk();
      int index = headers.readerIndex();
      long offset = baseOffset + ackedSequence + 1 - baseSequence;
      ackedSequence += getRecordCount(headers, index);
      writeBytes += headers.getInt(index + WriteFormat.LENGTH);
      reporter.reportCommitted(getCorrelationId(headers, index), getFlags(headers, index), offset);
      transmittedHeaders.removeBytes(WriteFormat.HEADER_BYTES);
    }
    ackedWriteBytes += unknownReported ? 0 : writeBytes;
    transmittedWriteBytes -= writeBytes;
    gate.setTransmittedBytes(transmittedWriteBytes);
    return true;
  }

  /** Gives every write its first result: unknown if it was transmitted, and otherwise rejected. */
  void expireWrites(RejectReason reason) {
    if (!unknownReported) {
      unknownReported = true;
      long sequence = ackedSequence + 1;
      for (ByteBuf headers : transmittedHeaders.getChunks()) {
        for (int index = headers.readerIndex();
            index < headers.writerIndex();
            index += WriteFormat.HEADER_BYTES) {
          reporter.reportUnknown(
              getCorrelationId(headers, index), getFlags(headers, index), producerEpoch, sequence);
          sequence += getRecordCount(headers, index);
        }
      }
    }
    rejectQueuedWrites(reason);
  }

  /** Rejects the unacknowledged writes. Their epoch must have ended. */
  void rejectTransmittedWrites(RejectReason reason) {
    while (!transmittedHeaders.isEmpty()) {
      rejectFirstWrite(transmittedHeaders, WriteFormat.HEADER_BYTES, reason);
    }
    transmittedBatches.clear();
    unacknowledgedBytes = 0;
    transmittedWriteBytes = 0;
    gate.setTransmittedBytes(0);
    window.rewind();
  }

  void rejectQueuedWrites(RejectReason reason) {
    while (!queuedWrites.isEmpty()) {
      ByteBuf writes = queuedWrites.getFirstChunk();
      int length = writes.getInt(writes.readerIndex() + WriteFormat.LENGTH);
      gate.releaseBytes(length);
      rejectFirstWrite(queuedWrites, length, reason);
    }
  }

  /** Releases all memory, and forgets any write that is left. */
  void clear() {
    queuedWrites.clear();
    transmittedHeaders.clear();
    transmittedBatches.clear();
  }

  private void addRecords(ByteBuf writes, int start, int end) {
    for (int index = start; index < end; ) {
      int length = writes.getInt(index);
      batchWriter.addRecord(writes, index + BatchFormat.RECORD_HEADER_BYTES, length);
      index += BatchFormat.RECORD_HEADER_BYTES + length;
    }
  }

  private void markTransmitted(ByteBuf writes, int index) {
    transmittedHeaders
        .reserve(WriteFormat.HEADER_BYTES)
        .writeBytes(writes.internalNioBuffer(index, WriteFormat.HEADER_BYTES));
    reporter.reportTransmit(
        getCorrelationId(writes, index),
        getFlags(writes, index),
        producerEpoch,
        transmittedSequence + 1);
    transmittedSequence += getRecordCount(writes, index);
  }

  private void rejectFirstWrite(ChunkQueue queue, int length, RejectReason reason) {
    ByteBuf chunk = queue.getFirstChunk();
    int index = chunk.readerIndex();
    reporter.reportRejected(getCorrelationId(chunk, index), getFlags(chunk, index), reason);
    queue.removeBytes(length);
  }

  private static long getCorrelationId(ByteBuf chunk, int index) {
    return chunk.getLong(index + WriteFormat.CORRELATION_ID);
  }

  private static int getFlags(ByteBuf chunk, int index) {
    return chunk.getUnsignedShort(index + WriteFormat.FLAGS);
  }

  private static int getRecordCount(ByteBuf chunk, int index) {
    return chunk.getUnsignedShort(index + WriteFormat.RECORD_COUNT);
  }
}
