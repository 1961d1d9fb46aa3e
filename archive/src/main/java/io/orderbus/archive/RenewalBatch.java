package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Consecutive objects that are renewed in rounds. The response to a copy does not identify its
 * server, so an object counts as renewed only once its modification time differs between two proven
 * listings. See journal/bugs/renewal-trusts-other-server.md.
 */
final class RenewalBatch {
  private static final int MAX_OBJECT_COUNT = 256;

  /** The number of consecutive rounds without a confirmed object after which the batch fails. */
  private static final int MAX_STALLED_ROUND_COUNT = 3;

  private final Map<String, Long> initialMillisByKey;
  private final NavigableMap<String, Summary> pendingObjects = new TreeMap<>();
  private final Queue<Summary> roundObjects = new ArrayDeque<>();
  private final NavigableSet<String> listedKeys;
  private final boolean isOrigin;
  private String lastKey;
  private int stalledRoundCount;

  /**
   * Takes the first objects of {@code sources}, up to and including {@code maxKey}.
   *
   * @param destinations the proven listing of the keys that the renewal writes
   * @param isOrigin whether those are {@link OriginCopies}, which the first renewal creates
   */
  RenewalBatch(Page sources, Page destinations, String maxKey, boolean isOrigin) {
    this.initialMillisByKey = mapModificationTimes(destinations);
    this.isOrigin = isOrigin;
    List<Summary> objects = sources.objects();
    int count = Math.min(objects.size(), MAX_OBJECT_COUNT);
    objects.subList(0, count).forEach(object -> pendingObjects.put(object.key(), object));
    boolean hasLaterObjects = sources.isTruncated() || count < objects.size();
    lastKey = maxKey;
    truncateAfter(hasLaterObjects ? pendingObjects.lastKey() : maxKey);
    listedKeys = new TreeSet<>(pendingObjects.keySet());
    roundObjects.addAll(pendingObjects.values());
  }

  /** Returns the inclusive end of the key range that this batch covers. */
  String getLastKey() {
    return lastKey;
  }

  /** Returns the keys that are neither confirmed nor skipped, in order. */
  List<String> listPendingKeys() {
    return List.copyOf(pendingObjects.keySet());
  }

  Optional<String> findPreviousKey(String key) {
    return Optional.ofNullable(listedKeys.lower(key));
  }

  /** Returns empty once the round has renewed each pending object. */
  Optional<Summary> findNextObject() {
    return Optional.ofNullable(roundObjects.peek());
  }

  void markNextObjectWritten() {
    roundObjects.remove();
  }

  void skipNextObject() {
    pendingObjects.remove(roundObjects.remove().key());
  }

  boolean isFinished() {
    return pendingObjects.isEmpty();
  }

  boolean isLastRound() {
    return stalledRoundCount == MAX_STALLED_ROUND_COUNT - 1;
  }

  boolean hasFailed() {
    return stalledRoundCount == MAX_STALLED_ROUND_COUNT;
  }

  /**
   * Starts the next round, with the objects that the proven {@code destinations} do not confirm.
   */
  void finishRound(Page destinations) {
    if (destinations.isTruncated()) {
      truncateAfter(destinations.objects().getLast().key());
    }
    Map<String, Long> millisByKey = mapModificationTimes(destinations);
    // The cluster's own object is absent if a sweep has deleted it.
    boolean hasProgress =
        pendingObjects
            .keySet()
            .removeIf(
                key ->
                    millisByKey.containsKey(key)
                        ? !millisByKey.get(key).equals(initialMillisByKey.get(key))
                        : !isOrigin);
    stalledRoundCount = hasProgress ? 0 : stalledRoundCount + 1;
    roundObjects.addAll(pendingObjects.values());
  }

  /** Leaves the objects after {@code key} to the next batch. */
  private void truncateAfter(String key) {
    lastKey = key.compareTo(lastKey) < 0 ? key : lastKey;
    pendingObjects.tailMap(lastKey, /* inclusive= */ false).clear();
  }

  private static Map<String, Long> mapModificationTimes(Page page) {
    Map<String, Long> millisByKey = new HashMap<>();
    page.objects().forEach(object -> millisByKey.put(object.key(), object.modificationMillis()));
    return millisByKey;
  }
}
