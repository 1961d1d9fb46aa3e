package io.orderbus.archive.read;

import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.BucketMarkers;
import io.orderbus.archive.FilteredListing;
import io.orderbus.archive.KeyRange;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A bounded cache of listings, so that a sequential reader needs one for many objects. */
public final class ObjectCatalog {
  private static final Logger LOG = LoggerFactory.getLogger(ObjectCatalog.class);
  private static final int PAGE_KEY_COUNT = 512;
  private static final int MAX_KEY_COUNT = 32_768;

  /** An object that a listing showed. */
  public record Listed(ObjectKey key, ObjectStore.Summary summary) {
    /** Returns empty for a foreign object. */
    static Optional<Listed> parse(ObjectStore.Summary summary) {
      return ObjectKey.parse(summary.key())
          .filter(_ -> summary.sizeBytes() <= ArchivedObject.MAX_OBJECT_BYTES)
          .map(key -> new Listed(key, summary));
    }
  }

  private final String clusterId;
  private final ObjectStore store;
  private final IntFunction<List<Origin>> origins;
  private final NavigableMap<String, Listed> objectsByKey = new TreeMap<>();

  /** The last key of each truncated page that has not been continued, by its middle key. */
  private final Map<String, String> pageEndKeys = new HashMap<>();

  public ObjectCatalog(String clusterId, ObjectStore store, IntFunction<List<Origin>> origins) {
    this.origins = origins;
    this.clusterId = clusterId;
    this.store = store;
  }

  /** Returns the first known object that covers {@code position} and is not excluded. */
  public Optional<Listed> findObject(
      int streamId, LogPosition position, Set<ObjectKey> excludedKeys) {
    KeyRange range = findRange(streamId, position);
    String prefix = ObjectKey.formatPrefix(range.clusterId(), streamId);
    for (Listed object :
        objectsByKey.tailMap(ObjectKey.formatStartAfter(prefix, position)).values()) {
      if (!object.summary().key().startsWith(prefix)) {
        break;
      }
      if (object.key().covers(position)
          && range.contains(object.key())
          && !excludedKeys.contains(object.key())) {
        return Optional.of(object);
      }
    }
    return Optional.empty();
  }

  public KeyRange findRange(int streamId, LogPosition position) {
    return KeyRange.findRange(clusterId, origins.apply(streamId), position);
  }

  /** Returns the prefix of the objects that hold {@code position}. */
  String formatPrefix(int streamId, LogPosition position) {
    return ObjectKey.formatPrefix(findRange(streamId, position).clusterId(), streamId);
  }

  String formatStartAfter(int streamId, LogPosition position) {
    return ObjectKey.formatStartAfter(formatPrefix(streamId, position), position);
  }

  /** Adds the page of the stream's keys that follows {@code startAfter}, and then passes it on. */
  void loadPage(
      int streamId,
      String startAfter,
      Consumer<ObjectStore.Page> onLoaded,
      Consumer<RuntimeException> onFailure) {
    // The keys of a restored stream have the prefixes of several clusters.
    String rangeClusterId = startAfter.substring(0, startAfter.indexOf('/'));
    String prefix = ObjectKey.formatPrefix(rangeClusterId, streamId);
    Consumer<ObjectStore.Page> onPage =
        page -> {
          addPage(page);
          onLoaded.accept(page);
        };
    FilteredListing.listObjects(
        store,
        prefix,
        startAfter,
        PAGE_KEY_COUNT,
        page -> {
          if (page.objects().isEmpty()) {
            FilteredListing.listObjects(
                store, prefix, startAfter, ObjectStore.ALL_KEYS, onPage, onFailure);
          } else {
            onPage.accept(page);
          }
        },
        onFailure);
  }

  /** Loads the next page if {@code object} is the middle of a truncated one. Makes one attempt. */
  void prefetchPageAfter(Listed object) {
    String pageEndKey = pageEndKeys.remove(object.summary().key());
    if (pageEndKey != null) {
      loadPage(object.key().streamId(), pageEndKey, _ -> {}, _ -> {});
    }
  }

  void removeObject(Listed object) {
    objectsByKey.remove(object.summary().key());
  }

  private void addPage(ObjectStore.Page page) {
    if (objectsByKey.size() + pageEndKeys.size() >= MAX_KEY_COUNT) {
      objectsByKey.clear();
      pageEndKeys.clear();
    }
    for (ObjectStore.Summary summary : page.objects()) {
      Optional<Listed> object = Listed.parse(summary);
      if (object.isPresent()) {
        objectsByKey.put(summary.key(), object.get());
      } else if (!BucketMarkers.isMarker(summary.key())) {
        LOG.warn("ignoring a foreign object: key={}, size={}", summary.key(), summary.sizeBytes());
      }
    }
    if (page.isTruncated()) {
      List<ObjectStore.Summary> objects = page.objects();
      pageEndKeys.put(objects.get(objects.size() / 2).key(), objects.getLast().key());
    }
  }
}
