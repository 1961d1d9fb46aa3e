package io.orderbus.cli.client;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The buffered output of {@code consume}, which must be durable before a position passes it. */
final class RecordOutput extends BufferedOutputStream {
  /** Makes the flushed bytes durable. */
  interface Sync {
    void run() throws IOException;
  }

  private static final int BUFFER_BYTES = 256 << 10;

  /** The capacity of a pipe. A larger write could block for long after its first part is read. */
  private static final int FLUSH_BYTES = 64 << 10;

  private final Sync sync;
  private boolean hasUnsyncedBytes;

  /** Linux reports a failed writeback once, so a later sync can succeed without those bytes. */
  private @Nullable IOException syncFailure;

  RecordOutput(OutputStream destination, Sync sync) {
    super(destination, BUFFER_BYTES);
    this.sync = sync;
  }

  /** A pipe or a terminal cannot be synced. */
  static RecordOutput openStandardOutput() {
    boolean isFile = Files.isRegularFile(Path.of("/dev/stdout"));
    return new RecordOutput(
        new FileOutputStream(FileDescriptor.out), isFile ? FileDescriptor.out::sync : () -> {});
  }

  @Override
  public synchronized void write(int value) throws IOException {
    hasUnsyncedBytes = true;
    super.write(value);
  }

  @Override
  public synchronized void write(byte[] bytes, int index, int length) throws IOException {
    hasUnsyncedBytes = true;
    super.write(bytes, index, length);
  }

  boolean needsFlush() {
    return count >= FLUSH_BYTES;
  }

  /** Flushes and syncs all that was written. After one failure, it always throws. */
  void syncBytes() throws IOException {
    if (hasUnsyncedBytes && syncFailure == null) {
      try {
        flush();
        sync.run();
        hasUnsyncedBytes = false;
      } catch (IOException e) {
        syncFailure = e;
      }
    }
    if (syncFailure != null) {
      throw new IOException(
          "cannot sync standard output: " + syncFailure.getMessage(), syncFailure);
    }
  }
}
