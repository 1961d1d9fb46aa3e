package io.orderbus.storage.spill;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.orderbus.storage.wal.WalGeometry;

/** How much space spill may use: {@code limitBytes}, and no more than its file system has. */
public record SpillBudget(long limitBytes, WalGeometry geometry) {
  private static final int SMALL_FILES_PER_WAL_FILE = 8;

  /** Returns how much more space large files may use. */
  long getFreeBytes(long usedBytes, long freeDiskBytes) {
    long limitReserveBytes = Math.min(geometry.getDiskReserveBytes(), limitBytes / 4);
    return Math.max(
        0,
        Math.min(
            limitBytes - usedBytes - limitReserveBytes,
            freeDiskBytes - geometry.getLargeFileReserveBytes()));
  }

  /** Returns whether a new file of {@code fileBytes} fits. Large ones stop before small ones. */
  boolean allowsFile(int fileBytes, long usedBytes, long freeDiskBytes) {
    boolean small =
        fileBytes <= Math.max(BLOCK_BYTES, geometry.fileBytes() / SMALL_FILES_PER_WAL_FILE);
    return fileBytes
        <= (small
            ? Math.min(limitBytes - usedBytes, freeDiskBytes - geometry.getDiskReserveBytes())
            : getFreeBytes(usedBytes, freeDiskBytes));
  }
}
