package io.orderbus.protocol.log;

/**
 * Committed entries that have not expired, and that no broker can fetch until an operator acts.
 *
 * @param start may have an unknown index. Earlier entries can be unreadable too.
 * @param end exclusive
 * @param cause a clause for a user, such as "their objects are missing"
 */
public record UnreadableRange(LogPosition start, LogPosition end, String cause) {
  /**
   * Returns whether {@code end} does not follow {@code start}. Then the index and offset of {@code
   * start} belong to different entries, and no entry is known to be unreadable.
   */
  public boolean isInverted() {
    return end.offset() < start.offset() || end.index() <= start.index();
  }

  /** Returns a clause that names the offsets and the cause. */
  public String describe() {
    String entries =
        start.offset() == end.offset()
            ? "the control entries before offset " + end.offset()
            : "offsets %d to %d".formatted(start.offset(), end.offset() - 1);
    return "%s cannot be read: %s".formatted(entries, cause);
  }

  /** The same, with the name of the stream. */
  public String describe(String streamName) {
    return "in stream \"%s\", %s".formatted(streamName, describe());
  }
}
