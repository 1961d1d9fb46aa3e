package io.orderbus.storage.wal;

import io.orderbus.node.LatencyRecorder;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.statistics.LatencyHistogram;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.transport.DeferredTask;
import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit. One write is in progress at a time, and the next one takes all that has arrived
 * meanwhile. An entry is copied once, into the buffer from which the device reads it.
 */
public final class WalWriter implements Closeable {
  /** Waits for a write. Must not call the writer. */
  @FunctionalInterface
  public interface Waiter {
    void handleCompletion(boolean synced);
  }

  private static final Logger LOG = LoggerFactory.getLogger(WalWriter.class);
  private static final int MAX_QUEUED_GROUPS = 32;
  private static final int MAX_WAITERS_PER_GROUP = 65_536;
  private static final int INITIAL_GROUP_COUNT = 3;
  private static final int RESERVED_GROUP_COUNT = 4;
  private static final long FAILURE_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long IDLE_MARKER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final WalGeometry geometry;
  private final WalPool pool;
  private final EventLoop eventLoop;
  private final IoThread thread;
  private final Output output;
  private final DeferredTask writeTask;
  private final LatencyRecorder writeLatency = new LatencyRecorder();
  private final GroupSizeLimit sizeLimit = new GroupSizeLimit();
  private final Deque<Group> queuedGroups = new ArrayDeque<>();
  private final Deque<Group> unusedGroups = new ArrayDeque<>();
  private final List<Runnable> progressListeners = new ArrayList<>();
  private @Nullable Group writingGroup;
  private @Nullable WalFile activeFile;
  private int position;
  private int previousFileEnd;
  private long writeCount;
  private boolean lastWriteHadEntries;
  private boolean idleMarkerScheduled;
  private boolean failed;
  private long writeStartNanos;
  private long lastWriteDurationNanos;
  private long writtenBytes;
  private long queuedBytes;
  private long failureCount;

  public WalWriter(Disk disk, WalGeometry geometry, WalPool pool, EventLoop eventLoop) {
    this.geometry = geometry;
    this.pool = pool;
    this.eventLoop = eventLoop;
    this.thread = disk.startThread("wal-writer", eventLoop);
    this.output = new Output(disk);
    this.writeTask = new DeferredTask(eventLoop, this::startWrite);
    for (int count = 0; count < INITIAL_GROUP_COUNT; count++) {
      unusedGroups.push(new Group(geometry.getMaxGroupBytes()));
    }
    pool.addListener(writeTask::request);
  }

  /** Calls {@code listener} after each write, failed or not, and when the free files change. */
  public void addProgressListener(Runnable listener) {
    progressListeners.add(listener);
    pool.addListener(listener);
  }

  /** Queues the entry of {@code message} and returns null, or returns why it does not. */
  public @Nullable RejectReason appendEntry(StoredSegment segment, StoreEntry message) {
    if (failed) {
      return RejectReason.DISK_FAILED;
    }
    Group group = getLastGroup();
    boolean needsGroup = !group.hasRoom(message.entry()) || shouldEndEarly(group);
    if (!hasCapacity(queuedGroups.size() + (needsGroup ? 1 : 0))) {
      return RejectReason.NO_SPACE;
    }
    if (needsGroup) {
      group = addGroup();
      if (!group.hasRoom(message.entry())) {
        return RejectReason.NO_SPACE;
      }
    }
    group.addEntry(segment, message);
    queuedBytes += WalFormat.FRAME_HEADER_BYTES + message.entry().getLength();
    return null;
  }

  /** Calls {@code waiter} after a write that starts after this call. */
  public void waitForNextWrite(Waiter waiter) {
    if (failed || !getLastGroup().tryAddWaiter(waiter, MAX_WAITERS_PER_GROUP)) {
      waiter.handleCompletion(false);
    }
  }

  /** Calls {@code waiter} when all queued entries are written; at once if there are none. */
  public void waitForQueuedEntries(Waiter waiter) {
    Group lastGroup = writingGroup != null && writingGroup.hasEntries() ? writingGroup : null;
    for (Group group : queuedGroups) {
      lastGroup = group.hasEntries() ? group : lastGroup;
    }
    if (lastGroup == null) {
      waiter.handleCompletion(true);
    } else if (!lastGroup.tryAddWaiter(waiter, MAX_WAITERS_PER_GROUP)) {
      waiter.handleCompletion(false);
    }
  }

  /** Returns whether {@link #appendEntry} must wait for a write, however much space is free. */
  public boolean isQueueFull() {
    return queuedGroups.size() >= MAX_QUEUED_GROUPS;
  }

  /** Returns whether one more group would not fit in the free files. */
  public boolean lacksFreeFile() {
    return !hasCapacity(queuedGroups.size() + 1);
  }

  /** Returns whether a write has just failed, so that entries are rejected. */
  public boolean isFailed() {
    return failed;
  }

  public Optional<DataFile> findActiveFile() {
    return Optional.ofNullable(activeFile);
  }

  public LatencyHistogram getWriteLatency() {
    return writeLatency.createHistogram();
  }

  /** Returns the size of the frames that are accepted and not yet written. */
  public long getQueuedBytes() {
    return queuedBytes;
  }

  public long getLastWriteDurationNanos() {
    return lastWriteDurationNanos;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getFailureCount() {
    return failureCount;
  }

  @Override
  public void close() throws IOException {
    thread.close();
    output.close();
  }

  /** Returns whether {@code groupCount} full groups fit in the queue and in the free files. */
  private boolean hasCapacity(int groupCount) {
    return groupCount <= MAX_QUEUED_GROUPS
        && countFiles(groupCount) + WalGeometry.PROBE_FILE_COUNT <= pool.getFreeFileCount();
  }

  private int countFiles(int groupCount) {
    return Math.ceilDiv(groupCount, geometry.fileBytes() / geometry.getMaxGroupBytes());
  }

  /** A short group takes the queue space of a full one, so this leaves space for full ones. */
  private boolean shouldEndEarly(Group group) {
    return sizeLimit.isReachedBy(group.getPaddedBytes())
        && queuedGroups.size() < MAX_QUEUED_GROUPS / 2
        && hasCapacity(queuedGroups.size() + RESERVED_GROUP_COUNT);
  }

  private Group getLastGroup() {
    return queuedGroups.isEmpty() ? addGroup() : queuedGroups.getLast();
  }

  private Group addGroup() {
    Group group =
        unusedGroups.isEmpty() ? new Group(geometry.getMaxGroupBytes()) : unusedGroups.pop();
    queuedGroups.add(group);
    writeTask.request();
    return group;
  }

  private void startWrite() {
    if (writingGroup != null || queuedGroups.isEmpty()) {
      return;
    }
    if (position > 0 && !lastWriteHadEntries && !queuedGroups.getFirst().hasEntries()) {
      // An empty group overwrites the previous one with the same bytes, so probes use no space.
      position -= Disk.BLOCK_BYTES;
    }
    if (position + queuedGroups.getFirst().getPaddedBytes() > geometry.fileBytes()) {
      sealActiveFile();
    }
    if (activeFile == null) {
      activeFile = pool.takeSpare();
    }
    WalFile file = activeFile;
    if (file == null) {
      // A probe is admitted even if the file system has had no space for any file.
      if (pool.getFreeFileCount() == 0) {
        failQueuedGroups();
      }
      return;
    }
    Group group = queuedGroups.remove();
    writingGroup = group;
    WalRecord record = file.getRecord();
    int groupPosition = position;
    int previousEnd = previousFileEnd;
    writeStartNanos = eventLoop.getTimeNanos();
    thread.execute(
        () -> group.write(output.openFile(file.getPath()), record, groupPosition, previousEnd),
        () -> finishWrite(group, file),
        e -> handleWriteFailure(group, file, e));
  }

  private void finishWrite(Group group, WalFile file) {
    int groupPosition = position;
    position += group.getPaddedBytes();
    writeCount++;
    queuedBytes -= group.getFrameBytes();
    writtenBytes += group.getPaddedBytes();
    long durationNanos = eventLoop.getTimeNanos() - writeStartNanos;
    lastWriteDurationNanos = durationNanos;
    writeLatency.recordLatency(TimeUnit.NANOSECONDS.toMicros(durationNanos), 1);
    sizeLimit.recordWrite(group.getPaddedBytes(), durationNanos);
    lastWriteHadEntries = group.hasEntries();
    writingGroup = null;
    group.complete(file, groupPosition);
    unusedGroups.push(group);
    writeTask.request();
    scheduleIdleMarker();
    progressListeners.forEach(Runnable::run);
  }

  /**
   * Nobody knows what a failed write left on the device, so it is not repeated: its segments end
   * before it, and so does its file. New segments can use the next file after a delay.
   */
  private void handleWriteFailure(Group group, WalFile file, IOException failure) {
    LOG.error("Cannot write {} at position={}: {}", file.getPath(), position, failure.toString());
    failed = true;
    failureCount++;
    writingGroup = null;
    queuedGroups.addFirst(group);
    failQueuedGroups();
    sealActiveFile();
    eventLoop.schedule(FAILURE_BACKOFF_NANOS, () -> failed = false);
  }

  private void failQueuedGroups() {
    while (!queuedGroups.isEmpty()) {
      queuedBytes -= queuedGroups.getFirst().getFrameBytes();
      queuedGroups.getFirst().fail();
      unusedGroups.push(queuedGroups.remove());
    }
    progressListeners.forEach(Runnable::run);
  }

  private void sealActiveFile() {
    if (activeFile != null) {
      pool.sealFile(activeFile, position);
      activeFile = null;
      previousFileEnd = position;
      position = 0;
    }
  }

  /**
   * Damage to the last group looks like a torn write. So an idle WAL gets an empty group after its
   * last entries, which proves that they were durable.
   */
  private void scheduleIdleMarker() {
    if (idleMarkerScheduled || !lastWriteHadEntries) {
      return;
    }
    idleMarkerScheduled = true;
    long expectedWriteCount = writeCount;
    eventLoop.schedule(
        IDLE_MARKER_DELAY_NANOS,
        () -> {
          idleMarkerScheduled = false;
          if (writeCount == expectedWriteCount) {
            waitForNextWrite(_ -> {});
          } else {
            scheduleIdleMarker();
          }
        });
  }

  /** The open file of the writer thread. */
  private static final class Output implements Closeable {
    private final Disk disk;
    private @Nullable Path path;
    private @Nullable DiskFile file;

    Output(Disk disk) {
      this.disk = disk;
    }

    DiskFile openFile(Path newPath) throws IOException {
      if (file == null || !newPath.equals(path)) {
        close();
        file = disk.open(newPath, Disk.Mode.DIRECT_SYNC);
        path = newPath;
      }
      return file;
    }

    @Override
    public void close() throws IOException {
      DiskFile openFile = file;
      file = null;
      if (openFile != null) {
        openFile.close();
      }
    }
  }
}
