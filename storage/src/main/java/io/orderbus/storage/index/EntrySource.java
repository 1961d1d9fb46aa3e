package io.orderbus.storage.index;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.storage.file.FileWindow;
import java.io.IOException;

/** Reads the entries of one {@link Extent}. Immutable and blocking. */
public interface EntrySource {
  /** Receives entries in order. Each method returns whether to continue. */
  interface Visitor {
    /** {@code entry} is verified, and valid only during the call. */
    boolean visitEntry(Entry entry) throws IOException;

    /** One or more entries are skipped because they are corrupt. */
    boolean visitCorruption(MalformedDataException cause);
  }

  /** Visits the entries from the first one that {@code start} is within. */
  void readEntries(FileWindow.Reader file, LogPosition start, Visitor visitor) throws IOException;
}
