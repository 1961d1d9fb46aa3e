package io.orderbus.rig.plan;

import io.orderbus.rig.workload.SizeDistribution;
import io.orderbus.rig.workload.StreamGroup;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The payloads of one stream. A payload is its masked {@link RecordId} followed by pseudo-random
 * bytes that depend only on the seed, the stream and that identity. So it is incompressible, and a
 * reader verifies every byte without knowing what was sent.
 */
public final class Payloads {
  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SIZE_DRAW = -1;
  private static final int OUTPUT_COUNT_DRAW = -2;

  private final long streamSeed;
  private final SizeDistribution orderSize;
  private final SizeDistribution outputSize;
  private final double outputsPerOrder;

  Payloads(long streamSeed, StreamGroup group) {
    StreamGroup.Matcher matcher = group.matcher();
    this.streamSeed = streamSeed;
    this.orderSize = group.size();
    this.outputSize = matcher == null ? group.size() : matcher.size();
    this.outputsPerOrder = group.getOutputsPerOrder();
  }

  public int getOutputCount(long orderId) {
    double fraction = SeededHash.computeFraction(getRecordSeed(orderId), OUTPUT_COUNT_DRAW);
    return (int) (outputsPerOrder + fraction);
  }

  public int getSize(long id) {
    return (RecordId.isOrder(id) ? orderSize : outputSize)
        .getSizeAt(SeededHash.computeFraction(getRecordSeed(id), SIZE_DRAW));
  }

  /** Replaces the contents of {@code buffer} with the payload of {@code id}, ready to be read. */
  public ByteBuffer writePayload(long id, ByteBuffer buffer) {
    int size = getSize(id);
    long recordSeed = getRecordSeed(id);
    buffer.clear().limit(size);
    int index = Long.BYTES;
    for (; index + Long.BYTES <= size; index += Long.BYTES) {
      WORDS.set(buffer, index, SeededHash.computeHash(recordSeed, index));
    }
    for (; index < size; index++) {
      buffer.put(index, (byte) SeededHash.computeHash(recordSeed, index));
    }
    WORDS.set(buffer, 0, id ^ computeIdMask(buffer, 0));
    return buffer;
  }

  /**
   * Returns the identity of the remaining bytes of {@code payload}, or {@link RecordId#CORRUPT} if
   * their length or any byte differs from what {@link #writePayload} produces.
   */
  public long verifyPayload(ByteBuffer payload) {
    int start = payload.position();
    int size = payload.remaining();
    if (size < 2 * Long.BYTES) {
      return RecordId.CORRUPT;
    }
    long id = (long) WORDS.get(payload, start) ^ computeIdMask(payload, start);
    long recordSeed = getRecordSeed(id);
    long difference = size ^ getSize(id);
    int index = Long.BYTES;
    for (; index + Long.BYTES <= size; index += Long.BYTES) {
      difference |=
          (long) WORDS.get(payload, start + index) ^ SeededHash.computeHash(recordSeed, index);
    }
    for (; index < size; index++) {
      difference |= payload.get(start + index) ^ (byte) SeededHash.computeHash(recordSeed, index);
    }
    return difference == 0 && id >= 0 ? id : RecordId.CORRUPT;
  }

  private static long computeIdMask(ByteBuffer payload, int start) {
    return SeededHash.computeHash((long) WORDS.get(payload, start + Long.BYTES), 0);
  }

  private long getRecordSeed(long id) {
    return SeededHash.computeHash(streamSeed, id);
  }
}
