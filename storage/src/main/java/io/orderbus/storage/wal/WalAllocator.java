package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.storage.file.Blocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Creates WAL files. Blocking; used by one thread at a time. */
final class WalAllocator {
  private final Disk disk;
  private final Path directory;
  private final WalGeometry geometry;
  private final ByteBuffer zeros;

  WalAllocator(Disk disk, Path directory, WalGeometry geometry) {
    this.disk = disk;
    this.directory = directory;
    this.geometry = geometry;
    this.zeros = Disk.allocateAligned(Math.min(geometry.fileBytes(), Blocks.MAX_TRANSFER_BYTES));
  }

  /**
   * Creates a durable file of the full size.
   *
   * @param sparse whether to skip writing zeros. That takes no time, but the first synced write to
   *     each block then also commits the file system's journal.
   */
  void createFile(int fileNumber, boolean sparse) throws IOException {
    int fileBytes = geometry.fileBytes();
    long freeBytes = disk.getFreeBytes(directory);
    if (freeBytes < fileBytes + geometry.getDiskReserveBytes()) {
      throw new IOException("%s has only %d bytes free".formatted(directory, freeBytes));
    }
    Path path = WalFile.resolvePath(directory, fileNumber);
    try (DiskFile file = disk.open(path, Disk.Mode.DIRECT_WRITE)) {
      for (int position = sparse ? fileBytes - BLOCK_BYTES : 0; position < fileBytes; ) {
        int length = Math.min(fileBytes - position, zeros.capacity());
        file.write(zeros.slice(0, length), position);
        position += length;
      }
      file.sync();
      disk.syncDirectory(directory);
    } catch (IOException e) {
      disk.delete(path);
      throw e;
    }
  }
}
