package io.orderbus.rig.history;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The cells of one log, with the semantics of a {@link MappedLongArray}. Linux allows a process
 * 65,530 mappings, and a run can have 500,000 logs. So the first {@link #HEAD_LENGTH} cells are a
 * slot of an array that several logs share, and only a longer log has a file of its own.
 */
final class LogCells {
  static final int HEAD_LENGTH = 128;

  private final MappedLongArray heads;
  private final long headStartIndex;
  private final Path tailFile;
  private final long expectedLength;
  private volatile @Nullable MappedLongArray tail;

  LogCells(MappedLongArray heads, int slotIndex, Path tailFile, long expectedLength) {
    this.heads = heads;
    this.headStartIndex = (long) slotIndex * HEAD_LENGTH;
    this.tailFile = tailFile;
    this.expectedLength = expectedLength;
  }

  /** Takes the page faults of the first {@code length} cells now, and changes no value. */
  void makeResident(long length) {
    heads.makeResident(headStartIndex, headStartIndex + HEAD_LENGTH);
    if (length > HEAD_LENGTH) {
      getTail().makeResident(HEAD_LENGTH, length);
    }
  }

  long get(long index) {
    return index < HEAD_LENGTH ? heads.get(headStartIndex + index) : getTail().get(index);
  }

  void set(long index, long value) {
    if (index < HEAD_LENGTH) {
      heads.set(headStartIndex + index, value);
    } else {
      getTail().set(index, value);
    }
  }

  boolean compareAndSet(long index, long expectedValue, long value) {
    return index < HEAD_LENGTH
        ? heads.compareAndSet(headStartIndex + index, expectedValue, value)
        : getTail().compareAndSet(index, expectedValue, value);
  }

  /** Threads that race here map the same file, and so see the same cells. */
  private MappedLongArray getTail() {
    MappedLongArray current = tail;
    if (current == null) {
      current = new MappedLongArray(tailFile, expectedLength);
      tail = current;
    }
    return current;
  }
}
