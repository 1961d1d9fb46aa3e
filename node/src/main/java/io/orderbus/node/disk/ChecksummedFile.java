package io.orderbus.node.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.StoredCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The format of a file, or of a part of one, that holds one value. Padding may follow it.
 *
 * <pre>
 *  0  int32  CRC32C of bytes 4 to length
 *  4  int32  length, including this header
 *  8  int32  format version
 * 12         the value, as {@code codec} encodes it
 * </pre>
 */
public record ChecksummedFile<T>(StoredCodec<T> codec) {
  private static final int LENGTH = 4;
  private static final int VERSION = 8;
  private static final int HEADER_BYTES = 12;

  /** See {@link StoredCodec#StoredCodec}. */
  public ChecksummedFile(Class<T> type, int oldestFormatVersion) {
    this(new StoredCodec<>(type, oldestFormatVersion));
  }

  /** Creates or replaces {@code file} atomically and durably. */
  public void write(Disk disk, Path file, T value) throws IOException {
    disk.replaceFile(file, encode(value).nioBuffer());
  }

  /** Returns the value in {@code file}. Throws like {@link #decode}. */
  public T read(Disk disk, Path file) throws IOException {
    return decode(Unpooled.wrappedBuffer(disk.readFile(file)), file);
  }

  /** Returns whether the unverified header of {@code input} has a version of this format. */
  public boolean hasVersion(ByteBuf input) {
    return input.readableBytes() >= HEADER_BYTES
        && codec.supportsFormat(input.getInt(input.readerIndex() + VERSION));
  }

  /** Returns a heap buffer, which needs no release. */
  public ByteBuf encode(T value) {
    ByteBuf bytes = Unpooled.buffer().writeZero(HEADER_BYTES);
    bytes.setInt(VERSION, codec.encode(value, bytes));
    bytes.setInt(LENGTH, bytes.writerIndex());
    return bytes.setInt(0, computeChecksum(bytes, bytes.writerIndex()));
  }

  /**
   * Returns the value at the start of {@code input}, which was read from {@code file}.
   *
   * @throws MalformedDataException if it is corrupt
   * @throws IOException if it is intact, and has another format version or cannot be decoded
   */
  public T decode(ByteBuf input, Path file) throws IOException {
    ByteBuf bytes = input.slice();
    int length = bytes.capacity() < HEADER_BYTES ? 0 : bytes.getInt(LENGTH);
    if (length < HEADER_BYTES
        || length > bytes.capacity()
        || bytes.getInt(0) != computeChecksum(bytes, length)) {
      throw new MalformedDataException(file + " is corrupt: checksum mismatch");
    }
    int formatVersion = bytes.getInt(VERSION);
    if (!codec.supportsFormat(formatVersion)) {
      throw new IOException(
          "%s has format version=%d; this release reads version=%s"
              .formatted(file, formatVersion, codec.formatVersions()));
    }
    try {
      return codec.decode(bytes.setIndex(HEADER_BYTES, length), formatVersion);
    } catch (MalformedDataException e) {
      throw new IOException(
          "%s is intact, and this release cannot read it: %s".formatted(file, e.getMessage()), e);
    }
  }

  private static int computeChecksum(ByteBuf bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer(LENGTH, length - LENGTH));
    return (int) checksum.getValue();
  }
}
