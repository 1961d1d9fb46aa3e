package io.orderbus.storage.wal;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.DiskFile;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the WAL. All are created before the target serves. One is created later only if it
 * did not fit on the file system, or replaces one of another size. A file goes through these
 * states:
 *
 * <ol>
 *   <li>free: not in the manifest;
 *   <li>spare: the manifest has durably given it a new generation;
 *   <li>active: the writer has taken it;
 *   <li>sealed: it is complete, and holds untrimmed entries;
 *   <li>trimmed: it holds none and counts as free, but serves reads until it is needed as a spare;
 *   <li>released: it serves no new read, and becomes free when no read uses it.
 * </ol>
 */
public final class WalPool implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WalPool.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Disk disk;
  private final Path directory;
  private final WalGeometry geometry;
  private final Catalog catalog;
  private final EventLoop eventLoop;
  private final WalAllocator allocator;
  private final IoThread thread;
  private final Deque<Integer> freeFileNumbers = new ArrayDeque<>();
  private final Queue<WalFile> spareFiles = new ArrayDeque<>();
  private final List<WalFile> sealedFiles = new ArrayList<>();
  private final Queue<WalFile> trimmedFiles =
      new PriorityQueue<>(Comparator.comparingLong(file -> file.getRecord().generation()));
  private final List<WalFile> releasedFiles = new ArrayList<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private int pendingSpareCount;
  private int lastFileNumber;
  private long allocatedBytes;
  private boolean creating;
  private boolean creationFailed;

  public WalPool(
      Disk disk, Path directory, WalGeometry geometry, Catalog catalog, EventLoop eventLoop) {
    this.disk = disk;
    this.directory = directory;
    this.geometry = geometry;
    this.catalog = catalog;
    this.eventLoop = eventLoop;
    this.allocator = new WalAllocator(disk, directory, geometry);
    this.thread = disk.startThread("wal-allocator", eventLoop);
  }

  /** Adds the entries of the existing files to {@code index}. Blocks. */
  public void recoverFiles(SegmentIndex index, WalHoles holes) throws IOException {
    Set<Integer> listedFileNumbers = new TreeSet<>();
    for (WalFile file : new WalRecovery(disk, directory, catalog, index, holes).recoverFiles()) {
      WalRecord record = file.getRecord();
      listedFileNumbers.add(record.fileNumber());
      lastFileNumber = Math.max(lastFileNumber, record.fileNumber());
      allocatedBytes += record.sizeBytes();
      sealedFiles.add(file);
      if (!hasSize(file.getPath(), record.sizeBytes())) {
        file.markTruncated();
      }
    }
    for (String name : disk.listNames(directory)) {
      Optional<Integer> fileNumber = WalFile.parseName(name);
      if (fileNumber.isPresent() && !listedFileNumbers.contains(fileNumber.get())) {
        recoverFreeFile(fileNumber.get());
      }
    }
  }

  /**
   * Creates the missing files, as far as the file system has space. Blocks. The manifest must be
   * durable, because a directory with WAL files and no manifest is refused.
   */
  public void createMissingFiles() {
    if (getUncreatedCount() > 0) {
      LOG.info(
          "Writing {} WAL files of {} bytes in {}",
          getUncreatedCount(),
          geometry.fileBytes(),
          directory);
    }
    try {
      while (getUncreatedCount() > 0) {
        allocator.createFile(lastFileNumber + 1);
        addCreatedFile();
      }
    } catch (IOException e) {
      handleCreationFailure(e);
    }
  }

  /** Adds a task that runs whenever a file is taken or becomes a spare. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
  }

  /**
   * Returns {@code EXHAUSTED} unless entries could fill more free files than {@code reservedBytes}
   * need, and {@code LOW} for two files before that.
   */
  public SpaceLevel getSpaceLevel(long reservedBytes) {
    long reservedFileCount =
        reservedBytes <= 0 ? 0 : Math.ceilDiv(reservedBytes, geometry.fileBytes());
    long freeFileCount = getFreeFileCount() - WalGeometry.PROBE_FILE_COUNT;
    if (reservedFileCount > 0 && freeFileCount <= reservedFileCount) {
      return SpaceLevel.EXHAUSTED;
    }
    return freeFileCount <= Math.max(1, reservedFileCount) + WalGeometry.LOW_SPACE_FILE_COUNT
        ? SpaceLevel.LOW
        : SpaceLevel.AVAILABLE;
  }

  /** Returns the space of the free files above the level {@code LOW}, if nothing is reserved. */
  public long getAvailableBytes() {
    long lowFileCount = WalGeometry.PROBE_FILE_COUNT + 1 + WalGeometry.LOW_SPACE_FILE_COUNT;
    return (getFreeFileCount() - lowFileCount - 1) * geometry.fileBytes();
  }

  /** Returns the most space that the files can use. */
  public long getCapacityBytes() {
    return geometry.walBytes() - geometry.walBytes() % geometry.fileBytes();
  }

  /** Returns the part of the capacity that needs a trim or spill before its reuse. */
  public long getUsedBytes() {
    return Math.max(0, getCapacityBytes() - getFreeFileCount() * geometry.fileBytes());
  }

  public boolean isBelowLowWatermark() {
    return getFreeFileCount() < geometry.getLowWatermark(allocatedBytes);
  }

  /** Returns a live view of the files that can be spilled, oldest first. */
  public List<DataFile> getSealedFiles() {
    return Collections.unmodifiableList(sealedFiles);
  }

  /** Returns whether the next spare would be a newer file than {@code file}, or there is none. */
  boolean isDueForReuse(WalFile file) {
    WalFile nextFile = trimmedFiles.peek();
    return freeFileNumbers.isEmpty()
        && (nextFile == null || file.getRecord().generation() < nextFile.getRecord().generation());
  }

  /** Recycles the files that hold no untrimmed entries, and replenishes the spares. */
  public void reclaimFiles() {
    for (Iterator<WalFile> files = sealedFiles.iterator(); files.hasNext(); ) {
      WalFile file = files.next();
      if (!file.isNeeded()) {
        files.remove();
        catalog.removeFile(file.getRecord().generation());
        if (file.hasTrimmedExtents() && isReusable(file)) {
          trimmedFiles.add(file);
        } else {
          releaseFile(file);
        }
      }
    }
    freeReleasedFiles();
    while (getSpareCount() < WalGeometry.SPARE_FILE_COUNT) {
      if (!freeFileNumbers.isEmpty()) {
        prepareSpare(freeFileNumbers.pop());
      } else if (!trimmedFiles.isEmpty()) {
        releaseFile(trimmedFiles.remove());
        freeReleasedFiles();
      } else {
        break;
      }
    }
    if (!creating && getUncreatedCount() > 0) {
      createFile();
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  /** Returns the number of files that the writer can use without any trim or spill. */
  long getFreeFileCount() {
    return (long) getSpareCount() + freeFileNumbers.size() + trimmedFiles.size();
  }

  /** Returns the spare with the lowest generation, if there is one. */
  @Nullable WalFile takeSpare() {
    WalFile file = spareFiles.poll();
    if (file != null) {
      reclaimFiles();
      notifyListeners();
    }
    return file;
  }

  void sealFile(WalFile file, int endPosition) {
    file.seal(endPosition);
    catalog.putWalFile(file.getRecord());
    sealedFiles.add(file);
    reclaimFiles();
  }

  private int getSpareCount() {
    return spareFiles.size() + pendingSpareCount;
  }

  private long getUncreatedCount() {
    return Math.max(0, geometry.walBytes() - allocatedBytes) / geometry.fileBytes();
  }

  private boolean hasSize(Path path, int expectedBytes) throws IOException {
    if (!disk.exists(path)) {
      return false;
    }
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      return file.getSize() == expectedBytes;
    }
  }

  private void recoverFreeFile(int fileNumber) throws IOException {
    Path path = WalFile.resolvePath(directory, fileNumber);
    lastFileNumber = Math.max(lastFileNumber, fileNumber);
    if (getUncreatedCount() == 0 || !hasSize(path, geometry.fileBytes())) {
      disk.delete(path);
      return;
    }
    // The previous run may have ended between creating the file and syncing it.
    try (DiskFile file = disk.open(path, Disk.Mode.DIRECT_WRITE)) {
      file.sync();
    }
    allocatedBytes += geometry.fileBytes();
    freeFileNumbers.add(fileNumber);
  }

  private void releaseFile(WalFile file) {
    file.discardTrimmedExtents();
    releasedFiles.add(file);
  }

  private void freeReleasedFiles() {
    for (Iterator<WalFile> files = releasedFiles.iterator(); files.hasNext(); ) {
      WalFile file = files.next();
      if (!file.isPinned()) {
        files.remove();
        freeFile(file);
      }
    }
  }

  private boolean isReusable(WalFile file) {
    return !file.isTruncated()
        && file.getRecord().sizeBytes() == geometry.fileBytes()
        && allocatedBytes <= geometry.walBytes();
  }

  private void freeFile(WalFile file) {
    int sizeBytes = file.getRecord().sizeBytes();
    if (isReusable(file)) {
      freeFileNumbers.push(file.getRecord().fileNumber());
      return;
    }
    // Creation runs on the same thread.
    catalog.runWhenDurable(
        () -> {
          deleteFile(file);
          allocatedBytes -= sizeBytes;
        });
  }

  private void deleteFile(WalFile file) {
    thread.execute(
        () -> disk.delete(file.getPath()),
        this::reclaimFiles,
        e -> {
          LOG.warn("Cannot delete {}; retrying: {}", file.getPath(), e.toString());
          eventLoop.schedule(RETRY_DELAY_NANOS, () -> deleteFile(file));
        });
  }

  private void prepareSpare(int fileNumber) {
    WalRecord record =
        new WalRecord(
            catalog.allocateGeneration(),
            eventLoop.getRandom().nextLong(),
            fileNumber,
            catalog.getRunNumber(),
            geometry.fileBytes(),
            WalRecord.UNSEALED);
    pendingSpareCount++;
    catalog.putWalFile(record);
    catalog.runWhenDurable(
        () -> {
          pendingSpareCount--;
          spareFiles.add(new WalFile(directory, record));
          notifyListeners();
        });
  }

  private void createFile() {
    creating = true;
    int fileNumber = lastFileNumber + 1;
    thread.execute(
        () -> allocator.createFile(fileNumber),
        () -> {
          addCreatedFile();
          finishCreation();
        },
        e -> {
          handleCreationFailure(e);
          eventLoop.schedule(RETRY_DELAY_NANOS, this::finishCreation);
        });
  }

  private void addCreatedFile() {
    creationFailed = false;
    allocatedBytes += geometry.fileBytes();
    freeFileNumbers.add(++lastFileNumber);
  }

  private void handleCreationFailure(IOException cause) {
    if (!creationFailed) {
      LOG.warn(
          "The WAL has only {} bytes of wal_size={}, until another file can be created: {}",
          allocatedBytes,
          geometry.walBytes(),
          cause.getMessage());
    }
    creationFailed = true;
  }

  private void finishCreation() {
    creating = false;
    reclaimFiles();
  }

  private void notifyListeners() {
    listeners.forEach(Runnable::run);
  }
}
