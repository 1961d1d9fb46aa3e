package io.orderbus.client.internal.write;

import io.netty.buffer.ByteBufAllocator;
import io.orderbus.client.RejectReason;
import io.orderbus.protocol.InvariantViolationError;
import io.orderbus.protocol.MalformedDataException;

/**
 * The transmitted writes of one epoch that have no final outcome: the sequences above {@code
 * ackedSequence}, up to {@code lastSequence} inclusive.
 */
public final class TransmittedWrites {
  private interface Visitor {
    void visit(long correlationId, int flags, long sequence);
  }

  private final ResultReporter reporter;
  private final long producerEpoch;

  /**
   * Starts with the transmitted writes. Those above {@link #lastSequence} are queued or rejected.
   */
  private final WriteQueue writes;

  private long ackedSequence;
  private long lastSequence;

  public TransmittedWrites(
      WriteQueue writes, ResultReporter reporter, long producerEpoch, long ackedSequence) {
    this.reporter = reporter;
    this.producerEpoch = producerEpoch;
    this.writes = writes;
    this.ackedSequence = ackedSequence;
    this.lastSequence = ackedSequence;
  }

  public long getProducerEpoch() {
    return producerEpoch;
  }

  public long getAckedSequence() {
    return ackedSequence;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public boolean isEmpty() {
    return ackedSequence == lastSequence;
  }

  /** Assigns the next sequences to {@code write}, which is the oldest one without any. */
  public void addWrite(WriteCursor write) {
    reporter.reportTransmit(
        write.getCorrelationId(), write.getFlags(), producerEpoch, lastSequence + 1);
    lastSequence += write.getRecordCount();
  }

  /** Removes these writes from their queue, and returns a copy of them without their records. */
  public TransmittedWrites takeHeaders(ByteBufAllocator allocator) {
    var headers = new WriteQueue(allocator);
    var taken = new TransmittedWrites(headers, reporter, producerEpoch, ackedSequence);
    taken.lastSequence = lastSequence;
    while (!isEmpty()) {
      WriteCursor write = writes.getFirst();
      headers.addWrite(
          WriteFormat.HEADER_BYTES, target -> target.put(write.slice(WriteFormat.HEADER_BYTES)));
      lastSequence -= write.getRecordCount();
      writes.removeFirst();
    }
    return taken;
  }

  /**
   * Returns false for an acknowledgement that another session has delivered already.
   *
   * @throws MalformedDataException if it is neither that nor for the oldest writes
   */
  public boolean isNewAck(long baseSequence, int recordCount) {
    long batchLastSequence = baseSequence + recordCount - 1;
    if (batchLastSequence <= ackedSequence) {
      return false;
    }
    if (baseSequence != ackedSequence + 1 || batchLastSequence > lastSequence) {
      throw createAckError(baseSequence, recordCount);
    }
    return true;
  }

  public MalformedDataException createAckError(long baseSequence, int recordCount) {
    return new MalformedDataException(
        "ack with baseSequence=%d and recordCount=%d is not for the batch after ackedSequence=%d: %s"
            .formatted(baseSequence, recordCount, ackedSequence, reporter));
  }

  /**
   * Reports the writes of the oldest {@code recordCount} records as committed. Returns their length
   * in {@link WriteFormat}.
   */
  public int commitWrites(int recordCount, long baseOffset) {
    int writeBytes = 0;
    for (long offset = baseOffset; offset < baseOffset + recordCount; ) {
      WriteCursor write = writes.getFirst();
      int writeRecordCount = write.getRecordCount();
      ackedSequence += writeRecordCount;
      writeBytes += write.getLength();
      reporter.reportCommitted(write.getCorrelationId(), write.getFlags(), offset);
      writes.removeFirst();
      offset += writeRecordCount;
    }
    return writeBytes;
  }

  public void reportExpired() {
    visitWrites((correlationId, flags, sequence) -> reporter.reportExpired(correlationId, flags));
  }

  public void reportUnknown() {
    visitWrites(
        (correlationId, flags, sequence) ->
            reporter.reportUnknown(correlationId, flags, producerEpoch, sequence));
  }

  /** Rejects the writes above {@code finalSequence}, at which the epoch has ended. */
  public void rejectWritesAbove(long finalSequence, RejectReason reason) {
    if (finalSequence < ackedSequence || finalSequence > lastSequence) {
      throw new InvariantViolationError(
          "finalSequence=%d is outside ackedSequence=%d to lastSequence=%d: %s"
              .formatted(finalSequence, ackedSequence, lastSequence, reporter));
    }
    visitWrites(
        (correlationId, flags, sequence) -> {
          if (sequence > finalSequence) {
            reporter.reportRejected(correlationId, flags, reason);
          }
        });
    lastSequence = finalSequence;
    if (isEmpty()) {
      writes.clear();
    }
  }

  /** Checks a session's report of the epoch's end, which follows all its acknowledgements. */
  public void checkEnd(long finalSequence) {
    if (finalSequence != ackedSequence) {
      throw new MalformedDataException(
          "epoch ended at lastSequence=%d, but ackedSequence=%d: %s"
              .formatted(finalSequence, ackedSequence, reporter));
    }
  }

  /** Releases all memory, and forgets any write that is left. */
  public void clear() {
    writes.clear();
    lastSequence = ackedSequence;
  }

  private void visitWrites(Visitor visitor) {
    WriteCursor write = new WriteCursor();
    write.moveTo(writes.getFirst());
    for (long sequence = ackedSequence + 1;
        sequence <= lastSequence && write.findWrite();
        write.skipWrite()) {
      visitor.visit(write.getCorrelationId(), write.getFlags(), sequence);
      sequence += write.getRecordCount();
    }
  }
}
