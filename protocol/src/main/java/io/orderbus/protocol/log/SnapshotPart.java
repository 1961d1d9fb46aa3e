package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Identifies one part of a snapshot, and defines its format on the wire and in the object store.
 *
 * <pre>
 * 0  4 bytes  "OBS1"
 * 4  int32    CRC32C of streamId, snapshotId, partIndex and the payload
 * 8           the payload
 * </pre>
 */
public record SnapshotPart(int streamId, long snapshotId, int partIndex) {
  public static final int HEADER_BYTES = 8;
  public static final int MAX_PAYLOAD_BYTES = 1 << 20;
  public static final int MAX_BYTES = HEADER_BYTES + MAX_PAYLOAD_BYTES;
  public static final int MAX_PART_COUNT = (int) (Limits.MAX_SNAPSHOT_BYTES / MAX_PAYLOAD_BYTES);

  private static final int MAGIC = 0x4F425331;
  private static final int CHECKSUM = 4;

  /** Sets the header of {@code part}, whose readable bytes are the header and the payload. */
  public ByteBuf writeHeader(ByteBuf part) {
    return part.setInt(part.readerIndex(), MAGIC)
        .setInt(part.readerIndex() + CHECKSUM, computeChecksum(part));
  }

  /** Returns whether the readable bytes of {@code part} are this part, with a correct checksum. */
  public boolean isIntact(ByteBuf part) {
    return part.readableBytes() > HEADER_BYTES
        && part.readableBytes() <= MAX_BYTES
        && part.getInt(part.readerIndex()) == MAGIC
        && part.getInt(part.readerIndex() + CHECKSUM) == computeChecksum(part);
  }

  /** Returns a view of the payload of {@code part}. */
  public static ByteBuffer getPayload(ByteBuf part) {
    return part.nioBuffer(part.readerIndex() + HEADER_BYTES, part.readableBytes() - HEADER_BYTES);
  }

  private int computeChecksum(ByteBuf part) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES)
            .putInt(streamId)
            .putLong(snapshotId)
            .putInt(partIndex)
            .flip());
    checksum.update(getPayload(part));
    return (int) checksum.getValue();
  }
}
