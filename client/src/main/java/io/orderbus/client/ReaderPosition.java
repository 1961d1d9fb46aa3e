package io.orderbus.client;

import io.orderbus.protocol.metadata.Incarnation;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An offset, and the history to which it belongs. Save this instead of the offset: after a restore,
 * an accepted loss or the stream's deletion, other records reuse the offsets, and {@link
 * ReaderOptions#fromPosition} then fails instead of skipping them.
 *
 * <p>{@link #toString} returns a stable text form of ASCII characters, which {@link #parse} reads.
 *
 * @param incarnation identifies the history of a cluster and its standby. A restore and a promotion
 *     start a new one.
 * @param streamId distinguishes the streams that have had one name
 * @param generation the number of restores and accepted losses of the stream
 * @param offset of the next record to read
 * @param startMicros of a reader {@linkplain ReaderOptions#fromTime from a time} that has not
 *     passed its first record: that time, for which a resumed reader waits too. Otherwise 0.
 */
public record ReaderPosition(
    long incarnation, int streamId, int generation, long offset, long startMicros) {
  /** The offset is not last, so that a truncated text is not a valid position of a lower offset. */
  private static final Pattern TEXT_FORM =
      Pattern.compile(
          "([0-9]{1,19})(?:@([0-9]{1,19}))?:([0-9]{1,10}):([0-9]{1,10}):([0-9a-f]{16})");

  public ReaderPosition {
    if (streamId < 1 || generation < 0 || offset < 0 || startMicros < 0) {
      throw new IllegalArgumentException(
          "streamId=%d must be positive, and generation=%d, offset=%d and startMicros=%d must not be negative"
              .formatted(streamId, generation, offset, startMicros));
    }
  }

  /** Creates a position without a start time. */
  public ReaderPosition(long incarnation, int streamId, int generation, long offset) {
    this(incarnation, streamId, generation, offset, /* startMicros= */ 0);
  }

  /**
   * Reads the result of {@link #toString}, with any surrounding white space.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static ReaderPosition parse(String text) {
    Matcher fields = TEXT_FORM.matcher(text.strip());
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "a position must be OFFSET:STREAM_ID:GENERATION:INCARNATION, such as"
              + " 1500:7:0:1f3a9c0e5b7d2468");
    }
    return new ReaderPosition(
        Long.parseUnsignedLong(fields.group(5), 16),
        Integer.parseInt(fields.group(3)),
        Integer.parseInt(fields.group(4)),
        Long.parseLong(fields.group(1)),
        fields.group(2) == null ? 0 : Long.parseLong(fields.group(2)));
  }

  /** Returns the position of {@code newOffset} in the same history, without a start time. */
  public ReaderPosition withOffset(long newOffset) {
    return new ReaderPosition(incarnation, streamId, generation, newOffset);
  }

  @Override
  public String toString() {
    return offset
        + (startMicros == 0 ? "" : "@" + startMicros)
        + ":"
        + streamId
        + ":"
        + generation
        + ":"
        + Incarnation.format(incarnation);
  }
}
