package io.orderbus.broker.offline;

import io.orderbus.archive.ObjectKey;
import io.orderbus.protocol.log.LogPosition;
import org.jspecify.annotations.Nullable;

/**
 * A defect of one stream in the bucket, which affects the records from {@code startOffset} to
 * {@code endOffset}, exclusive.
 *
 * @param key the corrupt or archived object, or a snapshot's missing part; otherwise null
 */
public record Problem(
    Kind kind, long startOffset, long endOffset, @Nullable String key, String message) {
  /** What is wrong. */
  public enum Kind {
    /** An object fails a checksum, or is not what its key says. */
    CORRUPT,
    /** Two intact objects give one entry different offsets. */
    CONFLICT,
    /** No intact object has these entries, although one was stored after them. */
    GAP,
    /** An object is in an archive tier, so its content is unchecked. */
    ARCHIVED
  }

  static Problem createCorruption(ObjectKey key, RuntimeException cause) {
    return new Problem(
        Kind.CORRUPT,
        key.start().offset(),
        key.end().offset(),
        key.toString(),
        String.valueOf(cause.getMessage()));
  }

  static Problem createArchived(ObjectKey key) {
    return new Problem(
        Kind.ARCHIVED,
        key.start().offset(),
        key.end().offset(),
        key.toString(),
        "the object is in an archive tier, and must be restored to be checked");
  }

  static Problem createGap(LogPosition start, LogPosition end) {
    return new Problem(
        Kind.GAP,
        start.offset(),
        end.offset(),
        null,
        "no intact object has the %d records from offset %d (entries %d to %d)"
            .formatted(
                end.offset() - start.offset(), start.offset(), start.index(), end.index() - 1));
  }
}
