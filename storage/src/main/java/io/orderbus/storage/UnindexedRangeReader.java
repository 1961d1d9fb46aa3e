package io.orderbus.storage;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.UnindexedRange;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads each {@link UnindexedRange} again, until that succeeds or no segment can need it. */
final class UnindexedRangeReader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(UnindexedRangeReader.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final SegmentIndex index;
  private final String targetId;
  private final Runnable onFileUnused;
  private final IoThread thread;
  private final FileWindow window;
  private int pendingReadCount;

  /** {@code onFileUnused} runs when a range no longer keeps its file in use. */
  UnindexedRangeReader(
      Disk disk, EventLoop eventLoop, SegmentIndex index, String targetId, Runnable onFileUnused) {
    this.eventLoop = eventLoop;
    this.index = index;
    this.targetId = targetId;
    this.onFileUnused = onFileUnused;
    this.thread = disk.startThread("range-reader", eventLoop);
    this.window = new FileWindow(disk);
    scheduleReads();
  }

  @Override
  public void close() {
    thread.close();
  }

  private void scheduleReads() {
    if (!index.getUnindexedRanges().isEmpty()) {
      eventLoop.schedule(RETRY_INTERVAL_NANOS, this::readRanges);
    }
  }

  private void readRanges() {
    List<UnindexedRange> ranges = index.getUnindexedRanges();
    pendingReadCount = ranges.size();
    for (UnindexedRange range : ranges) {
      thread.submit(
          () -> range.readAgain(window),
          indexTask -> {
            LOG.info("{} is readable again", range.getFile().getPath());
            indexTask.run();
            index.removeUnindexedRange(range);
            index.recordDamageOfUnindexedSegments();
            finishRead();
          },
          _ -> finishRead());
    }
  }

  private void finishRead() {
    if (--pendingReadCount == 0) {
      index.discardUnneededRanges(targetId);
      onFileUnused.run();
      scheduleReads();
    }
  }
}
