package io.orderbus.storage.spill;

import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.storage.file.Blocks;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.wal.WalPool;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what to spill. While the WAL is low on free files it copies the oldest one that fits in
 * the spill space; otherwise it compacts spill files. One copy runs at a time.
 *
 * <p>Large copies leave a reserve for small ones. So when spill is full, a WAL file that holds only
 * probes and a few control entries can still be recycled.
 */
public final class Spiller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Spiller.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long FAILED_SOURCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long COMPACTION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Disk disk;
  private final EventLoop eventLoop;
  private final BackgroundScheduler scheduler;
  private final GenerationReserve generations;
  private final SegmentIndex index;
  private final WalPool pool;
  private final SpillStore store;
  private final SpillBudget budget;
  private final IoThread thread;
  private final FileWindow window;
  private final ByteBuffer writeBuffer;

  /** Sources that are skipped for a while, so that one unreadable file does not block the rest. */
  private final Set<DataFile> failedSources = new LinkedHashSet<>();

  private final Queue<DataFile> compactionQueue = new ArrayDeque<>();
  private final BackgroundScheduler.Task compactionTask = this::startCompaction;
  private boolean busy;
  private boolean measuring;
  private boolean lastCopyFailed;
  private long lastFreeDiskBytes;

  public Spiller(
      Disk disk,
      EventLoop eventLoop,
      BackgroundScheduler scheduler,
      Catalog catalog,
      SegmentIndex index,
      WalPool pool,
      SpillStore store,
      SpillBudget budget)
      throws IOException {
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.scheduler = scheduler;
    this.generations = new GenerationReserve(catalog);
    this.index = index;
    this.pool = pool;
    this.store = store;
    this.budget = budget;
    this.lastFreeDiskBytes = disk.getFreeBytes(store.getDirectory());
    this.thread = disk.startThread("spill", eventLoop);
    this.window = new FileWindow(disk);
    this.writeBuffer =
        Disk.allocateAligned(Math.min(budget.geometry().fileBytes(), Blocks.MAX_TRANSFER_BYTES));
    pool.addListener(this::requestCopy);
    eventLoop.scheduleRepeating(COMPACTION_INTERVAL_NANOS, this::planCompaction);
    // A pool without a free file notifies no listener.
    eventLoop.execute(this::requestCopy);
  }

  /**
   * Returns how much more spill can hold, and starts to measure the file system for the next call.
   * Each copy measures it too, so the result is current while spill grows.
   */
  public long pollFreeBytes() {
    if (!measuring) {
      measuring = true;
      thread.submit(
          () -> disk.getFreeBytes(store.getDirectory()),
          freeDiskBytes -> {
            measuring = false;
            lastFreeDiskBytes = freeDiskBytes;
          },
          _ -> {
            // Spill cannot use a file system that fails this call.
            measuring = false;
            lastFreeDiskBytes = 0;
          });
    }
    return getFreeBytes();
  }

  /** Returns how much more spill can hold, as of the last measurement of the file system. */
  public long getFreeBytes() {
    return budget.getFreeBytes(store.getUsage(), lastFreeDiskBytes);
  }

  /** Returns whether the WAL needs spill, and its last copy has failed. */
  public boolean isFailing() {
    return lastCopyFailed && pool.isBelowLowWatermark();
  }

  public boolean hasSpaceForWalFile() {
    return getFreeBytes() >= budget.geometry().fileBytes();
  }

  @Override
  public void close() {
    thread.close();
  }

  private void planCompaction() {
    if (!busy) {
      generations.dropReservation();
    }
    pollFreeBytes();
    compactionQueue.clear();
    store.findCompactionCandidates().forEach(compactionQueue::add);
    requestCopy();
  }

  private void requestCopy() {
    if (pool.isBelowLowWatermark()) {
      prepareCopy();
      return;
    }
    if (!busy && !compactionQueue.isEmpty()) {
      scheduler.submitTask(WorkClass.COMPACTION, compactionTask);
    }
  }

  private long startCompaction() {
    if (busy || compactionQueue.isEmpty()) {
      return 0;
    }
    prepareCopy();
    return SpillFormat.estimateFileBytes(compactionQueue.element());
  }

  private void prepareCopy() {
    if (!busy) {
      busy = true;
      thread.submit(
          () -> disk.getFreeBytes(store.getDirectory()),
          this::startCopy,
          e -> {
            LOG.error("Cannot get the free space of {}: {}", store.getDirectory(), e.toString());
            eventLoop.schedule(FAILED_SOURCE_DELAY_NANOS, this::finishCopy);
          });
    }
  }

  private void startCopy(long freeDiskBytes) {
    lastFreeDiskBytes = freeDiskBytes;
    DataFile source = chooseSource(freeDiskBytes);
    if (source == null) {
      eventLoop.schedule(pool.isBelowLowWatermark() ? RETRY_DELAY_NANOS : 0, this::finishCopy);
      return;
    }
    if (!(source instanceof SpillFile)) {
      // Appends would wait for this copy, so it waits for nothing.
      scheduler.chargeBytes(SpillFormat.estimateFileBytes(source));
    }
    source.pin();
    source.setMoving(true);
    generations.takeGeneration(generation -> copyFile(source, generation));
  }

  private void copyFile(DataFile source, long generation) {
    SpillJob job =
        new SpillJob(
            source,
            store.getDirectory(),
            generation,
            eventLoop.getRandom().nextLong(),
            budget.limitBytes() - store.getUsedBytes());
    thread.submit(
        () -> job.writeFile(disk, window, writeBuffer, budget.geometry().getDiskReserveBytes()),
        record -> {
          // One manifest write adds the copy and removes the source, so a restart sees only one.
          job.moveExtents(store.addFile(record, job.getSectionCount()), index);
          lastCopyFailed = false;
          releaseSource(source);
          finishCopy();
        },
        e -> {
          LOG.error("Cannot spill {}: {}", source.getPath(), e.toString());
          lastCopyFailed = true;
          releaseSource(source);
          failedSources.add(source);
          eventLoop.schedule(FAILED_SOURCE_DELAY_NANOS, () -> failedSources.remove(source));
          eventLoop.schedule(RETRY_DELAY_NANOS, this::finishCopy);
        });
  }

  private @Nullable DataFile chooseSource(long freeDiskBytes) {
    if (pool.isBelowLowWatermark()) {
      for (DataFile file : pool.getSealedFiles()) {
        if (canCopy(file, freeDiskBytes)) {
          return file;
        }
      }
    }
    while (!compactionQueue.isEmpty()) {
      DataFile file = compactionQueue.remove();
      if (canCopy(file, freeDiskBytes)) {
        return file;
      }
    }
    return null;
  }

  private boolean canCopy(DataFile file, long freeDiskBytes) {
    return file.hasExtents()
        && file.isIndexed()
        && !file.isMoving()
        && !failedSources.contains(file)
        && budget.allowsCopy(file, store.getUsage(), freeDiskBytes);
  }

  private void releaseSource(DataFile source) {
    source.unpin();
    source.setMoving(false);
    pool.reclaimFiles();
    store.reclaimFiles();
  }

  private void finishCopy() {
    busy = false;
    requestCopy();
  }
}
