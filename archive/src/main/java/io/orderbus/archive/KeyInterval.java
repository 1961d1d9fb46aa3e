package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Summary;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The keys after {@code startAfter}, up to and including {@code lastKey}. */
public record KeyInterval(String startAfter, String lastKey) {
  public KeyInterval merge(@Nullable KeyInterval other) {
    return other == null
        ? this
        : new KeyInterval(
            startAfter.compareTo(other.startAfter) <= 0 ? startAfter : other.startAfter,
            lastKey.compareTo(other.lastKey) >= 0 ? lastKey : other.lastKey);
  }

  /**
   * Returns the subintervals in which a listing lacks keys. The entries of an origin and the parts
   * of a snapshot are contiguous, so this needs no proof of the listing's server.
   *
   * @param objects the listing of {@code prefix} from {@code startAfter} on
   */
  public List<KeyInterval> listGaps(String prefix, List<Summary> objects) {
    List<KeyInterval> gaps = new ArrayList<>();
    String covered = formatEnd(prefix, startAfter);
    for (Summary object : objects) {
      String start = formatStart(prefix, object.key());
      String end = formatEnd(prefix, object.key());
      if (covered.compareTo(start) < 0 && covered.compareTo(lastKey) < 0) {
        gaps.add(new KeyInterval(covered, start.compareTo(lastKey) < 0 ? start : lastKey));
      }
      covered = covered.compareTo(end) < 0 ? end : covered;
    }
    if (covered.compareTo(lastKey) < 0) {
      gaps.add(new KeyInterval(covered, lastKey));
    }
    return gaps;
  }

  /** Returns the result of {@link #formatEnd} for the object that directly precedes {@code key}. */
  private static String formatStart(String prefix, String key) {
    return ObjectKey.parse(key)
        .map(entries -> ObjectKey.formatStartAfter(prefix, entries.start()))
        .or(
            () ->
                SnapshotObjects.parsePart(key)
                    .filter(part -> part.partIndex() > 0)
                    .map(part -> SnapshotObjects.formatPartKey(prefix, part.partIndex() - 1)))
        .orElse(prefix);
  }

  private static String formatEnd(String prefix, String key) {
    return ObjectKey.parse(key)
        .map(entries -> ObjectKey.formatStartAfter(prefix, entries.end()))
        .orElse(key);
  }
}
