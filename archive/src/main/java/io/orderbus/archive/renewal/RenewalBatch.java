package io.orderbus.archive.renewal;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The due objects of one page, which are renewed in rounds. The response to a copy does not
 * identify its server, so an object counts as renewed only once its modification time differs
 * between two proven listings. See journal/bugs/renewal-trusts-other-server.md.
 */
final class RenewalBatch {
  private static final int MAX_OBJECT_COUNT = 256;

  /** The number of consecutive rounds without a confirmed object after which the batch fails. */
  private static final int MAX_STALLED_ROUND_COUNT = 3;

  private final Map<String, Summary> initialObjectsByKey;
  private final NavigableMap<String, Summary> pendingObjects = new TreeMap<>();
  private final Queue<Summary> roundObjects = new ArrayDeque<>();
  private final NavigableSet<String> listedKeys = new TreeSet<>();

  /** The keys whose modification time no proven listing shows, so their writes need a proof. */
  private final Set<String> keysWithoutTime = new HashSet<>();

  /** The objects, as first listed, that a confirmed renewal has replaced. */
  private final Queue<Summary> replacedObjects = new ArrayDeque<>();

  private final boolean isOrigin;
  private String lastKey;
  private int stalledRoundCount;

  /**
   * Takes the first due objects of {@code sources}, up to and including {@code maxKey}.
   *
   * @param destinations the proven listing of the keys that the renewal writes
   * @param isOrigin whether those are {@code OriginCopies}, which the first renewal creates
   * @param isDue tests an object of {@code destinations}
   */
  RenewalBatch(
      Page sources, Page destinations, String maxKey, boolean isOrigin, Predicate<Summary> isDue) {
    this.initialObjectsByKey = mapObjects(destinations);
    this.isOrigin = isOrigin;
    this.lastKey = maxKey;
    for (Summary object : sources.objects()) {
      Summary destination = initialObjectsByKey.get(object.key());
      if (pendingObjects.size() == MAX_OBJECT_COUNT) {
        break;
      }
      listedKeys.add(object.key());
      if (destination == null || isDue.test(destination)) {
        pendingObjects.put(object.key(), object);
      }
      if (destination != null && !destination.hasModificationTime()) {
        keysWithoutTime.add(object.key());
      }
    }
    boolean hasLaterObjects = sources.isTruncated() || listedKeys.size() < sources.objects().size();
    truncateAfter(hasLaterObjects ? listedKeys.getLast() : maxKey);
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

  /** Returns whether no listing can confirm a write of {@code key}. */
  boolean needsProvenWrite(String key) {
    return keysWithoutTime.contains(key);
  }

  void markNextObjectWritten() {
    String key = roundObjects.remove().key();
    if (needsProvenWrite(key)) {
      confirmObject(key);
    }
  }

  void skipNextObject() {
    pendingObjects.remove(roundObjects.remove().key());
  }

  /** Removes and returns an object whose earlier versions are obsolete. */
  Optional<Summary> pollReplacedObject() {
    return Optional.ofNullable(replacedObjects.poll());
  }

  boolean hasPendingObjects() {
    return !pendingObjects.isEmpty();
  }

  boolean isFinished() {
    return pendingObjects.isEmpty() && replacedObjects.isEmpty();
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
    Map<String, Summary> objectsByKey = mapObjects(destinations);
    int pendingCount = pendingObjects.size();
    for (String key : listPendingKeys()) {
      Summary object = objectsByKey.get(key);
      Summary initial = initialObjectsByKey.get(key);
      if (object == null) {
        // The cluster's own object is absent if a sweep has deleted it.
        if (!isOrigin) {
          pendingObjects.remove(key);
        }
      } else if (!object.hasModificationTime()) {
        keysWithoutTime.add(key);
      } else if (initial == null || initial.modificationMillis() != object.modificationMillis()) {
        confirmObject(key);
      }
    }
    stalledRoundCount = pendingObjects.size() < pendingCount ? 0 : stalledRoundCount + 1;
    roundObjects.addAll(pendingObjects.values());
  }

  private void confirmObject(String key) {
    pendingObjects.remove(key);
    Optional.ofNullable(initialObjectsByKey.get(key)).ifPresent(replacedObjects::add);
  }

  /** Leaves the objects after {@code key} to the next batch. */
  private void truncateAfter(String key) {
    lastKey = key.compareTo(lastKey) < 0 ? key : lastKey;
    pendingObjects.tailMap(lastKey, /* inclusive= */ false).clear();
  }

  private static Map<String, Summary> mapObjects(Page page) {
    Map<String, Summary> objectsByKey = new HashMap<>();
    page.objects().forEach(object -> objectsByKey.put(object.key(), object));
    return objectsByKey;
  }
}
