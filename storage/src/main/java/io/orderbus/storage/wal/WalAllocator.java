package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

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
   * Creates a durable file of the full size.
   *
   * @param urgent whether the file may be sparse. That takes no time, but the first synced write to
   *     each block then also commits the file system's journal.
   */
  void createFile(int fileNumber, boolean urgent) throws IOException {
    int fileBytes = geometry.fileBytes();
    long freeBytes = disk.getFreeBytes(directory);
    long reserveBytes = geometry.getLargeFileReserveBytes();
    if (freeBytes < fileBytes + reserveBytes) {
      throw new IOException("%s has only %d bytes free".formatted(directory, freeBytes));
    }
    // freeBytes includes the unwritten blocks of all sparse files, which walBytes bounds.
    boolean sparse = urgent && freeBytes - reserveBytes >= geometry.walBytes();
    Path path = WalFile.resolvePath(directory, fileNumber);
    try (DiskFile file = new ReserveCheckingFile(disk, path, reserveBytes)) {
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
