package io.orderbus.node.disk;

import io.orderbus.transport.EventLoop;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A deterministic in-memory disk of one machine, which outlives the processes that use it.
 * Single-threaded. Blocking calls take no simulated time; each task of an {@link IoThread} does.
 */
public final class SimulatedDisk implements Disk {
  /** Thrown by the operation that {@link #scheduleCrash} interrupts, and by all that follow. */
  public static final class CrashError extends Error {}

  /** The durable state of a disk at one moment. */
  public static final class Snapshot {
    private final Map<Path, SimulatedInode> files = new TreeMap<>();
    private final Set<Path> directories = new TreeSet<>();
  }

  /** An atomic change of one directory. Each of the two names can be null. */
  private record NameChange(Path directory, Path removed, Path added, SimulatedInode inode) {
    void applyTo(Map<Path, SimulatedInode> names) {
      if (removed != null) {
        names.remove(removed, inode);
      }
      if (added != null) {
        names.put(added, inode);
      }
    }
  }

  private record Block(SimulatedInode inode, long position) {
    boolean overlapsRange(SimulatedInode rangeInode, long start, int length) {
      return inode.equals(rangeInode)
          && start < position + BLOCK_BYTES
          && position < start + length;
    }
  }

  private final SplittableRandom random;
  private final Map<String, Long> latenciesByThreadName = new TreeMap<>();
  private final List<Block> unreadableBlocks = new ArrayList<>();
  private final Map<Path, SimulatedInode> files = new TreeMap<>();
  private final Map<Path, SimulatedInode> durableFiles = new TreeMap<>();
  private final List<NameChange> unsyncedChanges = new ArrayList<>();
  private final Set<Path> directories = new TreeSet<>();
  private final Set<Path> lockedFiles = new TreeSet<>();
  private final List<SimulatedIoThread> threads = new ArrayList<>();
  private long operationsUntilCrash = Long.MAX_VALUE;
  private long capacityBytes = Long.MAX_VALUE / 2;
  private long minLatencyNanos = 100_000;
  private long maxLatencyNanos = 700_000;
  private long bytesPerSecond = Long.MAX_VALUE;
  private long transferNanos;
  private boolean syncFailing;
  private boolean deletionFailing;
  private long totalBytes = Long.MAX_VALUE;
  private Predicate<String> hungThreadNames = _ -> false;
  private boolean hung;
  private Predicate<Path> failedPaths = _ -> false;
  private BiPredicate<Path, Long> failedReads = (_, _) -> false;

  public SimulatedDisk(long seed) {
    this.random = new SplittableRandom(seed);
  }

  /** Sets the range of a task's duration; by default 100 to 700 microseconds. */
  public void setLatency(long minNanos, long maxNanos) {
    minLatencyNanos = minNanos;
    maxLatencyNanos = maxNanos;
  }

  /** Adds {@code latencyNanos} to each task of the threads that are named {@code threadName}. */
  public void setThreadLatency(String threadName, long latencyNanos) {
    latenciesByThreadName.put(threadName, latencyNanos);
  }

  /** Limits the rate of each thread's {@link Mode#DIRECT_SYNC} writes; by default unlimited. */
  public void setThroughput(long bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** While set, every sync and every {@link Mode#DIRECT_SYNC} write fails. */
  public void setSyncFailing(boolean failing) {
    syncFailing = failing;
  }

  /** Makes every open, read, write and sync of the matching files fail, as a dead volume does. */
  public void setFailedPaths(Predicate<Path> paths) {
    failedPaths = paths;
  }

  /** Makes every read of the block at {@code position} fail, until the block is written again. */
  public void addUnreadableBlock(Path file, long position) {
    unreadableBlocks.add(new Block(files.get(file), position - position % BLOCK_BYTES));
  }

  /** The same for a random block of {@code file} that is not all zeros, if there is one. */
  public void addRandomUnreadableBlock(Path file) {
    long position = files.get(file).pickWrittenPosition(random);
    if (position >= 0) {
      addUnreadableBlock(file, position);
    }
  }

  /** Makes all blocks of {@link #addUnreadableBlock} readable again, with their contents. */
  public void clearUnreadableBlocks() {
    unreadableBlocks.clear();
  }

  /** While set, every deletion fails. */
  public void setDeletionFailing(boolean failing) {
    deletionFailing = failing;
  }

  /** Sets the size of the file system, of which {@link #setCapacityBytes} is not used by others. */
  public void setTotalBytes(long byteCount) {
    totalBytes = byteCount;
  }

  /** Makes each read fail whose file and end position match. */
  public void setFailedReads(BiPredicate<Path, Long> reads) {
    failedReads = reads;
  }

  /** Stops the tasks of the threads whose name matches, and resumes those of all others. */
  public void setHungThreads(Predicate<String> threadNames) {
    hungThreadNames = threadNames;
    threads.forEach(SimulatedIoThread::resumeTasks);
  }

  /** While set, no task of an {@link IoThread} runs. Blocking calls are not affected. */
  public void setHung(boolean hung) {
    this.hung = hung;
    if (!hung) {
      threads.forEach(SimulatedIoThread::resumeTasks);
    }
  }

  /** Limits the total size of all files. A write that would exceed it fails. */
  public void setCapacityBytes(long capacity) {
    capacityBytes = capacity;
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(SimulatedInode::getSize).sum();
  }

  /** Lets {@code operationCount} changes succeed, and then throws {@link CrashError}. */
  public void scheduleCrash(int operationCount) {
    operationsUntilCrash = operationCount;
  }

  /**
   * Ends the process: each running task stops at a random operation, no callback runs, and locks
   * are released. Unsynced changes stay visible, and stay unsynced.
   */
  public void killProcess() {
    for (SimulatedIoThread thread : threads) {
      scheduleCrash(random.nextInt(1 << random.nextInt(5)));
      try {
        thread.close();
      } catch (CrashError expected) {
        // The task did not finish.
      }
    }
    threads.clear();
    lockedFiles.clear();
    operationsUntilCrash = Long.MAX_VALUE;
  }

  /** Ends the process, and drops a random subset of unsynced sectors and directory changes. */
  public void losePower() {
    killProcess();
    for (NameChange change : unsyncedChanges) {
      if (random.nextBoolean()) {
        change.applyTo(durableFiles);
      }
    }
    unsyncedChanges.clear();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(inode -> inode.losePower(random));
  }

  public Snapshot takeSnapshot() {
    Snapshot snapshot = new Snapshot();
    durableFiles.forEach((path, inode) -> snapshot.files.put(path, inode.copyDurableState()));
    snapshot.directories.addAll(directories);
    return snapshot;
  }

  /** Ends the process, and rolls the disk back to {@code snapshot}. */
  public void restore(Snapshot snapshot) {
    erase();
    snapshot.files.forEach((path, inode) -> files.put(path, inode.copyDurableState()));
    durableFiles.putAll(files);
    directories.addAll(snapshot.directories);
  }

  /** Ends the process, and replaces the disk with an empty one. */
  public void erase() {
    killProcess();
    files.clear();
    durableFiles.clear();
    unsyncedChanges.clear();
    directories.clear();
  }

  /** Copies the durable contents of {@code source} on {@code sourceDisk} to {@code target}. */
  public void copyDirectory(SimulatedDisk sourceDisk, Path source, Path target) {
    Snapshot snapshot = sourceDisk.takeSnapshot();
    snapshot.directories.stream()
        .filter(path -> path.startsWith(source))
        .forEach(path -> directories.add(target.resolve(source.relativize(path))));
    snapshot.files.forEach(
        (path, inode) -> {
          if (path.startsWith(source)) {
            Path copy = target.resolve(source.relativize(path));
            files.put(copy, inode);
            durableFiles.put(copy, inode);
          }
        });
  }

  /** Removes {@code directory} and its contents, durably. */
  public void eraseDirectory(Path directory) {
    Stream.of(files.keySet(), durableFiles.keySet(), directories)
        .forEach(paths -> paths.removeIf(path -> path.startsWith(directory)));
    unsyncedChanges.removeIf(change -> change.directory().startsWith(directory));
  }

  /** Returns all files, sorted. */
  public List<Path> listFiles() {
    return List.copyOf(files.keySet());
  }

  public void flipBit(Path file, long position, int bit) {
    files.get(file).flipBit(position, bit);
  }

  /** Flips one bit in a random block of {@code file} that is not all zeros, if there is one. */
  public void flipRandomBit(Path file) {
    long position = files.get(file).pickWrittenPosition(random);
    if (position >= 0) {
      flipBit(file, position, random.nextInt(Byte.SIZE));
    }
  }

  @Override
  public DiskFile open(Path file, Mode mode) throws IOException {
    if (failedPaths.test(file)) {
      throw new FileSystemException(file.toString(), null, "Input/output error");
    }
    if (!files.containsKey(file) && mode != Mode.READ && mode != Mode.DIRECT_READ) {
      checkDirectory(file.resolveSibling(""));
      changeName(new NameChange(file.resolveSibling(""), null, file, new SimulatedInode()));
    }
    return new OpenFile(file, getInode(file), mode);
  }

  @Override
  public boolean exists(Path path) {
    return files.containsKey(path) || directories.contains(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    checkDirectory(directory);
    return Stream.concat(files.keySet().stream(), directories.stream())
        .filter(path -> directory.equals(path.getParent()))
        .map(path -> path.getFileName().toString())
        .sorted()
        .toList();
  }

  @Override
  public void createDirectories(Path directory) {
    recordOperation();
    for (Path path = directory; path != null; path = path.getParent()) {
      directories.add(path);
    }
  }

  @Override
  public void delete(Path file) throws IOException {
    if (deletionFailing) {
      throw new FileSystemException(file.toString(), null, "Input/output error");
    }
    eraseFile(file);
  }

  /** Like {@link #delete}, and never fails. */
  public void eraseFile(Path file) {
    if (files.containsKey(file)) {
      changeName(new NameChange(file.resolveSibling(""), file, null, files.get(file)));
    }
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    changeName(new NameChange(source.resolveSibling(""), source, target, getInode(source)));
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    checkDirectory(directory);
    recordOperation();
    checkSync(directory);
    unsyncedChanges.stream()
        .filter(change -> change.directory().equals(directory))
        .forEach(change -> change.applyTo(durableFiles));
    unsyncedChanges.removeIf(change -> change.directory().equals(directory));
  }

  @Override
  public long getFreeBytes(Path directory) {
    return Math.max(0, capacityBytes - getUsedBytes());
  }

  @Override
  public long getTotalBytes(Path directory) {
    return totalBytes;
  }

  @Override
  public Optional<Closeable> tryLock(Path file) {
    return lockedFiles.add(file) ? Optional.of(() -> lockedFiles.remove(file)) : Optional.empty();
  }

  @Override
  public IoThread startThread(String name, EventLoop eventLoop) {
    threads.add(
        new SimulatedIoThread(
            eventLoop,
            () ->
                random.nextLong(minLatencyNanos, maxLatencyNanos + 1)
                    + latenciesByThreadName.getOrDefault(name, 0L),
            () -> transferNanos,
            () -> hung || hungThreadNames.test(name)));
    return threads.getLast();
  }

  private SimulatedInode getInode(Path file) throws NoSuchFileException {
    SimulatedInode inode = files.get(file);
    if (inode == null) {
      throw new NoSuchFileException(file.toString());
    }
    return inode;
  }

  private void changeName(NameChange change) {
    recordOperation();
    change.applyTo(files);
    unsyncedChanges.add(change);
  }

  private void recordOperation() {
    if (operationsUntilCrash-- <= 0) {
      throw new CrashError();
    }
  }

  private void checkDirectory(Path directory) throws NoSuchFileException {
    if (!directories.contains(directory)) {
      throw new NoSuchFileException(directory.toString());
    }
  }

  private void checkSync(Path path) throws IOException {
    if (syncFailing) {
      throw new IOException(path + ": Input/output error");
    }
  }

  private final class OpenFile implements DiskFile {
    private final Path path;
    private final SimulatedInode inode;
    private final Mode mode;
    private boolean closed;

    OpenFile(Path path, SimulatedInode inode, Mode mode) {
      this.path = path;
      this.inode = inode;
      this.mode = mode;
    }

    @Override
    public int read(ByteBuffer destination, long position) throws IOException {
      checkAccess(destination, position);
      if (failedReads.test(path, position + destination.remaining())
          || unreadableBlocks.stream()
              .anyMatch(block -> block.overlapsRange(inode, position, destination.remaining()))) {
        throw new IOException("Input/output error");
      }
      return inode.read(destination, position);
    }

    @Override
    public void write(ByteBuffer source, long position) throws IOException {
      checkAccess(source, position);
      if (mode == Mode.READ || mode == Mode.DIRECT_READ) {
        throw new IllegalStateException(path + " is open with mode=" + mode);
      }
      long end = position + source.remaining();
      if (end > inode.getSize() && end - inode.getSize() > getFreeBytes(path)) {
        throw new IOException(path + ": No space left on device");
      }
      recordOperation();
      unreadableBlocks.removeIf(block -> block.overlapsRange(inode, position, source.remaining()));
      inode.write(source, position);
      if (mode == Mode.DIRECT_SYNC) {
        recordOperation();
        checkSync(path);
        inode.sync(position, end);
        transferNanos += (end - position) * 1_000_000_000 / bytesPerSecond;
      }
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      recordOperation();
      if (syncFailing && mode == Mode.READ_WRITE) {
        inode.markClean();
      }
      checkSync(path);
      inode.sync(0, Long.MAX_VALUE / 2);
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return inode.getSize();
    }

    @Override
    public void truncate(long size) throws IOException {
      checkOpen();
      recordOperation();
      inode.truncate(size);
    }

    @Override
    public void close() {
      closed = true;
    }

    @Override
    public String toString() {
      return path.toString();
    }

    private void checkOpen() throws IOException {
      if (failedPaths.test(path)) {
        throw new IOException("Input/output error");
      }
      if (closed) {
        throw new ClosedChannelException();
      }
    }

    private void checkAccess(ByteBuffer buffer, long position) throws IOException {
      checkOpen();
      boolean direct = mode != Mode.READ && mode != Mode.READ_WRITE;
      if (direct && (position % BLOCK_BYTES != 0 || buffer.remaining() % BLOCK_BYTES != 0)) {
        throw new IllegalArgumentException(
            "unaligned direct I/O: position=%d, length=%d".formatted(position, buffer.remaining()));
      }
    }
  }
}
