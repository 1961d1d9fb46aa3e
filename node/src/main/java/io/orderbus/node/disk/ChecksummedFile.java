package io.orderbus.node.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.codec.Codec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The format of a small file that holds one value and is replaced atomically.
 *
 * <pre>
 * 0  int32  CRC32C of the rest of the file
 * 4  int32  format version
 * 8         the value, as {@code codec} encodes it
 * </pre>
 */
public record ChecksummedFile<T>(Codec<T> codec, int formatVersion) {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Creates or replaces {@code file} atomically and durably. */
  public void write(Disk disk, Path file, T value) throws IOException {
    ByteBuf bytes = Unpooled.buffer().writeInt(0).writeInt(formatVersion);
    codec.encode(value, bytes);
    disk.replaceFile(file, bytes.setInt(0, computeChecksum(bytes)).nioBuffer());
  }

  /**
   * Returns the value in {@code file}.
   *
   * @throws MalformedDataException if the file is corrupt
   * @throws IOException if it cannot be read, or has another format version
   */
  public T read(Disk disk, Path file) throws IOException {
    ByteBuf bytes = Unpooled.wrappedBuffer(disk.readFile(file));
    if (bytes.readableBytes() < HEADER_BYTES || bytes.readInt() != computeChecksum(bytes)) {
      throw new MalformedDataException(file + " is corrupt: checksum mismatch");
    }
    int fileVersion = bytes.readInt();
    if (fileVersion != formatVersion) {
      throw new IOException(
          "%s has format version=%d; this release reads version=%d"
              .formatted(file, fileVersion, formatVersion));
    }
    return codec.decode(bytes);
  }

  private static int computeChecksum(ByteBuf bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.nioBuffer(Integer.BYTES, bytes.writerIndex() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
