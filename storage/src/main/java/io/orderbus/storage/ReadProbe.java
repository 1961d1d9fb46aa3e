package io.orderbus.storage;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.IoThread;
import io.orderbus.storage.index.DataFile;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens one file of a volume every second and reads two blocks from the device: the first, and a
 * random one. The index is in memory, so nothing else shows promptly that the volume fails or
 * hangs.
 */
final class ReadProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadProbe.class);
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A broker's read times out after as many intervals. */
  private static final int TIMEOUT_INTERVALS = 2;

  private final Disk disk;
  private final Supplier<List<? extends DataFile>> files;
  private final RandomGenerator random;
  private final Runnable onBlockFailure;
  private final IoThread thread;
  private final Cancellable timer;
  private final ByteBuffer buffer = Disk.allocateAligned(Disk.BLOCK_BYTES);
  private int fileIndex;
  private boolean reading;
  private long pendingIntervalCount;

  /** It is probed again until it is readable or not needed. */
  private @Nullable DataFile failedFile;

  /** {@code onBlockFailure} runs when one of the two reads fails, which may affect no entry. */
  ReadProbe(
      Disk disk,
      EventLoop eventLoop,
      Supplier<List<? extends DataFile>> files,
      Runnable onBlockFailure) {
    this.random = eventLoop.getRandom();
    this.onBlockFailure = onBlockFailure;
    this.disk = disk;
    this.files = files;
    this.thread = disk.startThread("read-probe", eventLoop);
    this.timer = eventLoop.scheduleRepeating(INTERVAL_NANOS, this::probeNextFile);
  }

  boolean isReadable() {
    return pendingIntervalCount < TIMEOUT_INTERVALS
        && (failedFile == null || !failedFile.hasExtents());
  }

  @Override
  public void close() {
    timer.cancel();
    thread.close();
  }

  private void probeNextFile() {
    List<? extends DataFile> currentFiles = files.get();
    if (reading) {
      pendingIntervalCount++;
    } else if (failedFile != null && failedFile.hasExtents()) {
      probeFile(failedFile);
    } else if (!currentFiles.isEmpty()) {
      fileIndex = (fileIndex + 1) % currentFiles.size();
      probeFile(currentFiles.get(fileIndex));
    }
  }

  /** The file is not pinned: its contents are ignored, and so is a failure after its deletion. */
  private void probeFile(DataFile file) {
    reading = true;
    double fraction = random.nextDouble();
    thread.submit(
        () -> {
          try (DiskFile input = disk.open(file.getPath(), Disk.Mode.DIRECT_READ)) {
            long blockIndex = (long) (fraction * input.getSize()) / Disk.BLOCK_BYTES;
            return readBlocks(input, blockIndex * Disk.BLOCK_BYTES);
          }
        },
        areBothReadable -> {
          finishProbe(null);
          if (!areBothReadable) {
            onBlockFailure.run();
          }
        },
        e -> {
          if (file.hasExtents() && !file.equals(failedFile)) {
            LOG.error("Cannot read {}: {}", file.getPath(), e.toString());
          }
          finishProbe(file);
        });
  }

  /** Returns whether the blocks at 0 and at {@code position} are readable. Throws if neither is. */
  private boolean readBlocks(DiskFile input, long position) throws IOException {
    try {
      input.read(buffer.clear(), position);
    } catch (IOException e) {
      input.read(buffer.clear(), 0);
      return false;
    }
    try {
      input.read(buffer.clear(), 0);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private void finishProbe(@Nullable DataFile newFailedFile) {
    reading = false;
    pendingIntervalCount = 0;
    failedFile = newFailedFile;
  }
}
