package io.orderbus.client.internal.snapshot;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.log.SnapshotPart;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Splits a snapshot's content into checksummed parts. For one thread at a time. */
final class PartEncoder {
  private final int streamId;
  private final long snapshotId;
  private final CRC32C checksum = new CRC32C();
  private @Nullable ByteBuf part;
  private int partIndex;
  private long sizeBytes;

  PartEncoder(int streamId, long snapshotId) {
    this.streamId = streamId;
    this.snapshotId = snapshotId;
  }

  /** Consumes {@code content} until a part is full, and returns that part; otherwise null. */
  @Nullable ByteBuf addContent(ByteBuffer content) {
    if (!content.hasRemaining()) {
      return null;
    }
    if (part == null) {
      part =
          Unpooled.wrappedBuffer(new byte[SnapshotPart.MAX_BYTES])
              .writerIndex(SnapshotPart.HEADER_BYTES);
    }
    int length = Math.min(content.remaining(), part.writableBytes());
    content.get(part.array(), part.writerIndex(), length);
    part.writerIndex(part.writerIndex() + length);
    return part.isWritable() ? null : finishPart();
  }

  /** Returns the part that is being filled, or null if it has no content. */
  @Nullable ByteBuf finishPart() {
    ByteBuf finished = part;
    if (finished == null) {
      return null;
    }
    part = null;
    ByteBuffer payload = SnapshotPart.getPayload(finished);
    sizeBytes += payload.remaining();
    checksum.update(payload);
    return new SnapshotPart(streamId, snapshotId, partIndex++).writeHeader(finished);
  }

  /** Returns the payload size of the finished parts. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the CRC32C of the payloads of the finished parts. */
  int getChecksum() {
    return (int) checksum.getValue();
  }
}
