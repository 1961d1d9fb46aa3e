package io.orderbus.archive.bundle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.bundle.TailBundle.Part;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Finds the intact parts of a corrupt {@link TailBundle}. Entries have checksums, but do not name
 * their stream, so each part has one of its header. That also covers the bundle's random key, so a
 * record whose payload has the form of a part is not taken for one.
 */
final class PartRecovery {
  static final int FEATURE_LEVEL = 6;

  private static final int START = Integer.BYTES;
  private static final int END = START + 2 * Long.BYTES;
  private static final int ENTRY_BYTES = END + 2 * Long.BYTES;
  private static final int HEADER_BYTES = ENTRY_BYTES + Integer.BYTES;
  private static final int OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES;

  private PartRecovery() {}

  /** Returns {@code part} with its checksum in the bundle {@code key}. */
  static Part addChecksum(String key, Part part) {
    ByteBuf header = Unpooled.buffer(HEADER_BYTES).writeInt(part.streamId());
    header.writeLong(part.start().index()).writeLong(part.start().offset());
    header.writeLong(part.end().index()).writeLong(part.end().offset());
    header.writeInt(part.entries().readableBytes());
    return new Part(
        part.streamId(), part.start(), part.end(), part.entries(), computeChecksum(key, header));
  }

  /** Tries each byte index outside the intact parts, since any length may be corrupt. */
  static List<Part> findIntactParts(String clusterId, String key, ByteBuf content) {
    List<Part> parts = new ArrayList<>();
    for (int index = 0; index + OVERHEAD_BYTES <= content.writerIndex(); ) {
      Optional<Part> part = readPart(clusterId, key, content, index);
      part.ifPresent(parts::add);
      index += part.map(intact -> OVERHEAD_BYTES + intact.entries().readableBytes()).orElse(1);
    }
    return parts;
  }

  private static Optional<Part> readPart(String clusterId, String key, ByteBuf content, int index) {
    int entryBytes = content.getInt(index + ENTRY_BYTES);
    if (entryBytes < Entry.HEADER_BYTES
        || entryBytes > content.writerIndex() - index - OVERHEAD_BYTES
        || content.getInt(index + HEADER_BYTES + entryBytes)
            != computeChecksum(key, content.slice(index, HEADER_BYTES))) {
      return Optional.empty();
    }
    var part =
        new Part(
            content.getInt(index),
            readPosition(content, index + START),
            readPosition(content, index + END),
            content.slice(index + HEADER_BYTES, entryBytes));
    try {
      ArchivedObject.checkEntries(
          new ObjectKey(clusterId, part.streamId(), part.start(), part.end()), part.entries());
      return Optional.of(part);
    } catch (MalformedDataException _) {
      return Optional.empty();
    }
  }

  private static LogPosition readPosition(ByteBuf content, int index) {
    return new LogPosition(content.getLong(index), content.getLong(index + Long.BYTES));
  }

  private static int computeChecksum(String key, ByteBuf header) {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(StandardCharsets.US_ASCII));
    checksum.update(header.nioBuffer());
    return (int) checksum.getValue();
  }
}
