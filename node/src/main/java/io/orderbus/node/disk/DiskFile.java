package io.orderbus.node.disk;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Thread-safe. */
public interface DiskFile extends Closeable {
  /** Reads until {@code destination} is full or the file ends, and returns the byte count. */
  int read(ByteBuffer destination, long position) throws IOException;

  /** Writes all remaining bytes of {@code source}. A failure may leave any part of them written. */
  void write(ByteBuffer source, long position) throws IOException;

  /**
   * Makes the contents and the size durable. After a failure the unsynced bytes may be lost, even
   * if a later call succeeds.
   */
  void sync() throws IOException;

  long getSize() throws IOException;

  /** Shortens the file, if it is longer than {@code size}. */
  void truncate(long size) throws IOException;

  /** Like {@link #read}, but throws {@link EOFException} if the file ends first. */
  default void readFully(ByteBuffer destination, long position) throws IOException {
    int length = destination.remaining();
    if (read(destination, position) < length) {
      throw new EOFException(
          "%s ends before position=%d + length=%d".formatted(this, position, length));
    }
  }
}
