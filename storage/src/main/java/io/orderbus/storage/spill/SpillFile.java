package io.orderbus.storage.spill;

import io.orderbus.node.disk.Disk;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.file.Manifest.SpillRecord;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.StoredSegment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** An immutable file of entries that are grouped by segment. */
final class SpillFile extends DataFile {
  private static final String NAME_PREFIX = "spill-";

  private final SpillRecord record;
  private long indexBytes;

  SpillFile(Path directory, SpillRecord record) {
    super(resolvePath(directory, record.generation()));
    this.record = record;
  }

  static Path resolvePath(Path directory, long generation) {
    return directory.resolve(NAME_PREFIX + generation);
  }

  /** Returns the generation in {@code name}, if that is the name of a spill file. */
  static Optional<Long> parseName(String name) {
    return name.matches(NAME_PREFIX + "[0-9]{1,18}")
        ? Optional.of(Long.parseLong(name.substring(NAME_PREFIX.length())))
        : Optional.empty();
  }

  SpillRecord getRecord() {
    return record;
  }

  /** Returns the heap that the index of all sections uses. */
  long getIndexBytes() {
    return indexBytes;
  }

  void setIndexBytes(long indexBytes) {
    this.indexBytes = indexBytes;
  }

  /** See {@link SpillFormat#readSections}. Blocks. */
  List<SpillFormat.Section> readSections(FileWindow window) throws IOException {
    try (FileWindow.Reader reader = window.openReader(getReadAccess())) {
      return SpillFormat.readSections(reader, record);
    }
  }

  /** Indexes a section of this file, whose entries belong to {@code segment}. */
  void addSection(StoredSegment segment, SpillFormat.Section section) {
    SpillFormat.SegmentSummary summary = section.segment();
    segment.markSynced(section.lastIndex(), summary.commitIndex(), summary.checkpointIndex());
    segment.addExtent(new SpillExtent(this, segment, section));
  }

  @Override
  public FileAccess getReadAccess() {
    return new FileAccess(getPath(), Disk.Mode.READ, _ -> SpillFormat.SEEK_INTERVAL_BYTES);
  }

  @Override
  public FileAccess getCopyAccess() {
    return new FileAccess(getPath(), Disk.Mode.DIRECT_READ, _ -> SpillFormat.SEEK_INTERVAL_BYTES);
  }
}
