package io.orderbus.controller.consensus;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A zero-padded file that can be appended to, and replaced atomically, on a full file system. A
 * replacement overwrites a spare file in place and exchanges the two names, so no block is ever
 * released for another process to take. Every method blocks, and a write is durable on return.
 */
final class PreallocatedFile {
  private static final int ALLOCATION_BYTES = 1 << 20;
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(ALLOCATION_BYTES);

  private final Disk disk;
  private final Path path;
  private final Path sparePath;

  /** The name of the previous contents during an exchange. */
  private final Path previousPath;

  private DiskFile file;
  private DiskFile spare;
  private long endPosition;
  private long allocatedBytes;
  private volatile Optional<String> allocationFailure = Optional.empty();

  /** Opens or creates {@code path}. Call {@link #replaceContents} before the first append. */
  PreallocatedFile(Disk disk, Path path) throws IOException {
    this.disk = disk;
    this.path = path;
    this.sparePath = path.resolveSibling(path.getFileName() + ".spare");
    this.previousPath = path.resolveSibling(path.getFileName() + ".previous");
    if (disk.exists(previousPath)) {
      // A crash interrupted the exchange, so either contents are valid.
      renameDurably(previousPath, disk.exists(path) ? sparePath : path);
    }
    this.file = disk.open(path, Disk.Mode.READ_WRITE);
    this.spare = disk.open(sparePath, Disk.Mode.READ_WRITE);
  }

  /** Returns the contents with their padding; empty for a new file. */
  byte[] readContents() throws IOException {
    return disk.readFile(path);
  }

  void replaceContents(ByteBuffer contents) throws IOException {
    endPosition = contents.remaining();
    spare.write(contents, 0);
    writeZeros(spare, endPosition, spare.getSize());
    spare.sync();
    renameDurably(path, previousPath);
    renameDurably(sparePath, path);
    renameDurably(previousPath, sparePath);
    DiskFile previous = file;
    file = spare;
    spare = previous;
    allocateSpace();
  }

  void appendContents(ByteBuffer contents) throws IOException {
    int length = contents.remaining();
    file.write(contents, endPosition);
    file.sync();
    endPosition += length;
    allocateSpace();
  }

  /** Returns why the files are smaller than intended, if they are. Thread-safe; does not block. */
  Optional<String> findAllocationFailure() {
    return allocationFailure;
  }

  /** Extends both files to twice {@code endPosition} plus {@code ALLOCATION_BYTES}, if possible. */
  private void allocateSpace() throws IOException {
    long sizeBytes = (Math.ceilDiv(2 * endPosition, ALLOCATION_BYTES) + 1) * ALLOCATION_BYTES;
    if (sizeBytes > allocatedBytes) {
      try {
        writeZeros(spare, spare.getSize(), sizeBytes);
        writeZeros(file, file.getSize(), sizeBytes);
      } catch (IOException e) {
        allocationFailure = Optional.of(String.valueOf(e.getMessage()));
        return;
      }
      spare.sync();
      file.sync();
      allocatedBytes = sizeBytes;
    }
    allocationFailure = Optional.empty();
  }

  private void renameDurably(Path source, Path target) throws IOException {
    disk.rename(source, target);
    disk.syncDirectory(path.resolveSibling(""));
  }

  private static void writeZeros(DiskFile output, long start, long end) throws IOException {
    for (long position = start; position < end; position += ALLOCATION_BYTES) {
      output.write(ZEROS.slice(0, (int) Math.min(ALLOCATION_BYTES, end - position)), position);
    }
  }
}
