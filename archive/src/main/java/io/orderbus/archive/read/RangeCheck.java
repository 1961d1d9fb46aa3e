package io.orderbus.archive.read;

import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.FilteredListing;
import io.orderbus.archive.KeyRange;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.ProvingStore;
import io.orderbus.archive.read.ObjectCatalog.Listed;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.protocol.metadata.StreamMetadata;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One attempt to find how far a stream's objects are readable from a position. It uses no cache.
 */
public final class RangeCheck {
  /** What a check examines. */
  public enum Depth {
    /** That the keys of one page leave no gap. */
    KEYS,
    /** The content of the object that holds the position. */
    CONTENT
  }

  /** The result of a check. */
  public sealed interface Outcome {}

  /** The entries up to {@code end}, exclusive, have passed the check. */
  public record Passed(LogPosition end) implements Outcome {}

  /** The check has failed for {@code range}, as one of {@code depth} will until it is repaired. */
  public record Unreadable(UnreadableRange range, Depth depth) implements Outcome {}

  /** A request has failed. */
  public record Inconclusive() implements Outcome {}

  /**
   * Only the objects inside the one that holds a position sort before it, and they are far fewer.
   */
  static final int PAGE_KEY_COUNT = 1000;

  private final ProvingStore store;
  private final int streamId;
  private final String clusterId;
  private final StreamMetadata stream;
  private final KeyRange keyRange;
  private final LogPosition start;
  private final LogPosition watermark;
  private final Depth depth;
  private final Consumer<Outcome> callback;
  private final Map<ObjectKey, String> causesByKey = new HashMap<>();

  /** Whether a gap still needs a proven listing. A cluster can prove only its own prefix. */
  private boolean needsProof;

  /** Whether a finding is extended to the start of its object. */
  private boolean searchesEarlierStart = true;

  public RangeCheck(
      ProvingStore store,
      String clusterId,
      StreamMetadata stream,
      LogPosition position,
      Depth depth,
      Consumer<Outcome> callback) {
    this.store = store;
    this.streamId = stream.streamId();
    this.clusterId = clusterId;
    this.stream = stream;
    this.keyRange = KeyRange.findRange(clusterId, stream.getOrigins(), position);
    this.start = keyRange.clampToStart(position);
    this.watermark = new LogPosition(stream.offloadedIndex() + 1, stream.offloadedOffset());
    this.needsProof = keyRange.clusterId().equals(clusterId);
    this.depth = depth;
    this.callback = callback;
  }

  public void listObjects() {
    listFirstPage(/* isProven= */ false);
  }

  private void listFirstPage(boolean isProven) {
    String prefix = ObjectKey.formatPrefix(keyRange.clusterId(), streamId);
    listObjectsAfter(ObjectKey.formatStartAfter(prefix, start), List.of(), isProven);
  }

  private void listObjectsAfter(String startAfter, List<Summary> earlier, boolean isProven) {
    String prefix = ObjectKey.formatPrefix(keyRange.clusterId(), streamId);
    Consumer<ObjectStore.Page> onPage = page -> handlePage(page, earlier, isProven);
    Consumer<RuntimeException> onFailure = _ -> callback.accept(new Inconclusive());
    if (isProven) {
      store.listProven(prefix, startAfter, onPage, onFailure);
    } else {
      FilteredListing.listObjects(
          store, prefix, startAfter, ObjectStore.ALL_KEYS, onPage, onFailure);
    }
  }

  private void handlePage(ObjectStore.Page page, List<Summary> earlier, boolean isProven) {
    List<Summary> summaries =
        Stream.concat(earlier.stream(), page.objects().stream())
            .filter(summary -> !keyRange.isOfEarlierGeneration(summary.key()))
            .toList();
    List<Listed> objects =
        summaries.stream()
            .flatMap(summary -> Listed.parse(summary).stream())
            .filter(object -> keyRange.contains(object.key()))
            .toList();
    Optional<Listed> holder =
        objects.stream()
            .filter(object -> object.key().covers(start) && !causesByKey.containsKey(object.key()))
            .findFirst();

    if (holder.isEmpty() && page.isTruncated() && summaries.size() < PAGE_KEY_COUNT) {
      // A server may return fewer keys than were requested.
      listObjectsAfter(page.objects().getLast().key(), summaries, isProven);
    } else if (holder.isEmpty() && needsProof && causesByKey.isEmpty()) {
      needsProof = false;
      listFirstPage(/* isProven= */ true);
    } else if (holder.isEmpty()) {
      reportGap(describeGap(objects.stream().map(Listed::key).toList()));
    } else if (depth == Depth.KEYS && !holder.get().summary().isArchived()) {
      callback.accept(new Passed(findContiguousEnd(objects)));
    } else {
      verifyContent(holder.get());
    }
  }

  /** Stops at an archived object, since only a download shows whether it has been restored. */
  private LogPosition findContiguousEnd(List<Listed> objects) {
    LogPosition end = start;
    for (Listed object : objects) {
      if (object.key().covers(end) && !object.summary().isArchived()) {
        end = object.key().end();
      }
    }
    return end;
  }

  private void verifyContent(Listed object) {
    ObjectKey key = object.key();
    store.get(
        object.summary(),
        content -> ArchivedObject.decodeEntries(key, content).readableBytes(),
        _ -> callback.accept(new Passed(key.end())),
        failure -> {
          // Only a listing can show that the cluster's bucket lacks the object, so the next check
          // does.
          if (ObjectStore.isObjectFailure(failure)
              && !(failure instanceof ObjectStore.NoSuchObjectException)) {
            causesByKey.put(
                key,
                failure instanceof MalformedDataException
                    ? "object is corrupt: key=%s: %s".formatted(key, failure.getMessage())
                    : String.valueOf(failure.getMessage()));
            // Another object may hold the position, such as a checkpoint that retention has just
            // copied.
            listObjects();
          } else {
            callback.accept(new Inconclusive());
          }
        });
  }

  private void reportGap(Unreadable found) {
    LogPosition objectStart =
        causesByKey.keySet().stream()
            .map(ObjectKey::start)
            .min(Comparator.comparingLong(LogPosition::index))
            .orElse(start);
    if (searchesEarlierStart && !causesByKey.isEmpty() && !found.range().isInverted()) {
      LogPosition retainedStart = stream.getRetainedStart();
      searchEarlierStart(
          objectStart.index() < retainedStart.index() ? retainedStart : objectStart, found);
    } else {
      callback.accept(found);
    }
  }

  /** An overlapping object may have the entries from {@code position} on, so they need a check. */
  private void searchEarlierStart(LogPosition position, Unreadable found) {
    if (position.offset() >= start.offset()) {
      callback.accept(found);
      return;
    }
    var check =
        new RangeCheck(
            store,
            clusterId,
            stream,
            position,
            Depth.CONTENT,
            outcome -> {
              switch (outcome) {
                case Passed passed -> searchEarlierStart(passed.end(), found);
                case Unreadable earlier when earlier.range().end().equals(found.range().end()) ->
                    callback.accept(earlier);
                case Unreadable earlier when earlier.range().end().index() > position.index() ->
                    searchEarlierStart(earlier.range().end(), found);
                case Unreadable _, Inconclusive _ -> callback.accept(found);
              }
            });
    check.searchesEarlierStart = false;
    check.listObjects();
  }

  /** The gap ends at the next object, and at the latest with the range's offloaded entries. */
  private Unreadable describeGap(List<ObjectKey> keys) {
    LogPosition end =
        Stream.concat(
                keys.stream().filter(key -> !key.covers(start)).map(ObjectKey::start),
                Stream.of(keyRange.end(), watermark))
            .min(Comparator.comparingLong(LogPosition::index))
            .orElseThrow();
    return keys.stream()
        .flatMap(key -> Stream.ofNullable(causesByKey.get(key)))
        .findFirst()
        .map(cause -> new Unreadable(new UnreadableRange(start, end, cause), Depth.CONTENT))
        .orElseGet(
            () ->
                new Unreadable(
                    new UnreadableRange(
                        start,
                        end,
                        "objects are missing under "
                            + ObjectKey.formatPrefix(keyRange.clusterId(), streamId)),
                    Depth.KEYS));
  }
}
