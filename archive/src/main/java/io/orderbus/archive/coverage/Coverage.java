package io.orderbus.archive.coverage;

import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * The entries of one stream that a set of objects holds. Objects may overlap and come in any order.
 * It uses memory for each gap, and none for an object.
 */
public final class Coverage {
  /** Consecutive entries from {@code start} to {@code end}, exclusive. */
  public record Span(LogPosition start, LogPosition end) {}

  /** Two objects give the entry at {@code index} different base offsets. */
  public record Conflict(long index, long firstOffset, long secondOffset) {}

  private final StreamDescriptor descriptor;

  /**
   * Disjoint spans that do not adjoin, by start index. They include each origin's skipped range.
   */
  private final NavigableMap<Long, Span> spans = new TreeMap<>();

  private final List<Conflict> conflicts = new ArrayList<>();
  private LogPosition listedEnd;
  private LogPosition intactEnd;

  public Coverage(StreamDescriptor descriptor) {
    this.descriptor = descriptor;
    this.listedEnd = descriptor.start();
    this.intactEnd = descriptor.start();
    for (Origin origin : descriptor.origins()) {
      addSpan(/* start= */ origin.end(), /* end= */ origin.getNextStart());
    }
  }

  /** Records that a listing has shown {@code key}. Its entries count only once they are added. */
  public void recordListedObject(ObjectKey key) {
    listedEnd = getLater(listedEnd, key.end());
  }

  public void addIntactObject(ObjectKey key) {
    addEntries(key.start(), key.end());
  }

  public void addEntries(LogPosition start, LogPosition end) {
    listedEnd = getLater(listedEnd, end);
    intactEnd = getLater(intactEnd, end);
    addSpan(start, end);
  }

  public StreamDescriptor getDescriptor() {
    return descriptor;
  }

  /** Returns the end of the last listed object, or the retained start if none is later. */
  public LogPosition getListedEnd() {
    return listedEnd;
  }

  /** Returns the end of the last intact object, or the retained start if none is later. */
  public LogPosition getIntactEnd() {
    return intactEnd;
  }

  public List<Conflict> getConflicts() {
    return List.copyOf(conflicts);
  }

  public boolean contains(ObjectKey key) {
    return findFirstMissing(key.start()).index() >= key.end().index();
  }

  /** Returns the first position from {@code start} on that has no entry. */
  public LogPosition findFirstMissing(LogPosition start) {
    Map.Entry<Long, Span> floor = spans.floorEntry(start.index());
    return floor == null ? start : getLater(start, floor.getValue().end);
  }

  /** Returns the missing entries from {@code start} to {@code end}, exclusive. */
  public List<Span> findGaps(LogPosition start, LogPosition end) {
    List<Span> gaps = new ArrayList<>();
    for (LogPosition gapStart = findFirstMissing(start); gapStart.index() < end.index(); ) {
      Map.Entry<Long, Span> next = spans.higherEntry(gapStart.index());
      LogPosition gapEnd =
          next == null || next.getKey() > end.index() ? end : next.getValue().start;
      gaps.add(new Span(gapStart, gapEnd));
      gapStart = findFirstMissing(gapEnd);
    }
    return gaps;
  }

  /** Returns whether a gap is so long that it is an origin which the descriptor lacks. */
  public boolean hasUnknownOrigin() {
    return spans.values().stream()
        .gather(Gatherers.windowSliding(2))
        .anyMatch(
            pair ->
                pair.getLast().start.index() - pair.getFirst().end.index()
                    > Origin.SKIPPED_INDEX_COUNT / 2);
  }

  /** Returns the position with the higher index, or {@code first} if the indexes are equal. */
  public static LogPosition getLater(LogPosition first, LogPosition second) {
    return second.index() > first.index() ? second : first;
  }

  private void addSpan(LogPosition start, LogPosition end) {
    Span merged = new Span(start, end);
    Map.Entry<Long, Span> floor = spans.floorEntry(end.index());
    while (floor != null && floor.getValue().end.index() >= start.index()) {
      Span other = floor.getValue();
      spans.remove(floor.getKey());
      checkAgreement(start, other.end);
      checkAgreement(end, other.start);
      checkAgreement(end, other.end);
      merged =
          new Span(
              other.start.index() < merged.start.index() ? other.start : merged.start,
              getLater(merged.end, other.end));
      floor = spans.floorEntry(end.index());
    }
    spans.put(merged.start.index(), merged);
  }

  private void checkAgreement(LogPosition first, LogPosition second) {
    if (first.index() == second.index() && first.offset() != second.offset()) {
      conflicts.add(new Conflict(first.index(), first.offset(), second.offset()));
    }
  }
}
