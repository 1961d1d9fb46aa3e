package io.orderbus.storage.spill;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.wal.WalGeometry;

/**
 * How much spill may use: {@code limitBytes}, no more than its file system has, and {@code
 * indexLimitBytes} of the heap. The index grows with the segments of each file, not with its size.
 */
public record SpillBudget(long limitBytes, long indexLimitBytes, WalGeometry geometry) {
  /** What the files use on the disk, and what their index uses in the heap. */
  record Usage(int fileCount, long fileBytes, long indexBytes) {}

  private static final int SMALL_FILES_PER_WAL_FILE = 8;

  /** Large files leave this fraction of {@code indexLimitBytes} to small ones. */
  private static final int INDEX_RESERVE_DIVISOR = 8;

  // Upper bounds of the objects' sizes, with references of 8 bytes.
  private static final int FILE_INDEX_BYTES = 1024;
  private static final int SECTION_INDEX_BYTES = 320;

  static long estimateIndexBytes(int sectionCount) {
    return FILE_INDEX_BYTES + (long) SECTION_INDEX_BYTES * sectionCount;
  }

  /** Returns how much more space large files may use, if each has the average count of sections. */
  long getFreeBytes(Usage usage, long freeDiskBytes) {
    long limitReserveBytes = Math.min(geometry.getDiskReserveBytes(), limitBytes / 4);
    long freeBytes =
        Math.min(
            limitBytes - usage.fileBytes() - limitReserveBytes,
            freeDiskBytes - geometry.getLargeFileReserveBytes());
    if (usage.indexBytes() > 0) {
      double freeIndexBytes =
          indexLimitBytes - indexLimitBytes / INDEX_RESERVE_DIVISOR - usage.indexBytes();
      double freeFileCount = freeIndexBytes / usage.indexBytes() * usage.fileCount();
      freeBytes = Math.min(freeBytes, (long) (freeFileCount * geometry.fileBytes()));
    }
    return Math.max(0, freeBytes);
  }

  /** Returns whether a copy of {@code source} fits. Large ones stop before small ones. */
  boolean allowsCopy(DataFile source, Usage usage, long freeDiskBytes) {
    int fileBytes = SpillFormat.estimateFileBytes(source);
    boolean small =
        fileBytes <= Math.max(BLOCK_BYTES, geometry.fileBytes() / SMALL_FILES_PER_WAL_FILE);
    // A compaction never enlarges the index.
    boolean indexFits =
        source instanceof SpillFile
            || usage.indexBytes() + estimateIndexBytes(source.getExtents().size())
                <= indexLimitBytes;
    return indexFits
        && fileBytes
            <= (small
                ? Math.min(
                    limitBytes - usage.fileBytes(), freeDiskBytes - geometry.getDiskReserveBytes())
                : getFreeBytes(usage, freeDiskBytes));
  }
}
