package io.orderbus.storage.spill;

import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.StoredSegment;

/** One section of a spill file. Its index stays on disk. */
final class SpillExtent implements Extent {
  private final SpillFile file;
  private final StoredSegment segment;
  private final SpillFormat.Section section;

  SpillExtent(SpillFile file, StoredSegment segment, SpillFormat.Section section) {
    this.file = file;
    this.segment = segment;
    this.section = section;
  }

  @Override
  public DataFile getFile() {
    return file;
  }

  @Override
  public StoredSegment getSegment() {
    return segment;
  }

  @Override
  public long getFirstIndex() {
    return section.firstIndex();
  }

  @Override
  public long getLastIndex() {
    return section.lastIndex();
  }

  @Override
  public long getEndOffset() {
    return section.endOffset();
  }

  @Override
  public int getUntrimmedBytes() {
    int totalBytes = section.indexPosition() - section.position();
    long untrimmedCount = getLastIndex() - getFirstUntrimmedIndex() + 1;
    return (int) (totalBytes * untrimmedCount / (getLastIndex() - getFirstIndex() + 1));
  }

  @Override
  public EntrySource createSource() {
    return new SectionReader(section);
  }
}
