package io.orderbus.controller.consensus;

import io.orderbus.controller.consensus.LogRecord.Snapshot;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.metadata.Incarnation;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A controller's Raft state. A record takes effect in memory at once, and another thread syncs it
 * with the next group commit. A failed write or sync terminates the process.
 */
public final class LogStore {
  public static final String FILE_NAME = "raft.log";

  /** A file with more records is compacted even without a snapshot, such as after many votes. */
  private static final int MAX_APPENDED_RECORDS = 4096;

  private record Waiter(long recordCount, Runnable task) {}

  private final LogFile file;
  private final LogState state;
  private final IoThread ioThread;
  private final DeferredTask writeTask;
  private final List<LogRecord> unwrittenRecords = new ArrayList<>();
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long recordCount;
  private long syncedRecordCount;
  private long recordCountAtRewrite;
  private boolean rewriteRequired;
  private boolean writing;

  private LogStore(LogFile file, LogState state, IoThread ioThread, EventLoop eventLoop) {
    this.file = file;
    this.state = state;
    this.ioThread = ioThread;
    this.writeTask = new DeferredTask(eventLoop, this::writeRecords);
  }

  /** Reads the log in {@code directory}, or creates it. Blocks. */
  public static LogStore open(Disk disk, Path directory, EventLoop eventLoop) throws IOException {
    LogFile file = new LogFile(disk, directory.resolve(FILE_NAME));
    LogState state = file.readState();
    // This removes an invalid tail, and syncs what a killed process left in the page cache.
    file.replaceRecords(state.toRecords());
    return new LogStore(file, state, disk.startThread("raft-log", eventLoop), eventLoop);
  }

  /** Returns the committed incarnation, or {@link Incarnation#UNKNOWN} if the log proves none. */
  public long findIncarnation() {
    return state.findIncarnation();
  }

  /** Reports a problem while the log cannot preallocate space for its growth. */
  public void reportLowDiskSpace(Consumer<ReportedProblem> sink) {
    file.findAllocationFailure()
        .map(cause -> "cannot preallocate space for %s: %s.".formatted(file, cause))
        .map(
            description ->
                ReportedProblem.ofNode(
                    Problem.Kind.LOW_DISK_SPACE, description, "Free space on that file system."))
        .ifPresent(sink);
  }

  /** Returns a live view, which includes the records that are not synced yet. */
  LogState getState() {
    return state;
  }

  void appendRecord(LogRecord record) {
    state.applyRecord(record);
    recordCount++;
    rewriteRequired |=
        record instanceof Snapshot || recordCount - recordCountAtRewrite > MAX_APPENDED_RECORDS;
    if (!rewriteRequired) {
      unwrittenRecords.add(record);
    }
    writeTask.request();
  }

  boolean isSynced() {
    return syncedRecordCount == recordCount;
  }

  /** Runs {@code task} once the records so far are synced, which may be within this call. */
  void runWhenSynced(Runnable task) {
    waiters.add(new Waiter(recordCount, task));
    runWaiters();
  }

  private void writeRecords() {
    if (writing || isSynced()) {
      return;
    }
    IoThread.Action action;
    if (rewriteRequired) {
      List<LogRecord> records = state.toRecords();
      action = () -> file.replaceRecords(records);
      recordCountAtRewrite = recordCount;
    } else {
      List<LogRecord> records = List.copyOf(unwrittenRecords);
      action = () -> file.appendRecords(records);
    }
    unwrittenRecords.clear();
    rewriteRequired = false;
    writing = true;
    long writtenRecordCount = recordCount;
    ioThread.execute(action, () -> handleSync(writtenRecordCount), this::handleFailure);
  }

  private void handleSync(long writtenRecordCount) {
    writing = false;
    syncedRecordCount = writtenRecordCount;
    runWaiters();
    writeRecords();
  }

  private void handleFailure(IOException failure) {
    throw new UncheckedIOException(
        "cannot write %s: %s".formatted(file, failure.getMessage()), failure);
  }

  private void runWaiters() {
    while (!waiters.isEmpty() && waiters.element().recordCount() <= syncedRecordCount) {
      waiters.remove().task().run();
    }
  }
}
