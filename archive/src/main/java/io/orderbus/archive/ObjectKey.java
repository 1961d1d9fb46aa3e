package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import java.util.Locale;
import java.util.Optional;

/**
 * Identifies the object that holds a stream's entries from {@code start} to {@code end}, exclusive.
 * Its text is {@code CLUSTER/STREAM/ENDOFFSET-ENDINDEX-STARTOFFSET-STARTINDEX}. The numbers are
 * zero-padded, so a listing returns a stream's objects in the order of their ends.
 */
public record ObjectKey(String clusterId, int streamId, LogPosition start, LogPosition end) {
  private static final int NUMBER_DIGITS = 19;
  private static final int STREAM_ID_DIGITS = 10;
  private static final int NUMBER_COUNT = 4;

  public ObjectKey {
    if (start.index() < 0
        || start.offset() < 0
        || end.index() <= start.index()
        || end.offset() < start.offset()) {
      throw new IllegalArgumentException(
          "object range is invalid: streamId=%d, start=%s, end=%s".formatted(streamId, start, end));
    }
  }

  /**
   * Returns empty if {@code text} is not a key of this layout. An event loop calls this for each
   * key of a listing, for which a regular expression would take milliseconds.
   */
  public static Optional<ObjectKey> parse(String text) {
    int clusterIdLength = text.indexOf('/');
    int index = clusterIdLength + 1 + STREAM_ID_DIGITS;
    if (clusterIdLength < 1 || text.length() != index + NUMBER_COUNT * (1 + NUMBER_DIGITS)) {
      return Optional.empty();
    }
    try {
      int streamId = Math.toIntExact(parseField(text, clusterIdLength, '/', STREAM_ID_DIGITS));
      long[] numbers = new long[NUMBER_COUNT];
      for (int field = 0; field < NUMBER_COUNT; field++, index += 1 + NUMBER_DIGITS) {
        numbers[field] = parseField(text, index, field == 0 ? '/' : '-', NUMBER_DIGITS);
      }
      return Optional.of(
          new ObjectKey(
              text.substring(0, clusterIdLength),
              streamId,
              new LogPosition(numbers[3], numbers[2]),
              new LogPosition(numbers[1], numbers[0])));
    } catch (IllegalArgumentException | ArithmeticException _) {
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

  /** Parses the {@code separator} at {@code index} and the following decimal digits, or throws. */
  private static long parseField(String text, int index, char separator, int digitCount) {
    boolean isValid = text.charAt(index) == separator;
    long value = 0;
    for (int position = index + 1; position <= index + digitCount; position++) {
      int digit = text.charAt(position) - '0';
      isValid &= digit >= 0 && digit <= 9;
      value = 10 * value + digit;
    }
    // 19 digits fit in an unsigned long, so an overflow gives a negative value.
    if (!isValid || value < 0) {
      throw new NumberFormatException("key=%s has no number at index=%d".formatted(text, index));
    }
    return value;
  }

  private static String formatPosition(LogPosition position) {
    return formatNumber(position.offset()) + "-" + formatNumber(position.index());
  }

  private static String formatNumber(long value) {
    String digits = Long.toString(value);
    return "0".repeat(NUMBER_DIGITS - digits.length()) + digits;
  }
}
