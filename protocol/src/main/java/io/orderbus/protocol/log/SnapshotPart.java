package io.orderbus.protocol.log;

import io.netty.buffer.ByteBuf;
import io.orderbus.protocol.Limits;
import io.orderbus.protocol.MalformedDataException;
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

  /** Returns the checksum in the header at the start of {@code part}, without verifying it. */
  public static int readChecksum(ByteBuf part) {
    if (part.readableBytes() < HEADER_BYTES || part.getInt(part.readerIndex()) != MAGIC) {
      throw new MalformedDataException(
          "a snapshot part of %d bytes has no header".formatted(part.readableBytes()));
    }
    return part.getInt(part.readerIndex() + CHECKSUM);
  }

  /** Returns the CRC32C of a snapshot's content, from the checksums in its parts' headers. */
  public static int combineChecksums(
      int streamId, long snapshotId, long sizeBytes, int[] partChecksums) {
    Crc32cShift fullShift = Crc32cShift.ofBytes(MAX_PAYLOAD_BYTES);
    int checksum = 0;
    for (int index = 0; (long) index * MAX_PAYLOAD_BYTES < sizeBytes; index++) {
      long remainingBytes = sizeBytes - (long) index * MAX_PAYLOAD_BYTES;
      Crc32cShift shift =
          remainingBytes < MAX_PAYLOAD_BYTES
              ? Crc32cShift.ofBytes((int) remainingBytes)
              : fullShift;
      // This replaces the part's ids with the earlier content, as what precedes the payload.
      int idChecksum = (int) new SnapshotPart(streamId, snapshotId, index).checksumIds().getValue();
      checksum = shift.shiftChecksum(checksum ^ idChecksum) ^ partChecksums[index];
    }
    return checksum;
  }

  private int computeChecksum(ByteBuf part) {
    CRC32C checksum = checksumIds();
    checksum.update(getPayload(part));
    return (int) checksum.getValue();
  }

  private CRC32C checksumIds() {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(2 * Integer.BYTES + Long.BYTES)
            .putInt(streamId)
            .putLong(snapshotId)
            .putInt(partIndex)
            .flip());
    return checksum;
  }
}
