package io.orderbus.rig.history;

import java.nio.file.Path;

/** Where the {@link LogCells} of one client are: its slots in {@code heads}, and its files. */
record LogLocation(MappedLongArray heads, int firstSlotIndex, Path directory, String name) {
  /** {@code slotOffset} and {@code extension} distinguish the logs of the client. */
  LogCells openCells(int slotOffset, String extension, long expectedLength) {
    return new LogCells(
        heads,
        firstSlotIndex + slotOffset,
        directory.resolve(name + "." + extension),
        expectedLength);
  }

  MappedTable openTable(int slotOffset, String extension, int columnCount, long expectedRowCount) {
    return new MappedTable(
        openCells(slotOffset, extension, 1 + expectedRowCount * columnCount), columnCount);
  }
}
