package io.orderbus.rig.history;

/** The cells of a log that are in use: the first {@code length}, in rows of {@code columnCount}. */
record CellRange(LogCells cells, long length, int columnCount) {}
