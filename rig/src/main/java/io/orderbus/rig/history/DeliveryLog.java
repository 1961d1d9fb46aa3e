package io.orderbus.rig.history;

import java.util.List;

/**
 * The records delivered to one reader: the identity of each, grouped into runs of consecutive
 * offsets that share a delivery time. Records become visible with their run, so a restarted reader
 * continues after its last complete run. One thread writes; any process reads.
 */
public final class DeliveryLog {
  /** The value of an offset that was never recorded. */
  public static final long NO_OFFSET = -1;

  /** A low estimate for a busy stream. A slow stream has shorter runs, but few page faults. */
  static final int EXPECTED_RECORDS_PER_RUN = 8;

  private static final int RUN_NANOS = 0;
  private static final int RUN_FIRST_OFFSET = 1;
  private static final int RUN_END_INDEX = 2;

  // These cells hold an offset plus 1, and precede the record identities.
  private static final int START_OFFSET = 0;
  private static final int END_OFFSET = 1;
  private static final int HEADER_CELLS = 2;

  private final LogCells records;
  private final MappedTable runs;
  private long openRunFirstOffset;
  private long openRunStartIndex;
  private long openRunRecordCount;

  DeliveryLog(LogLocation location, long expectedRecordCount) {
    records = location.openCells(0, "records", expectedRecordCount);
    runs = location.openTable(1, "runs", 3, expectedRecordCount);
    openRunStartIndex = getRecordCount();
  }

  /** Takes the page faults of writing {@code recordCount} records now. */
  public void makeResident(long recordCount) {
    records.makeResident(recordCount);
    runs.makeResident(recordCount / EXPECTED_RECORDS_PER_RUN);
  }

  /** Records the offset from which the reader asked to read. */
  public void recordStartOffset(long offset) {
    records.set(START_OFFSET, offset + 1);
  }

  /** Records the stream's end offset, as the bus stated it after the run. */
  public void recordEndOffset(long offset) {
    records.set(END_OFFSET, offset + 1);
  }

  /** Returns whether a record at {@code offset} may be added without completing the open run. */
  public boolean continuesRun(long offset) {
    return openRunRecordCount == 0 || offset == openRunFirstOffset + openRunRecordCount;
  }

  /** Adds a record for which {@link #continuesRun} holds. */
  public void addRecord(long offset, long recordId) {
    if (openRunRecordCount == 0) {
      openRunFirstOffset = offset;
    }
    records.set(HEADER_CELLS + openRunStartIndex + openRunRecordCount++, recordId);
  }

  /** Makes the records added since the last call visible, as delivered at {@code nowNanos}. */
  public void completeRun(long nowNanos) {
    if (openRunRecordCount > 0) {
      openRunStartIndex += openRunRecordCount;
      openRunRecordCount = 0;
      runs.appendRow(nowNanos, openRunFirstOffset, openRunStartIndex);
    }
  }

  public long getStartOffset() {
    return records.get(START_OFFSET) - 1;
  }

  public long getEndOffset() {
    return records.get(END_OFFSET) - 1;
  }

  /** Returns the offset after the last delivered record, or the start offset if there is none. */
  public long getNextOffset() {
    long lastRun = getRunCount() - 1;
    return lastRun < 0 ? getStartOffset() : getRunEndOffset(lastRun);
  }

  public long getRecordCount() {
    return getRunStartIndex(getRunCount());
  }

  /** Returns the identity of the {@code index}-th delivered record. */
  public long getRecordId(long index) {
    return records.get(HEADER_CELLS + index);
  }

  public long getRunCount() {
    return runs.getRowCount();
  }

  public long getRunNanos(long run) {
    return runs.get(run, RUN_NANOS);
  }

  public long getRunFirstOffset(long run) {
    return runs.get(run, RUN_FIRST_OFFSET);
  }

  /** Returns the offset after the last record of {@code run}. */
  public long getRunEndOffset(long run) {
    return getRunFirstOffset(run) + getRunStartIndex(run + 1) - getRunStartIndex(run);
  }

  /** Returns the index of the first record of {@code run}, which may equal the run count. */
  public long getRunStartIndex(long run) {
    return run == 0 ? 0 : runs.get(run - 1, RUN_END_INDEX);
  }

  List<CellRange> getUsedCells() {
    return List.of(new CellRange(records, HEADER_CELLS + getRecordCount(), 1), runs.getUsedCells());
  }
}
