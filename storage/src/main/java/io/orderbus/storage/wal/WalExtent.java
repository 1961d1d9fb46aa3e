package io.orderbus.storage.wal;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.StoredSegment;
import java.io.IOException;
import java.util.Arrays;

/** The entries of one segment in one WAL file, between the frames of other segments. */
final class WalExtent implements Extent {
  private final WalFile file;
  private final StoredSegment segment;
  private final long firstIndex;

  // Both arrays are only appended to, so a source can share them with an I/O thread.
  private int[] framePositions = new int[8];

  /** Element {@code n} is the total size of the first {@code n} entries. */
  private int[] cumulativeBytes = new int[framePositions.length];

  private int entryCount;
  private long endOffset;

  WalExtent(WalFile file, StoredSegment segment, long firstIndex) {
    this.file = file;
    this.segment = segment;
    this.firstIndex = firstIndex;
  }

  boolean isContinuedBy(WalFile entryFile, long index) {
    return file.equals(entryFile) && index == firstIndex + entryCount;
  }

  void addEntry(Entry entry, int framePosition) {
    if (entryCount + 1 == framePositions.length) {
      framePositions = Arrays.copyOf(framePositions, entryCount + entryCount / 2);
      cumulativeBytes = Arrays.copyOf(cumulativeBytes, framePositions.length);
    }
    framePositions[entryCount] = framePosition;
    cumulativeBytes[entryCount + 1] = cumulativeBytes[entryCount] + entry.getLength();
    entryCount++;
    endOffset = entry.getEndOffset();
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
    return firstIndex;
  }

  @Override
  public long getLastIndex() {
    return firstIndex + entryCount - 1;
  }

  @Override
  public long getEndOffset() {
    return endOffset;
  }

  @Override
  public int getUntrimmedBytes() {
    int trimmedCount = (int) (getFirstUntrimmedIndex() - firstIndex);
    return cumulativeBytes[entryCount] - cumulativeBytes[trimmedCount];
  }

  @Override
  public FileAccess getReadAccess() {
    return file.getReadAccess((framePositions[entryCount - 1] - framePositions[0]) / entryCount);
  }

  @Override
  public EntrySource createSource() {
    return new Source(
        segment.getStreamId(),
        segment.getSegmentId(),
        firstIndex,
        entryCount,
        framePositions,
        cumulativeBytes);
  }

  private record Source(
      int streamId,
      long segmentId,
      long firstIndex,
      int entryCount,
      int[] framePositions,
      int[] cumulativeBytes)
      implements EntrySource {

    @Override
    public void readEntries(FileWindow.Reader file, LogPosition start, Visitor visitor)
        throws IOException {
      boolean proceed = true;
      for (int ordinal = findOrdinal(file, start); proceed && ordinal < entryCount; ordinal++) {
        try {
          Entry entry = readEntry(file, ordinal);
          proceed = !start.isWithin(entry) || visitor.visitEntry(entry);
        } catch (MalformedDataException e) {
          proceed = visitor.visitCorruption(e);
        }
      }
    }

    /** Returns the ordinal of the first entry that {@code start} is within, or a lower one. */
    private int findOrdinal(FileWindow.Reader file, LogPosition start) throws IOException {
      if (start.index() != LogPosition.UNKNOWN_INDEX) {
        return Math.clamp(start.index() - firstIndex, 0, entryCount);
      }
      int low = 0;
      int high = entryCount;
      while (low < high) {
        int middle = (low + high) >>> 1;
        try {
          if (start.isWithin(readEntry(file, middle))) {
            high = middle;
          } else {
            low = middle + 1;
          }
        } catch (MalformedDataException e) {
          // The caller's scan reports the entry if it gets that far.
          high = middle;
        }
      }
      return low;
    }

    private Entry readEntry(FileWindow.Reader file, int ordinal) throws IOException {
      int position = framePositions[ordinal];
      int length = cumulativeBytes[ordinal + 1] - cumulativeBytes[ordinal];
      var frame =
          new WalFormat.Frame(file.read(position, WalFormat.FRAME_HEADER_BYTES + length), 0);
      if (frame.getStreamId() != streamId
          || frame.getSegmentId() != segmentId
          || frame.getEntryLength() != length
          || frame.getEntry().getIndex() != firstIndex + ordinal) {
        throw new MalformedDataException(
            "%s has no frame with index=%d at position=%d"
                .formatted(file.getPath(), firstIndex + ordinal, position));
      }
      return frame.getEntry().verify();
    }
  }
}
