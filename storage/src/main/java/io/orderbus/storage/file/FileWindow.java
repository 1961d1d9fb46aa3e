package io.orderbus.storage.file;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.protocol.MalformedDataException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of one file at a time through a reused, aligned buffer. Blocking; used by one thread
 * at a time.
 */
public final class FileWindow {

  private final Disk disk;
  private ByteBuffer buffer = Disk.allocateAligned(BLOCK_BYTES);
  private ByteBuf bufferView = Unpooled.wrappedBuffer(buffer);

  public FileWindow(Disk disk) {
    this.disk = disk;
  }

  /** Returns a reader of one file. The previous reader must be closed. */
  public Reader openReader(FileAccess access) {
    return new Reader(access);
  }

  /** Reads one file, which it opens on first use. */
  public final class Reader implements Closeable {
    private final FileAccess access;
    private @Nullable DiskFile file;
    private int windowStart;
    private int windowEnd;

    private Reader(FileAccess access) {
      this.access = access;
    }

    public Path getPath() {
      return access.path();
    }

    /**
     * Returns a view that is valid until the next call.
     *
     * @throws MalformedDataException if the file is missing, or does not contain the range
     */
    public ByteBuf read(int position, int length) throws IOException {
      long end = (long) position + length;
      if (position < windowStart || end > windowEnd || length < 0) {
        if (position < 0 || length < 0 || !fillWindow(position, end)) {
          throw new MalformedDataException(
              "%s has no range at position=%d with length=%d"
                  .formatted(getPath(), position, length));
        }
      }
      return bufferView.slice(position - windowStart, length);
    }

    /** Returns the file's size, which is 0 if it is missing. */
    public long getSize() throws IOException {
      DiskFile input = openFile();
      return input == null ? 0 : input.getSize();
    }

    @Override
    public void close() throws IOException {
      if (file != null) {
        file.close();
      }
    }

    private @Nullable DiskFile openFile() throws IOException {
      if (file == null && disk.exists(getPath())) {
        file = disk.open(getPath(), access.mode());
      }
      return file;
    }

    private boolean fillWindow(int position, long end) throws IOException {
      try {
        return fillWindow(position, end, access.windowBytes().applyAsInt(position));
      } catch (IOException e) {
        // A bad block of the window may lie outside the requested range.
        return fillWindow(position, end, BLOCK_BYTES);
      }
    }

    private boolean fillWindow(int position, long end, int alignment) throws IOException {
      DiskFile input = openFile();
      int start = position - position % alignment;
      long length = Math.ceilDiv(end, alignment) * alignment - start;
      // The size check keeps a corrupt length from allocating a large buffer.
      if (input == null || (length > buffer.capacity() && end > input.getSize())) {
        return false;
      }
      if (length > buffer.capacity()) {
        buffer = Disk.allocateAligned(Math.max(Math.toIntExact(length), 2 * buffer.capacity()));
        bufferView = Unpooled.wrappedBuffer(buffer);
      }
      windowStart = start;
      windowEnd = start;
      for (int offset = 0; offset < length && windowEnd == start + offset; ) {
        int transferBytes = (int) Math.min(length - offset, Blocks.MAX_TRANSFER_BYTES);
        windowEnd += readRange(input, buffer.slice(offset, transferBytes), windowEnd);
        offset += transferBytes;
      }
      return end <= windowEnd;
    }

    private int readRange(DiskFile input, ByteBuffer destination, int position) throws IOException {
      try {
        return input.read(destination, position);
      } catch (IOException e) {
        throw new ReadFailedException(
            "cannot read %s at position=%d: %s".formatted(getPath(), position, e.getMessage()), e);
      }
    }
  }
}
