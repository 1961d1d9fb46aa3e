package io.orderbus.storage.index;

import io.orderbus.storage.file.FileWindow;
import java.io.IOException;

/**
 * A part of a file that the start could not read. It may hold any entry of its runs, so nothing
 * counts as absent from them, and nothing about it is stored.
 */
public interface UnindexedRange {
  DataFile getFile();

  /** Returns the last run whose entries the range may hold. */
  int getLastRunNumber();

  /** Returns whether the range may hold entries that {@code runNumber} has written. */
  boolean mayHoldRun(int runNumber);

  /** Returns whether the range may hold entries after the last known one of {@code segment}. */
  boolean mayHideTail(StoredSegment segment);

  /**
   * Reads the range, and returns the event loop's task that indexes it. Blocks.
   *
   * @throws IOException if it is still unreadable
   */
  Runnable readAgain(FileWindow window) throws IOException;
}
