package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies the object that holds a stream's entries from {@code start} to {@code end}, exclusive.
 * Its text is {@code CLUSTER/STREAM/ENDOFFSET-ENDINDEX-STARTOFFSET-STARTINDEX}. The numbers are
 * zero-padded, so a listing returns a stream's objects in the order of their ends.
 */
public record ObjectKey(String clusterId, int streamId, LogPosition start, LogPosition end) {
  private static final int NUMBER_DIGITS = 19;
  private static final Pattern SYNTAX =
      Pattern.compile("([^/]+)/([0-9]{10})/([0-9]{19})-([0-9]{19})-([0-9]{19})-([0-9]{19})");

  public ObjectKey {
    if (start.index() < 0
        || start.offset() < 0
        || end.index() <= start.index()
        || end.offset() < start.offset()) {
      throw new IllegalArgumentException(
          "object range is invalid: streamId=%d, start=%s, end=%s".formatted(streamId, start, end));
    }
  }

  /** Returns empty if {@code text} is not a key of this layout. */
  public static Optional<ObjectKey> parse(String text) {
    Matcher fields = SYNTAX.matcher(text);
    if (!fields.matches()) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new ObjectKey(
              fields.group(1),
              Integer.parseInt(fields.group(2)),
              new LogPosition(Long.parseLong(fields.group(6)), Long.parseLong(fields.group(5))),
              new LogPosition(Long.parseLong(fields.group(4)), Long.parseLong(fields.group(3)))));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  /** Returns the prefix of all keys of a stream. */
  public static String formatPrefix(String clusterId, int streamId) {
    return String.format(Locale.ROOT, "%s/%010d/", clusterId, streamId);
  }

  /** Returns the prefix of the keys of a stream's objects that end at {@code end}. */
  static String formatEndPrefix(String clusterId, int streamId, LogPosition end) {
    return formatPrefix(clusterId, streamId) + formatPosition(end) + "-";
  }

  /** Returns the text after which the keys of all objects that end after {@code position} sort. */
  public static String formatStartAfter(String prefix, LogPosition position) {
    long index = position.index() == LogPosition.UNKNOWN_INDEX ? Long.MAX_VALUE : position.index();
    // 'z' sorts after the '-' that follows the end index in a key.
    return prefix + formatPosition(new LogPosition(index, position.offset())) + "z";
  }

  /** Returns whether the object holds the first entry that {@code position} is within. */
  public boolean covers(LogPosition position) {
    return !position.isWithin(start.index() - 1, start.offset())
        && position.isWithin(end.index() - 1, end.offset());
  }

  @Override
  public String toString() {
    return formatPrefix(clusterId, streamId) + formatPosition(end) + "-" + formatPosition(start);
  }

  private static String formatPosition(LogPosition position) {
    return formatNumber(position.offset()) + "-" + formatNumber(position.index());
  }

  private static String formatNumber(long value) {
    String digits = Long.toString(value);
    return "0".repeat(NUMBER_DIGITS - digits.length()) + digits;
  }
}
