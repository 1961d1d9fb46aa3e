package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.file.ReadFailedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The bytes of a WAL file up to its recorded end. Those of {@code unreadableBlocks} are unknown, so
 * a scan's holes and end prove nothing where {@link #findUnknownRanges} says so.
 */
record WalContents(WalRecord file, long fileBytes, ByteBuf bytes, BitSet unreadableBlocks) {
  private static final int CHUNK_BYTES = 64 * BLOCK_BYTES;

  /** More failures show a failing volume rather than bad sectors, and each can take seconds. */
  private static final int MAX_UNREADABLE_BLOCK_COUNT = 64;

  /** Returns contents that are valid until the next use of {@code window}. Blocks. */
  static WalContents read(FileWindow window, Path path, WalRecord file) throws IOException {
    int limit = file.isSealed() ? file.endPosition() : file.sizeBytes();
    long fileBytes;
    int length;
    try (FileWindow.Reader reader = openReader(window, path, Math.max(limit, BLOCK_BYTES))) {
      fileBytes = reader.getSize();
      length = (int) Math.min(fileBytes, limit);
      try {
        return new WalContents(file, fileBytes, reader.read(0, length), new BitSet());
      } catch (ReadFailedException e) {
        // The smaller reads below find the failing blocks.
      }
    }
    var contents = new WalContents(file, fileBytes, Unpooled.buffer(length, length), new BitSet());
    try (FileWindow.Reader reader = openReader(window, path, BLOCK_BYTES)) {
      contents.copyRange(reader, 0, length, CHUNK_BYTES);
    }
    return contents;
  }

  static FileWindow.Reader openReader(FileWindow window, Path path, int windowBytes) {
    return window.openReader(new FileAccess(path, Disk.Mode.DIRECT_READ, _ -> windowBytes));
  }

  /** Returns the invalid bytes that a torn write or unused space cannot explain. */
  List<WalScan.Hole> listHoles(WalScan scan) {
    List<WalScan.Hole> holes = new ArrayList<>(scan.holes());
    if (file.isSealed() && scan.endPosition() != file.endPosition()) {
      holes.add(new WalScan.Hole(scan.endPosition(), file.endPosition()));
    }
    return holes;
  }

  /** Returns the ranges in which a failed read may hide valid groups, in the file's order. */
  List<WalScan.Hole> findUnknownRanges(WalScan scan) {
    List<WalScan.Hole> ranges = new ArrayList<>(listHoles(scan));
    ranges.removeIf(hole -> !hasUnreadableBlock(hole.position(), hole.endPosition()));
    if (hasUnknownEnd(scan)) {
      ranges.add(new WalScan.Hole(scan.endPosition(), file.sizeBytes()));
    }
    return ranges;
  }

  /**
   * Groups are contiguous, so a readable block that starts none is the end, whatever follows it. A
   * group that starts there is torn only if it and the start of the next one are readable.
   */
  boolean hasUnknownEnd(WalScan scan) {
    int position = scan.endPosition();
    return !file.isSealed()
        && hasUnreadableBlock(
            position, position + WalFormat.getClaimedBytes(bytes, file, position) + BLOCK_BYTES);
  }

  /** Returns the position of the first unreadable block from {@code position} on. */
  int findUnreadableBlock(int position) {
    return unreadableBlocks.nextSetBit(position / BLOCK_BYTES) * BLOCK_BYTES;
  }

  private boolean hasUnreadableBlock(int position, int endPosition) {
    return !unreadableBlocks.get(position / BLOCK_BYTES, endPosition / BLOCK_BYTES).isEmpty();
  }

  private void copyRange(FileWindow.Reader reader, int start, int end, int stepBytes)
      throws IOException {
    for (int position = start; position < end; position += stepBytes) {
      int length = Math.min(stepBytes, end - position);
      try {
        bytes.setBytes(position, reader.read(position, length));
      } catch (ReadFailedException e) {
        if (length > BLOCK_BYTES) {
          copyRange(reader, position, position + length, BLOCK_BYTES);
        } else {
          addUnreadableBlock(position, e);
        }
      }
    }
  }

  private void addUnreadableBlock(int position, IOException cause) throws IOException {
    unreadableBlocks.set(position / BLOCK_BYTES);
    if (unreadableBlocks.cardinality()
        > Math.min(MAX_UNREADABLE_BLOCK_COUNT, file.sizeBytes() / BLOCK_BYTES / 2)) {
      throw cause;
    }
  }
}
