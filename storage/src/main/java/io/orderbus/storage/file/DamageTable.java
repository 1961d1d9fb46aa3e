package io.orderbus.storage.file;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/** The current {@link Damage}. */
public final class DamageTable {
  private static final int MAX_BOOT_ID_COUNT = 16;

  private final Runnable onChange;
  private final Map<Integer, Set<Long>> segmentIdsByStreamId = new TreeMap<>();
  private final Deque<Long> laterBootIds;
  private int lastIncompleteRun;
  private int lastUnreadableRun;
  private OptionalLong currentBootId = OptionalLong.empty();

  DamageTable(Damage recorded, int lastDamagedRun, Runnable onChange) {
    this.onChange = onChange;
    lastIncompleteRun = Math.max(lastDamagedRun, recorded.lastIncompleteRun());
    lastUnreadableRun = recorded.lastUnreadableRun();
    laterBootIds = new ArrayDeque<>(recorded.laterBootIds());
    recorded.segments().forEach(key -> addSegment(key.streamId(), key.segmentId()));
  }

  /** Returns whether no corruption is recorded. */
  public boolean isEmpty() {
    return lastIncompleteRun == 0 && segmentIdsByStreamId.isEmpty();
  }

  /** See {@link Damage#lastIncompleteRun}. */
  public int getLastIncompleteRun() {
    return lastIncompleteRun;
  }

  /** Records that entries of {@code runNumber} may be lost. */
  public void recordIncompleteRun(int runNumber) {
    if (runNumber > lastIncompleteRun) {
      resetLaterBootIds(runNumber);
      lastIncompleteRun = runNumber;
      onChange.run();
    }
  }

  /** Returns whether an unreadable range was ever discarded. */
  public boolean hasUnreadableRun() {
    return lastUnreadableRun > 0;
  }

  /** Records that an unreadable range of {@code runNumber} or an earlier run is discarded. */
  public void recordUnreadableRun(int runNumber) {
    if (runNumber > lastUnreadableRun) {
      resetLaterBootIds(runNumber);
      lastUnreadableRun = runNumber;
      onChange.run();
    }
  }

  public boolean isCurrentRun(long bootId) {
    return currentBootId.equals(OptionalLong.of(bootId));
  }

  /** Records the boot id of this run. */
  public void recordBootId(long bootId) {
    currentBootId = OptionalLong.of(bootId);
    if (lastIncompleteRun > 0 || hasUnreadableRun()) {
      laterBootIds.add(bootId);
      if (laterBootIds.size() > MAX_BOOT_ID_COUNT) {
        laterBootIds.remove();
      }
      onChange.run();
    }
  }

  /**
   * Returns whether {@code bootId} is known to be that of a run after all incomplete and unreadable
   * ones.
   */
  public boolean isLaterRun(long bootId) {
    return laterBootIds.contains(bootId);
  }

  public void recordSegment(int streamId, long segmentId) {
    addSegment(streamId, segmentId);
    onChange.run();
  }

  public boolean containsSegment(int streamId, long segmentId) {
    return segmentIdsByStreamId.getOrDefault(streamId, Set.of()).contains(segmentId);
  }

  /** Does not run {@code onChange}, since the record of an obsolete segment has no effect. */
  public void removeSegments(int streamId, Predicate<Long> isObsolete) {
    segmentIdsByStreamId.computeIfPresent(
        streamId,
        (_, segmentIds) -> {
          segmentIds.removeIf(isObsolete);
          return segmentIds.isEmpty() ? null : segmentIds;
        });
  }

  /** Starts no write of the manifest. */
  public void removeStreams(Predicate<Integer> isDeleted) {
    segmentIdsByStreamId.keySet().removeIf(isDeleted);
  }

  Damage toDamage() {
    List<Damage.SegmentKey> segments = new ArrayList<>();
    segmentIdsByStreamId.forEach(
        (streamId, segmentIds) ->
            segmentIds.forEach(
                segmentId -> segments.add(new Damage.SegmentKey(streamId, segmentId))));
    return new Damage(segments, lastIncompleteRun, lastUnreadableRun, List.copyOf(laterBootIds));
  }

  private void resetLaterBootIds(int runNumber) {
    if (runNumber > Math.max(lastIncompleteRun, lastUnreadableRun)) {
      laterBootIds.clear();
      currentBootId.ifPresent(laterBootIds::add);
    }
  }

  private void addSegment(int streamId, long segmentId) {
    segmentIdsByStreamId.computeIfAbsent(streamId, _ -> new TreeSet<>()).add(segmentId);
  }
}
