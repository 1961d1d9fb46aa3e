package io.orderbus.node.disk;

import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The file systems of one process. Thread-safe.
 *
 * <p>A file's contents are durable after {@link DiskFile#sync}. Its creation, renaming or deletion
 * is durable after {@link #syncDirectory}.
 */
public interface Disk {
  /** The alignment of addresses, lengths and positions in direct I/O. */
  int BLOCK_BYTES = 4096;

  /** The suffix of the file that a crash during {@link #replaceFile} may leave. */
  String TEMPORARY_SUFFIX = ".tmp";

  /** How a file is opened. */
  enum Mode {
    /** Reads an existing file through the page cache. */
    READ,
    /** Reads an existing file with {@code O_DIRECT}. */
    DIRECT_READ,
    /** Reads and writes through the page cache. Creates a missing file. */
    READ_WRITE,
    /** Reads and writes with {@code O_DIRECT}, which does not sync. Creates a missing file. */
    DIRECT_WRITE,
    /**
     * Reads and writes with {@code O_DIRECT | O_DSYNC}: a write is durable when it returns. Creates
     * a missing file.
     */
    DIRECT_SYNC
  }

  /** Returns a zeroed off-heap buffer for direct I/O. {@code capacity} is a whole block count. */
  static ByteBuffer allocateAligned(int capacity) {
    return ByteBuffer.allocateDirect(capacity + BLOCK_BYTES - 1)
        .alignedSlice(BLOCK_BYTES)
        .slice(0, capacity);
  }

  DiskFile open(Path file, Mode mode) throws IOException;

  boolean exists(Path path) throws IOException;

  /** Returns the names of the files and subdirectories in {@code directory}, sorted. */
  List<String> listNames(Path directory) throws IOException;

  /** Creates {@code directory} and its missing parents, and makes the existing ones durable too. */
  void createDirectories(Path directory) throws IOException;

  /** Deletes {@code file} if it exists. */
  void delete(Path file) throws IOException;

  /** Renames atomically within one directory, and replaces {@code target} if it exists. */
  void rename(Path source, Path target) throws IOException;

  void syncDirectory(Path directory) throws IOException;

  /** Returns the space that this process can still use in the file system of {@code directory}. */
  long getFreeBytes(Path directory) throws IOException;

  /** Returns the size of the file system of {@code directory}. */
  long getTotalBytes(Path directory) throws IOException;

  /**
   * Locks {@code file}, which is created if missing, until the result is closed or the process
   * ends. Returns empty if it is already locked.
   */
  Optional<Closeable> tryLock(Path file) throws IOException;

  /** Starts a thread whose tasks complete on {@code eventLoop}. */
  IoThread startThread(String name, EventLoop eventLoop);

  /** Returns the contents of a file that fits in memory. */
  default byte[] readFile(Path file) throws IOException {
    try (DiskFile input = open(file, Mode.READ)) {
      ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(input.getSize()));
      input.readFully(contents, 0);
      return contents.array();
    }
  }

  /**
   * Like {@link #readFile}, for a file that has a second copy.
   *
   * @throws UnreadableCopyException if the file opens and a read fails, as that of a bad sector
   *     does
   */
  default byte[] readRedundantFile(Path file) throws IOException {
    try {
      return readFile(file);
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException e) {
      throw new UnreadableCopyException(file, e);
    }
  }

  /** Creates or replaces {@code file} atomically and durably. Consumes {@code contents}. */
  default void replaceFile(Path file, ByteBuffer contents) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    delete(temporaryFile);
    try (DiskFile output = open(temporaryFile, Mode.READ_WRITE)) {
      output.write(contents, 0);
      output.sync();
    }
    rename(temporaryFile, file);
    syncDirectory(file.resolveSibling(""));
  }
}
