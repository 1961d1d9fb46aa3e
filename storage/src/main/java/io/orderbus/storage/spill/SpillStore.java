package io.orderbus.storage.spill;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.storage.file.Catalog;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.SpillRecord;
import io.orderbus.storage.file.ReadFailedException;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.storage.index.UnindexedRange;
import io.orderbus.transport.EventLoop;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of the spill directory, and the space that they use. */
public final class SpillStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpillStore.class);

  /** A file is rewritten when that makes it this many times smaller. */
  private static final int COMPACTION_FACTOR = 8;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Disk disk;
  private final EventLoop eventLoop;
  private final Path directory;
  private final Catalog catalog;
  private final IoThread thread;
  private final List<SpillFile> files = new ArrayList<>();
  private final List<SpillFile> releasedFiles = new ArrayList<>();
  private long usedBytes;

  /** Includes the trimmed sections of {@code files}, which a start indexes too. */
  private long indexBytes;

  public SpillStore(Disk disk, Path directory, Catalog catalog, EventLoop eventLoop) {
    this.disk = disk;
    this.eventLoop = eventLoop;
    this.directory = directory;
    this.catalog = catalog;
    this.thread = disk.startThread("spill-deleter", eventLoop);
  }

  /**
   * Adds the sections of the manifest's files to {@code index}, and deletes other files. Blocks.
   *
   * @param recentSegments those whose last entries cannot be in a spill file
   */
  public void recoverFiles(SegmentIndex index, Set<StoredSegment> recentSegments)
      throws IOException {
    FileWindow window = new FileWindow(disk);
    Set<Path> listedPaths = new TreeSet<>();
    boolean hasLostFile = false;
    for (SpillRecord record : catalog.getSpillFiles()) {
      SpillFile file = trackFile(record);
      listedPaths.add(file.getPath());
      try {
        addSections(file, file.readSections(window), index);
      } catch (MalformedDataException e) {
        LOG.error("A spill file is lost: {}", e.getMessage());
        hasLostFile = true;
      } catch (ReadFailedException e) {
        LOG.error("Cannot read the footer of a spill file; retrying: {}", e.getMessage());
        index.addUnindexedRange(new UnreadableFooter(file, index, recentSegments));
      }
    }
    if (hasLostFile) {
      recordLostFile(index, recentSegments);
    }
    for (String name : disk.listNames(directory)) {
      if (SpillFile.parseName(name).isPresent() && !listedPaths.contains(directory.resolve(name))) {
        disk.delete(directory.resolve(name));
      }
    }
  }

  /** Deletes the files that hold no untrimmed entries, once the manifest omits them. */
  public void reclaimFiles() {
    for (SpillFile file : files) {
      if (!file.isNeeded()) {
        catalog.removeFile(file.getRecord().generation());
        releasedFiles.add(file);
        indexBytes -= file.getIndexBytes();
      }
    }
    files.removeIf(file -> !file.isNeeded());
    for (SpillFile file : releasedFiles) {
      if (!file.isPinned()) {
        catalog.runWhenDurable(() -> deleteFile(file));
      }
    }
    releasedFiles.removeIf(file -> !file.isPinned());
  }

  @Override
  public void close() {
    thread.close();
  }

  /** Returns a live view. */
  public List<DataFile> getFiles() {
    return Collections.unmodifiableList(files);
  }

  Path getDirectory() {
    return directory;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  SpillBudget.Usage getUsage() {
    return new SpillBudget.Usage(files.size(), usedBytes, indexBytes);
  }

  /** Adds a durable file to the manifest. */
  SpillFile addFile(SpillRecord record, int sectionCount) {
    catalog.putSpillFile(record);
    SpillFile file = trackFile(record);
    addIndexBytes(file, sectionCount);
    return file;
  }

  /** Returns the files that are mostly trimmed, such as all but an idle stream's checkpoint. */
  Stream<DataFile> findCompactionCandidates() {
    return files.stream()
        .filter(
            file ->
                SpillFormat.estimateFileBytes(file)
                    <= file.getRecord().sizeBytes() / COMPACTION_FACTOR)
        .map(DataFile.class::cast);
  }

  private void addSections(SpillFile file, List<SpillFormat.Section> sections, SegmentIndex index) {
    addIndexBytes(file, sections.size());
    for (SpillFormat.Section section : sections) {
      SpillFormat.SegmentSummary summary = section.segment();
      index
          .findOrCreateNeededSegment(summary.streamId(), summary.segmentId(), summary.runNumber())
          .ifPresent(segment -> file.addSection(segment, section));
    }
  }

  private void addIndexBytes(SpillFile file, int sectionCount) {
    file.setIndexBytes(SpillBudget.estimateIndexBytes(sectionCount));
    indexBytes += file.getIndexBytes();
  }

  private void recordLostFile(SegmentIndex index, Set<StoredSegment> recentSegments) {
    index.recordUnattributedLoss(catalog.getRunNumber() - 1);
    index
        .streamSegments()
        .filter(segment -> mayEndInSpill(segment, recentSegments))
        .forEach(index::recordDamage);
  }

  private boolean mayEndInSpill(StoredSegment segment, Set<StoredSegment> recentSegments) {
    return segment.getRunNumber() < catalog.getRunNumber() && !recentSegments.contains(segment);
  }

  private SpillFile trackFile(SpillRecord record) {
    files.add(new SpillFile(directory, record));
    usedBytes += record.sizeBytes();
    return files.getLast();
  }

  private void deleteFile(SpillFile file) {
    thread.execute(
        () -> disk.delete(file.getPath()),
        () -> usedBytes -= file.getRecord().sizeBytes(),
        e -> {
          LOG.warn("Cannot delete {}; retrying: {}", file.getPath(), e.toString());
          eventLoop.schedule(RETRY_DELAY_NANOS, () -> deleteFile(file));
        });
  }

  /** A file whose sections are unknown. Any earlier run may have written them. */
  private final class UnreadableFooter implements UnindexedRange {
    private final SpillFile file;
    private final SegmentIndex index;
    private final Set<StoredSegment> recentSegments;

    UnreadableFooter(SpillFile file, SegmentIndex index, Set<StoredSegment> recentSegments) {
      this.file = file;
      this.index = index;
      this.recentSegments = recentSegments;
    }

    @Override
    public DataFile getFile() {
      return file;
    }

    @Override
    public int getLastRunNumber() {
      return catalog.getRunNumber() - 1;
    }

    @Override
    public boolean mayHoldRun(int runNumber) {
      return runNumber <= getLastRunNumber();
    }

    @Override
    public boolean mayHideTail(StoredSegment segment) {
      return mayEndInSpill(segment, recentSegments);
    }

    @Override
    public Runnable readAgain(FileWindow window) throws IOException {
      if (!disk.exists(file.getPath())) {
        // Its volume may return.
        throw new NoSuchFileException(file.getPath().toString());
      }
      try {
        List<SpillFormat.Section> sections = file.readSections(window);
        return () -> addSections(file, sections, index);
      } catch (MalformedDataException e) {
        LOG.error("A spill file is lost: {}", e.getMessage());
        return () -> recordLostFile(index, recentSegments);
      }
    }
  }
}
