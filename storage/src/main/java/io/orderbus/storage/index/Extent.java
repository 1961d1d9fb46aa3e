package io.orderbus.storage.index;

import io.orderbus.storage.file.FileAccess;

/** Consecutive synced entries of one segment in one file. */
public interface Extent {
  DataFile getFile();

  StoredSegment getSegment();

  long getFirstIndex();

  /** Returns the index of the last entry, inclusive. */
  long getLastIndex();

  /** Returns the offset after the last record. */
  long getEndOffset();

  /** Returns the size of the untrimmed entries; an estimate if the extent is in a spill file. */
  int getUntrimmedBytes();

  /** Returns an immutable description of the extent, for use on an I/O thread. */
  EntrySource createSource();

  default FileAccess getReadAccess() {
    return getFile().getReadAccess();
  }

  /** Returns whether no entry of the extent is needed any more. */
  default boolean isTrimmed() {
    return getLastIndex() < getSegment().getTrimIndex();
  }

  default long getFirstUntrimmedIndex() {
    return Math.max(getFirstIndex(), getSegment().getTrimIndex());
  }
}
