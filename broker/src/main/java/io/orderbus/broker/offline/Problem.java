package io.orderbus.broker.offline;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.ArchiveTierException;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.protocol.log.LogPosition;
import java.util.List;
import java.util.stream.Stream;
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
    /** No intact object has these entries, although they or later ones were stored. */
    GAP,
    /** An object is in an archive tier, so its content is unchecked. */
    ARCHIVED
  }

  /** Returns the kind of an object whose read has thrown {@code cause}. */
  static Kind getKind(RuntimeException cause) {
    return cause instanceof ArchiveTierException ? Kind.ARCHIVED : Kind.CORRUPT;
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

  /** Returns the conflicts of {@code coverage}, and its gaps from {@code start} to {@code end}. */
  static List<Problem> listDefects(Coverage coverage, LogPosition start, LogPosition end) {
    return Stream.concat(
            coverage.getConflicts().stream().map(Problem::createConflict),
            coverage.findGaps(start, end).stream()
                .map(gap -> createGap(gap, "no intact object has")))
        .toList();
  }

  static Problem createUnfinishedUpload(Coverage.Span gap) {
    return createGap(gap, "an unfinished upload has");
  }

  private static Problem createGap(Coverage.Span gap, String cause) {
    LogPosition start = gap.start();
    LogPosition end = gap.end();
    return new Problem(
        Kind.GAP,
        start.offset(),
        end.offset(),
        null,
        "%s the %d records from offset %d (entries %d to %d)"
            .formatted(
                cause,
                end.offset() - start.offset(),
                start.offset(),
                start.index(),
                end.index() - 1));
  }

  private static Problem createConflict(Coverage.Conflict conflict) {
    return new Problem(
        Kind.CONFLICT,
        Math.min(conflict.firstOffset(), conflict.secondOffset()),
        Math.max(conflict.firstOffset(), conflict.secondOffset()),
        null,
        "objects put entry %d at offset %d and at offset %d"
            .formatted(conflict.index(), conflict.firstOffset(), conflict.secondOffset()));
  }
}
