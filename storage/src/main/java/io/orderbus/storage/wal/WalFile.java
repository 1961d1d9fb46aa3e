package io.orderbus.storage.wal;

import static io.orderbus.node.disk.Disk.BLOCK_BYTES;

import io.orderbus.node.disk.Disk;
import io.orderbus.protocol.log.Entry;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.StoredSegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One generation of a file of the pool. */
final class WalFile extends DataFile {
  private static final String NAME_PREFIX = "wal-";
  private static final int PREFETCH_BYTES = 256 << 10;
  private static final int CACHED_READ_BYTES = 8 << 10;

  /** The read of a chunk takes about as long as this many reads of one block. */
  private static final int MIN_ENTRIES_PER_CHUNK = 4;

  /** A copy of more entries than this reads the whole file once, instead of each entry. */
  private static final int MAX_RANDOM_READ_COUNT = 64;

  /** The chunks that a reader has brought into the page cache. A hint, so races are harmless. */
  private final boolean[] prefetched;

  private WalRecord record;
  private boolean truncated;

  WalFile(Path directory, WalRecord record) {
    super(resolvePath(directory, record.fileNumber()));
    this.record = record;
    this.prefetched = new boolean[Math.ceilDiv(record.sizeBytes(), PREFETCH_BYTES)];
  }

  static Path resolvePath(Path directory, int fileNumber) {
    return directory.resolve(NAME_PREFIX + fileNumber);
  }

  /** Returns the file number in {@code name}, if that is the name of a WAL file. */
  static Optional<Integer> parseName(String name) {
    return name.matches(NAME_PREFIX + "[1-9][0-9]{0,8}")
        ? Optional.of(Integer.parseInt(name.substring(NAME_PREFIX.length())))
        : Optional.empty();
  }

  WalRecord getRecord() {
    return record;
  }

  /** Notes that the file is missing or has the wrong size, so it cannot be reused. */
  void markTruncated() {
    truncated = true;
  }

  boolean isTruncated() {
    return truncated;
  }

  void seal(int endPosition) {
    record = record.withEndPosition(endPosition);
  }

  /** Indexes a durable frame of {@code segment} that is at {@code position} in this file. */
  void addFrame(StoredSegment segment, WalFormat.Frame frame, int position) {
    Entry entry = frame.getEntry();
    long index = entry.getIndex();
    if (index == segment.getSyncedIndex()) {
      // CheckpointRewriter has repeated the only entry that was not trimmed.
      List.copyOf(segment.getExtents()).forEach(segment::removeExtent);
    }
    segment.markSynced(index, frame.getCommitIndex(), frame.getCheckpointIndex());
    if (segment.getLastExtent() instanceof WalExtent extent && extent.isContinuedBy(this, index)) {
      extent.addEntry(entry, position);
      segment.countAppendedEntry(this, entry.getLength());
    } else {
      WalExtent extent = new WalExtent(this, segment, index);
      extent.addEntry(entry, position);
      segment.addExtent(extent);
    }
  }

  /** Indexes {@code frames} of {@code segment}, which may precede those that are indexed. */
  void insertFrames(StoredSegment segment, List<WalFormat.Frame> frames) {
    List<WalExtent> extents = new ArrayList<>();
    for (WalFormat.Frame frame : frames) {
      Entry entry = frame.getEntry();
      segment.markSynced(entry.getIndex(), frame.getCommitIndex(), frame.getCheckpointIndex());
      if (extents.isEmpty() || !extents.getLast().isContinuedBy(this, entry.getIndex())) {
        extents.add(new WalExtent(this, segment, entry.getIndex()));
      }
      extents.getLast().addEntry(entry, frame.start());
    }
    extents.forEach(segment::addExtent);
  }

  /**
   * Streams are interleaved, so their readers share the page cache: the first one fetches a whole
   * chunk, and the others copy only their own entries. A file that is still written bypasses the
   * cache, because each direct write would have to invalidate it.
   */
  @Override
  public FileAccess getReadAccess() {
    return record.isSealed()
        ? new FileAccess(getPath(), Disk.Mode.READ, this::chooseWindowBytes)
        : new FileAccess(getPath(), Disk.Mode.DIRECT_READ, _ -> getChunkBytes());
  }

  /**
   * The same, for entries that are {@code meanDistanceBytes} apart. Without the cache, each of many
   * streams would read the whole file.
   */
  FileAccess getReadAccess(int meanDistanceBytes) {
    return !record.isSealed() && meanDistanceBytes > PREFETCH_BYTES / MIN_ENTRIES_PER_CHUNK
        ? new FileAccess(getPath(), Disk.Mode.DIRECT_READ, _ -> BLOCK_BYTES)
        : getReadAccess();
  }

  @Override
  public FileAccess getCopyAccess() {
    long entryCount =
        getExtents().stream()
            .mapToLong(extent -> extent.getLastIndex() - extent.getFirstUntrimmedIndex() + 1)
            .sum();
    int windowBytes = entryCount > MAX_RANDOM_READ_COUNT ? record.sizeBytes() : BLOCK_BYTES;
    return new FileAccess(getPath(), Disk.Mode.DIRECT_READ, _ -> windowBytes);
  }

  @Override
  protected boolean retainsTrimmedExtents() {
    return true;
  }

  private int chooseWindowBytes(int position) {
    boolean cached = prefetched[position / PREFETCH_BYTES];
    prefetched[position / PREFETCH_BYTES] = true;
    return cached ? CACHED_READ_BYTES : getChunkBytes();
  }

  private int getChunkBytes() {
    return prefetched.length == 1 ? record.sizeBytes() : PREFETCH_BYTES;
  }
}
