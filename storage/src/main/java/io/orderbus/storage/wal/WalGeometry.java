package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.orderbus.protocol.Limits;
import io.orderbus.storage.file.Blocks;

/** The size of the WAL and of its files, and the free-file thresholds that follow from them. */
public record WalGeometry(long walBytes, int fileBytes) {
  public static final int MIN_FILE_COUNT = 15;

  /** The files that are kept ready for the writer. */
  static final int SPARE_FILE_COUNT = 6;

  /** The files for control entries and records in flight, once owners have stopped new records. */
  static final int LOW_SPACE_FILE_COUNT = 2;

  /** The free files that entries may not use, so that probes can always be written. */
  static final int PROBE_FILE_COUNT = 1;

  private static final int MAX_GROUP_BYTES = Limits.MAX_ENTRY_BYTES + BLOCK_BYTES;
  private static final int MAX_FILE_BYTES = 32 << 20;
  private static final int PREFERRED_FILE_COUNT = 32;

  public WalGeometry {
    if (fileBytes < 2 * BLOCK_BYTES
        || fileBytes > MAX_FILE_BYTES
        || fileBytes % BLOCK_BYTES != 0
        || walBytes / fileBytes < MIN_FILE_COUNT) {
      throw new IllegalArgumentException(
          "walBytes=%d cannot be divided into at least %d block-aligned files of fileBytes=%d"
              .formatted(walBytes, MIN_FILE_COUNT, fileBytes));
    }
  }

  /** Returns a file size for a WAL of {@code walBytes} in which the largest entry fits. */
  public static int chooseFileBytes(long walBytes) {
    return Blocks.roundUp(
        Math.clamp(walBytes / PREFERRED_FILE_COUNT, MAX_GROUP_BYTES, MAX_FILE_BYTES));
  }

  /** Returns the space that the WAL and spill always leave free on their file system. */
  public long getDiskReserveBytes() {
    return 2L * fileBytes;
  }

  /** Returns what new WAL files and large spill files leave free, so that small spill files fit. */
  public long getLargeFileReserveBytes() {
    return getDiskReserveBytes() + fileBytes;
  }

  int getMaxGroupBytes() {
    return Math.min(fileBytes, MAX_GROUP_BYTES);
  }

  /** Returns the count of free files below which spill runs, given the size of all files. */
  long getLowWatermark(long allocatedBytes) {
    return Math.max(Math.min(allocatedBytes, walBytes) / fileBytes / 4, SPARE_FILE_COUNT + 1);
  }
}
