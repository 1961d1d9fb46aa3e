package io.orderbus.storage.wal;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.ReserveCheckingFile;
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
   * Creates a durable file of the full size, and writes every block. The first synced write to a
   * block that is only reserved would also commit the file system's journal.
   */
  void createFile(int fileNumber) throws IOException {
    int fileBytes = geometry.fileBytes();
    long freeBytes = disk.getFreeBytes(directory);
    long reserveBytes = geometry.getLargeFileReserveBytes();
    if (freeBytes < fileBytes + reserveBytes) {
      throw new IOException("%s has only %d bytes free".formatted(directory, freeBytes));
    }
    Path path = WalFile.resolvePath(directory, fileNumber);
    try (DiskFile file = new ReserveCheckingFile(disk, path, reserveBytes)) {
      for (int position = 0; position < fileBytes; ) {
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
