package io.orderbus.protocol.log;

/**
 * Locates rows that were evicted from a producer table. A row in the table, or in a newer page,
 * supersedes a row of the same name.
 *
 * @param pageId the index of the entry that evicted the rows
 * @param position of the newest entry that holds the rows
 * @param liveRowCount how many of the rows have not returned to the table
 */
public record ProducerPage(long pageId, LogPosition position, int liveRowCount, NameFilter names) {
  private static final int FIXED_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES;

  /** Returns the size of this record in a checkpoint. */
  public int getByteCount() {
    return FIXED_BYTES + names.getByteCount();
  }
}
