package io.orderbus.benchmark.aeron;

import static io.orderbus.benchmark.aeron.Sequencer.MAX_UNACKNOWLEDGED_BATCHES;

import io.orderbus.benchmark.PeerProducer;
import io.orderbus.rig.bus.AnswerListener;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.ControlledMessageHandler.Action;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Sends all queued writes as one batch, and keeps it until it is acknowledged. One application
 * thread calls the public methods, and the session's thread calls the others.
 */
final class AeronProducer implements PeerProducer {
  private static final int QUEUE_BYTES = 16 << 20;
  private static final int TARGET_BATCH_BYTES = 56 << 10;
  private static final long RESEND_TIMEOUT_NANOS = 2_000_000_000;

  // A queued write has a correlation id, a record count and its records.
  private static final int WRITE_TYPE = 1;
  private static final int WRITE_RECORD_COUNT = 8;
  private static final int WRITE_RECORDS = 12;

  private final long producerId = UUID.randomUUID().getLeastSignificantBits();
  private final long streamId;
  private final AnswerListener listener;
  private final OneToOneRingBuffer queue =
      new OneToOneRingBuffer(
          new UnsafeBuffer(
              ByteBuffer.allocateDirect(QUEUE_BYTES + RingBufferDescriptor.TRAILER_LENGTH)));

  // Owned by the application thread.
  private final ExpandableArrayBuffer write = new ExpandableArrayBuffer();
  private int writeLength = WRITE_RECORDS;
  private int writeRecordCount;

  // Owned by the session's thread.
  private final Batch[] batches = new Batch[MAX_UNACKNOWLEDGED_BATCHES];
  private long batchCount;
  private long sentCount;
  private long acknowledgedCount;
  private long timedBatchNumber = -1;
  private long timerStartNanos;

  /** Takes the first {@code length} bytes of a buffer, or returns false under backpressure. */
  interface Ingress {
    boolean tryOffer(DirectBuffer batch, int length);
  }

  private static final class Batch {
    final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
    final LongArrayList correlationIds = new LongArrayList();
    final IntArrayList firstRecordIndexes = new IntArrayList();
    int length;
    int recordCount;

    void clear() {
      correlationIds.clear();
      firstRecordIndexes.clear();
      length = Messages.RECORDS;
      recordCount = 0;
    }

    Action addWrite(int type, DirectBuffer buffer, int index, int writeBytes) {
      correlationIds.addLong(buffer.getLong(index));
      firstRecordIndexes.addInt(recordCount);
      recordCount += buffer.getInt(index + WRITE_RECORD_COUNT);
      message.putBytes(length, buffer, index + WRITE_RECORDS, writeBytes - WRITE_RECORDS);
      length += writeBytes - WRITE_RECORDS;
      return length < TARGET_BATCH_BYTES ? Action.CONTINUE : Action.BREAK;
    }
  }

  AeronProducer(long streamId, AnswerListener listener) {
    this.streamId = streamId;
    this.listener = listener;
    Arrays.setAll(batches, _ -> new Batch());
  }

  @Override
  public boolean tryAppendRecord(ByteBuffer payload, long correlationId) {
    addBatchRecord(payload);
    return tryAppendBatch(0, correlationId);
  }

  @Override
  public void addBatchRecord(ByteBuffer payload) {
    write.putInt(writeLength, payload.remaining());
    write.putBytes(writeLength + Integer.BYTES, payload, payload.position(), payload.remaining());
    writeLength += Integer.BYTES + payload.remaining();
    writeRecordCount++;
  }

  @Override
  public boolean tryAppendBatch(long cursor, long correlationId) {
    write.putLong(0, correlationId);
    write.putInt(WRITE_RECORD_COUNT, writeRecordCount);
    boolean isAccepted = queue.write(WRITE_TYPE, write, 0, writeLength);
    writeLength = WRITE_RECORDS;
    writeRecordCount = 0;
    return isAccepted;
  }

  void sendBatches(Ingress ingress, long nowNanos) {
    if (timedBatchNumber != acknowledgedCount || acknowledgedCount == batchCount) {
      timedBatchNumber = acknowledgedCount;
      timerStartNanos = nowNanos;
    } else if (nowNanos - timerStartNanos >= RESEND_TIMEOUT_NANOS) {
      rewindToUnacknowledged();
    }
    while (sentCount < batchCount || tryCreateBatch()) {
      Batch batch = getBatch(sentCount);
      if (!ingress.tryOffer(batch.message, batch.length)) {
        return;
      }
      sentCount++;
    }
  }

  void rewindToUnacknowledged() {
    sentCount = acknowledgedCount;
    timedBatchNumber = -1;
  }

  /** Ignores an acknowledgement that is not for this producer's oldest unacknowledged batch. */
  void handleAcknowledgement(DirectBuffer buffer, int index) {
    if (buffer.getLong(index + Messages.PRODUCER_ID) != producerId
        || buffer.getLong(index + Messages.BATCH_NUMBER) != acknowledgedCount) {
      return;
    }
    Batch batch = getBatch(acknowledgedCount++);
    sentCount = Math.max(sentCount, acknowledgedCount);
    long baseOffset = buffer.getLong(index + Messages.BASE_OFFSET);
    for (int i = 0; i < batch.correlationIds.size(); i++) {
      listener.handleCommitted(
          batch.correlationIds.getLong(i), baseOffset + batch.firstRecordIndexes.getInt(i));
    }
  }

  private boolean tryCreateBatch() {
    if (batchCount - acknowledgedCount == MAX_UNACKNOWLEDGED_BATCHES || queue.size() == 0) {
      return false;
    }
    Batch batch = getBatch(batchCount);
    batch.clear();
    if (queue.controlledRead(batch::addWrite) == 0) {
      return false;
    }
    batch.message.putLong(Messages.PRODUCER_ID, producerId);
    batch.message.putLong(Messages.BATCH_NUMBER, batchCount++);
    batch.message.putLong(Messages.STREAM_ID, streamId);
    batch.message.putInt(Messages.RECORD_COUNT, batch.recordCount);
    return true;
  }

  private Batch getBatch(long batchNumber) {
    return batches[(int) (batchNumber % MAX_UNACKNOWLEDGED_BATCHES)];
  }
}
