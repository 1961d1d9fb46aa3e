package io.orderbus.storage.spill;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.orderbus.storage.wal.WalGeometry;

/** How much space spill may use: {@code limitBytes}, and no more than its file system has. */
public record SpillBudget(long limitBytes, WalGeometry geometry) {
  private static final int SMALL_FILES_PER_WAL_FILE = 8;

  /** Returns whether a new file of {@code fileBytes} fits. Only a small one may use the reserve. */
  boolean allowsFile(int fileBytes, long usedBytes, long freeDiskBytes) {
    boolean small =
        fileBytes <= Math.max(BLOCK_BYTES, geometry.fileBytes() / SMALL_FILES_PER_WAL_FILE);
    long diskReserveBytes = small ? 0 : geometry.getDiskReserveBytes();
    long limitReserveBytes = Math.min(diskReserveBytes, limitBytes / 4);
    return fileBytes <= limitBytes - usedBytes - limitReserveBytes
        && fileBytes <= freeDiskBytes - diskReserveBytes;
  }
}
