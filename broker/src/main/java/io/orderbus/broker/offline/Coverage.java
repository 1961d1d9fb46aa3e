package io.orderbus.broker.offline;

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
final class Coverage {
  /** Consecutive entries from {@code start} to {@code end}, exclusive. */
  private record Span(LogPosition start, LogPosition end) {}

  /** Disjoint spans that do not adjoin, by start index. */
  private final NavigableMap<Long, Span> spans = new TreeMap<>();

  private final List<Problem> conflicts = new ArrayList<>();

  Coverage(StreamDescriptor stream) {
    for (Origin origin : stream.origins()) {
      addSpan(/* start= */ origin.end(), /* end= */ origin.getNextStart());
    }
  }

  void addObject(ObjectKey key) {
    addSpan(key.start(), key.end());
  }

  boolean contains(ObjectKey key) {
    return findEnd(key.start()).index() >= key.end().index();
  }

  /** Returns the first position from {@code start} on that has no entry. */
  LogPosition findEnd(LogPosition start) {
    Map.Entry<Long, Span> floor = spans.floorEntry(start.index());
    return floor == null ? start : getLater(start, floor.getValue().end);
  }

  /** Returns the position after the last entry, or {@code start} if that is later. */
  LogPosition findLastEnd(LogPosition start) {
    return spans.isEmpty() ? start : getLater(start, spans.lastEntry().getValue().end);
  }

  /** Returns whether a gap is so long that it is an origin which the descriptor lacks. */
  boolean hasUnknownOrigin() {
    return spans.values().stream()
        .gather(Gatherers.windowSliding(2))
        .anyMatch(
            pair ->
                pair.getLast().start.index() - pair.getFirst().end.index()
                    > Origin.SKIPPED_INDEX_COUNT / 2);
  }

  /** Returns the conflicts, and the gaps from {@code start} to {@code end}. */
  List<Problem> findProblems(LogPosition start, LogPosition end) {
    List<Problem> problems = new ArrayList<>(conflicts);
    for (LogPosition gap = findEnd(start); gap.index() < end.index(); ) {
      Map.Entry<Long, Span> next = spans.higherEntry(gap.index());
      LogPosition gapEnd =
          next == null || next.getKey() > end.index() ? end : next.getValue().start;
      problems.add(Problem.createGap(gap, gapEnd));
      gap = findEnd(gapEnd);
    }
    return problems;
  }

  static LogPosition getLater(LogPosition first, LogPosition second) {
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
      conflicts.add(
          new Problem(
              Problem.Kind.CONFLICT,
              Math.min(first.offset(), second.offset()),
              Math.max(first.offset(), second.offset()),
              null,
              "objects put entry %d at offset %d and at offset %d"
                  .formatted(first.index(), first.offset(), second.offset())));
    }
  }
}
