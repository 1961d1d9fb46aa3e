package io.orderbus.rig.history;

import java.util.List;

/**
 * What one matcher learned about the progress of its stream's outputs. Each row says that the
 * outputs of all orders below offset {@code cursor} are committed. Thread-safe.
 */
public final class OutputLog {
  private final MappedTable rows;

  OutputLog(LogLocation location, long expectedRowCount) {
    rows = location.openTable(2, "outputs", 4, expectedRowCount);
  }

  /** Takes the page faults of recording the batches for {@code inputCount} inputs now. */
  public void makeResident(long inputCount) {
    rows.makeResident(inputCount / DeliveryLog.EXPECTED_RECORDS_PER_RUN);
  }

  /** Records an acknowledged batch, which starts with the first output of an order. */
  public synchronized void recordBatch(
      long nowNanos, long cursor, long firstOrderOffset, long firstOutputOffset) {
    rows.appendRow(nowNanos, cursor, firstOrderOffset, firstOutputOffset);
  }

  /** Records the cursor that the bus returned when the matcher opened its producer. */
  public void recordOpen(long nowNanos, long cursor) {
    recordBatch(nowNanos, cursor, DeliveryLog.NO_OFFSET, DeliveryLog.NO_OFFSET);
  }

  public long getRowCount() {
    return rows.getRowCount();
  }

  public long getTimeNanos(long row) {
    return rows.get(row, 0);
  }

  public long getCursor(long row) {
    return rows.get(row, 1);
  }

  /** Returns {@link DeliveryLog#NO_OFFSET} for a row of {@link #recordOpen}. */
  long getFirstOrderOffset(long row) {
    return rows.get(row, 2);
  }

  long getFirstOutputOffset(long row) {
    return rows.get(row, 3);
  }

  List<CellRange> getUsedCells() {
    return List.of(rows.getUsedCells());
  }
}
