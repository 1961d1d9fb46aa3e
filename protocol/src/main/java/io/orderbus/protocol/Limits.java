package io.orderbus.protocol;

import java.time.Duration;

/** Size limits of the wire, disk and object formats, and the rules for names. */
public final class Limits {
  /** Largest record payload. */
  public static final int MAX_RECORD_BYTES = 1 << 20;

  /** Largest batch, including its header and the length prefix of each record. */
  public static final int MAX_BATCH_BYTES = 2 << 20;

  /** A producer sends no further batch while this much is unacknowledged. */
  public static final int MAX_SEND_WINDOW_BYTES = 8 << 20;

  public static final int MAX_BATCH_RECORDS = 65_535;

  /** Largest log entry, including its header. */
  public static final int MAX_ENTRY_BYTES = 4 << 20;

  /** Most bytes of all names and patterns in the stored rights, with 4 more for each. */
  public static final int MAX_GRANT_BYTES = 1 << 20;

  /** Latest time of the stored rights, so that a later change always has a later time. */
  public static final long MAX_GRANT_TIME_MILLIS = 253_402_300_799_999L;

  /** Most revoked certificates in the life of a cluster. */
  public static final int MAX_REVOCATIONS = 16_384;

  /** Largest wire frame. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  /** Most streams of a cluster. */
  public static final int MAX_STREAMS = 65_536;

  /** Most streams of a cluster at feature level 3, whose release would refuse to replay more. */
  public static final int MAX_STREAMS_AT_LEVEL_3 = 4096;

  /** Most rows of a stream's producer table. Their checkpoint fits in one entry. */
  public static final int MAX_PRODUCERS_PER_STREAM = 10_000;

  /** A full producer table may evict an open epoch after this time without a batch or heartbeat. */
  public static final Duration PRODUCER_IDLE_TIMEOUT = Duration.ofSeconds(60);

  /** Most producer sessions on one connection. */
  public static final int MAX_PRODUCER_SESSIONS = 16_384;

  /** Most subscriptions on one connection. */
  public static final int MAX_SUBSCRIPTIONS = 4096;

  /** Most tags in one reader's filter. */
  public static final int MAX_FILTER_TAGS = 1024;

  /** Shortest session timeout of a producer. It outlasts a client's move to another broker. */
  public static final int MIN_SESSION_TIMEOUT_MILLIS = 1000;

  /** Longest session timeout of a producer: one day. */
  public static final int MAX_SESSION_TIMEOUT_MILLIS = 86_400_000;

  /** Longest retention other than forever: 36,500 days. */
  public static final long MAX_RETENTION_MILLIS = 36_500 * 86_400_000L;

  public static final long MAX_SNAPSHOT_BYTES = 16L << 30;

  /** Most producer names of a stream that have a snapshot or an upload. It bounds the metadata. */
  public static final int MAX_SNAPSHOTS_PER_STREAM = 4;

  public static final int MAX_NAMED_READERS_PER_STREAM = 1000;

  /** Most client names that have, or have had, a quota. It bounds the metadata. */
  public static final int MAX_QUOTA_NAMES = 16_384;

  public static final long MIN_QUOTA_BYTES_PER_SECOND = 1000;
  public static final long MAX_QUOTA_BYTES_PER_SECOND = 1_000_000_000_000L;

  public static final int MAX_NAME_LENGTH = 128;

  private Limits() {}

  /**
   * Returns {@code name} if it is valid for a stream, producer, node, zone or cluster.
   *
   * @param description what the name identifies, for the error message
   * @throws IllegalArgumentException if it is not
   */
  public static String checkName(String description, String name) {
    if (!isName(name)) {
      throw new IllegalArgumentException(
          ("%s must be 1 to %d characters from A-Z, a-z, 0-9, '.', '_' and '-', and start with a"
                  + " letter or digit: \"%s\"")
              .formatted(description, MAX_NAME_LENGTH, toPrintable(name)));
    }
    return name;
  }

  /** A regular expression would stall a broker's loop on the names of a large rights table. */
  private static boolean isName(String text) {
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      boolean isAlphanumeric = next < 128 && Character.isLetterOrDigit(next);
      if (!isAlphanumeric && (index == 0 || (next != '.' && next != '_' && next != '-'))) {
        return false;
      }
    }
    return !text.isEmpty() && text.length() <= MAX_NAME_LENGTH;
  }

  /** Throws {@link IllegalArgumentException} if {@code offset} is negative. */
  public static void checkOffset(long offset) {
    if (offset < 0) {
      throw new IllegalArgumentException("offset=%d is negative".formatted(offset));
    }
  }

  /** Throws {@link IllegalArgumentException} unless the quota is 0, for none, or within range. */
  public static void checkQuota(long bytesPerSecond) {
    if (bytesPerSecond != 0
        && (bytesPerSecond < MIN_QUOTA_BYTES_PER_SECOND
            || bytesPerSecond > MAX_QUOTA_BYTES_PER_SECOND)) {
      throw new IllegalArgumentException(
          "a quota must be from 1 kB to 1 TB per second, not %d bytes".formatted(bytesPerSecond));
    }
  }

  private static String toPrintable(String name) {
    return name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH + 1))
        .replaceAll("\\p{Cntrl}", "?");
  }
}
