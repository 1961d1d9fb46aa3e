package io.orderbus.rig.history;

/**
 * An append-only table of longs in a memory-mapped file. A row becomes visible as a whole, also if
 * its writer is killed. One thread at a time appends; any thread or process reads.
 */
final class MappedTable {
  private final LogCells cells;
  private final int columnCount;

  MappedTable(LogCells cells, int columnCount) {
    this.cells = cells;
    this.columnCount = columnCount;
  }

  void makeResident(long rowCount) {
    cells.makeResident(getCellIndex(rowCount, 0));
  }

  long getRowCount() {
    return cells.get(0);
  }

  long get(long row, int column) {
    return cells.get(getCellIndex(row, column));
  }

  /** Sets a cell of an existing row, or of the next row before {@link #commitRow}. */
  void set(long row, int column, long value) {
    cells.set(getCellIndex(row, column), value);
  }

  boolean compareAndSet(long row, int column, long expectedValue, long value) {
    return cells.compareAndSet(getCellIndex(row, column), expectedValue, value);
  }

  /** Makes {@code row}, which must equal the row count, visible. */
  void commitRow(long row) {
    cells.set(0, row + 1);
  }

  void appendRow(long... values) {
    long row = getRowCount();
    for (int column = 0; column < columnCount; column++) {
      set(row, column, values[column]);
    }
    commitRow(row);
  }

  CellRange getUsedCells() {
    return new CellRange(cells, getCellIndex(getRowCount(), 0), columnCount);
  }

  private long getCellIndex(long row, int column) {
    return 1 + row * columnCount + column;
  }
}
