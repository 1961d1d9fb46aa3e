package io.orderbus.storage;

import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the untrimmed entries of the WAL and spill in endless passes, one file at a time. A pass
 * lists the files and then waits, so it reads almost nothing while offload keeps up.
 */
final class Scrubber implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final long PASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_BYTES_PER_SECOND = 8 << 20;

  /** The verification of one extent. Only the event loop uses {@code extent}. */
  private static final class ExtentCheck implements EntrySource.Visitor {
    final Extent extent;
    final EntrySource entries;
    final LogPosition start;
    @Nullable MalformedDataException corruption;
    @Nullable IOException readFailure;

    ExtentCheck(Extent extent) {
      this.extent = extent;
      entries = extent.createSource();
      start = LogPosition.atIndex(extent.getFirstUntrimmedIndex());
    }

    void verifyEntries(FileWindow.Reader file) throws FileSystemException {
      try {
        entries.readEntries(file, start, this);
      } catch (FileSystemException e) {
        // A failure to open the file, such as a lack of descriptors, says nothing of its contents.
        throw e;
      } catch (IOException e) {
        readFailure = e;
      }
    }

    @Override
    public boolean visitEntry(Entry entry) {
      return true;
    }

    @Override
    public boolean visitCorruption(MalformedDataException cause) {
      corruption = cause;
      return false;
    }
  }

  private final EventLoop eventLoop;
  private final BackgroundScheduler scheduler;
  private final SegmentIndex index;
  private final Supplier<List<DataFile>> files;
  private final Runnable onFileUnused;
  private final IoThread thread;
  private final FileWindow window;
  private final Queue<DataFile> remainingFiles = new ArrayDeque<>();

  /** Null during a pass. */
  private @Nullable Cancellable passTimer;

  /** {@code onFileUnused} runs after the verification of a file that was trimmed meanwhile. */
  Scrubber(
      Disk disk,
      EventLoop eventLoop,
      BackgroundScheduler scheduler,
      SegmentIndex index,
      Supplier<List<DataFile>> files,
      Runnable onFileUnused) {
    this.eventLoop = eventLoop;
    this.scheduler = scheduler;
    this.index = index;
    this.files = files;
    this.onFileUnused = onFileUnused;
    this.thread = disk.startThread("scrub", eventLoop);
    this.window = new FileWindow(disk);
    planPass();
  }

  /** Starts a pass over all files now, unless one is running. */
  void requestPass() {
    if (passTimer != null) {
      passTimer.cancel();
      listFiles();
      startPass();
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private void planPass() {
    listFiles();
    passTimer = eventLoop.schedule(PASS_DELAY_NANOS, this::startPass);
  }

  private void startPass() {
    passTimer = null;
    scheduler.submitTask(WorkClass.SCRUB, this::verifyNextFile);
  }

  private void listFiles() {
    remainingFiles.clear();
    files.get().stream().filter(DataFile::hasExtents).forEach(remainingFiles::add);
  }

  private void scheduleNextFile(long delayNanos) {
    eventLoop.schedule(
        delayNanos, () -> scheduler.submitTask(WorkClass.SCRUB, this::verifyNextFile));
  }

  /** Returns the bytes that the verification reads. */
  private long verifyNextFile() {
    while (!remainingFiles.isEmpty()) {
      DataFile file = remainingFiles.remove();
      if (file.hasExtents()) {
        return verifyFile(file);
      }
    }
    planPass();
    return 0;
  }

  private long verifyFile(DataFile file) {
    FileAccess access = file.getCopyAccess();
    List<ExtentCheck> checks = file.getExtents().stream().map(ExtentCheck::new).toList();
    long byteCount = file.getUntrimmedBytes();
    long readBytes = Math.max(byteCount, access.windowBytes().applyAsInt(0));
    file.pin();
    thread.execute(
        () -> {
          try (FileWindow.Reader reader = window.openReader(access)) {
            for (ExtentCheck check : checks) {
              check.verifyEntries(reader);
            }
          }
        },
        () -> {
          checks.forEach(this::reportResult);
          // Without the delay, a pass finds all files of a failing volume at once.
          boolean hasFailed = checks.stream().allMatch(check -> check.readFailure != null);
          finishFile(file, hasFailed ? 0 : readBytes);
        },
        e -> {
          LOG.warn("Cannot scrub {} in this pass: {}", file.getPath(), e.toString());
          finishFile(file, readBytes);
        });
    return readBytes;
  }

  private void reportResult(ExtentCheck check) {
    if (check.readFailure != null) {
      index.reportReadFailure(check.extent, check.readFailure);
    } else if (check.corruption != null) {
      index.reportCorruption(check.extent.getSegment(), check.corruption);
    } else {
      check.extent.getSegment().markReadable(check.extent);
    }
  }

  private void finishFile(DataFile file, long readBytes) {
    file.unpin();
    if (!file.hasExtents()) {
      onFileUnused.run();
    }
    scheduleNextFile(TimeUnit.SECONDS.toNanos(readBytes) / MAX_BYTES_PER_SECOND);
  }
}
