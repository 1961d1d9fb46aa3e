package io.orderbus.storage.wal;

import io.orderbus.storage.file.Manifest.WalRecord;
import io.orderbus.storage.index.StoredSegment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a start has found invalid groups, relative to each segment's last frame. A segment's frames
 * are in log order, so a hole before the last one shows as a gap in its indexes if it had any.
 */
public final class WalHoles {
  private record Location(WalRecord file, int position) {}

  private static final Comparator<Location> WRITE_ORDER =
      Comparator.comparingLong((Location location) -> location.file().generation())
          .thenComparingInt(Location::position);

  private final Map<Integer, Location> lastHolesByRun = new HashMap<>();
  private final Map<StoredSegment, Location> lastFrames = new HashMap<>();
  private final Map<StoredSegment, Location> lastLostFrames = new HashMap<>();

  /** Returns whether a hole may have had entries after the last known one of {@code segment}. */
  public boolean mayHideTail(StoredSegment segment) {
    Location frame = lastFrames.get(segment);
    return Stream.of(lastHolesByRun.get(segment.getRunNumber()), lastLostFrames.get(segment))
        .anyMatch(hole -> hole != null && (frame == null || WRITE_ORDER.compare(frame, hole) < 0));
  }

  /**
   * Returns the segments of {@code previousRun} with a frame in a file that the manifest did not
   * show as sealed.
   */
  public Set<StoredSegment> getRecentSegments(int previousRun) {
    return lastFrames.entrySet().stream()
        .filter(frame -> frame.getValue().file().runNumber() == previousRun)
        .filter(frame -> !frame.getValue().file().isSealed())
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  void addFrame(StoredSegment segment, WalRecord file, int position) {
    lastFrames.merge(segment, new Location(file, position), BinaryOperator.maxBy(WRITE_ORDER));
  }

  /** Returns whether no known frame of {@code segment} follows {@code position} of {@code file}. */
  boolean endsBefore(StoredSegment segment, WalRecord file, int position) {
    Location frame = lastFrames.get(segment);
    return frame == null || WRITE_ORDER.compare(frame, new Location(file, position)) < 0;
  }

  /** Adds a frame of a hole whose contents are known. */
  void addLostFrame(StoredSegment segment, WalRecord file, int position) {
    lastLostFrames.merge(segment, new Location(file, position), BinaryOperator.maxBy(WRITE_ORDER));
  }

  /** Adds a hole that may have had frames of any segment of its run. */
  void addHole(WalRecord file, int position) {
    lastHolesByRun.merge(
        file.runNumber(), new Location(file, position), BinaryOperator.maxBy(WRITE_ORDER));
  }
}
