package io.orderbus.storage.file;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A new file whose writes fail once its file system has less than {@code reserveBytes} free; the
 * caller then deletes it. A check before its creation is not enough, because several processes that
 * share the file system can all pass it.
 */
public final class ReserveCheckingFile implements DiskFile {
  private final Disk disk;
  private final Path directory;
  private final DiskFile file;
  private final long reserveBytes;

  /** Creates {@code path} with {@link Disk.Mode#DIRECT_WRITE}. */
  public ReserveCheckingFile(Disk disk, Path path, long reserveBytes) throws IOException {
    this.disk = disk;
    this.directory = path.resolveSibling("");
    this.file = disk.open(path, Disk.Mode.DIRECT_WRITE);
    this.reserveBytes = reserveBytes;
  }

  @Override
  public void write(ByteBuffer source, long position) throws IOException {
    file.write(source, position);
    long freeBytes = disk.getFreeBytes(directory);
    if (freeBytes < reserveBytes) {
      throw new IOException(
          "%s has freeBytes=%d, below reserveBytes=%d"
              .formatted(directory, freeBytes, reserveBytes));
    }
  }

  @Override
  public int read(ByteBuffer destination, long position) throws IOException {
    return file.read(destination, position);
  }

  @Override
  public void sync() throws IOException {
    file.sync();
  }

  @Override
  public long getSize() throws IOException {
    return file.getSize();
  }

  @Override
  public void truncate(long size) throws IOException {
    file.truncate(size);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
