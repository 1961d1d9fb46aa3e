package io.orderbus.archive.read;

import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectStore;
import io.orderbus.archive.read.RangeCheck.Depth;
import io.orderbus.archive.read.RangeCheck.Unreadable;
import io.orderbus.protocol.log.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Empty objects whose keys name ranges that were found unreadable. A marker only says where to
 * check, so a stale or wrong one does no harm. Each operation is one attempt.
 */
public final class FindingMarkers {
  /** The entries from {@code start} to {@code endIndex}, exclusive, have failed a check. */
  public record Marker(int streamId, LogPosition start, long endIndex, Depth depth) {
    public static Marker of(int streamId, Unreadable finding) {
      return new Marker(
          streamId, finding.range().start(), finding.range().end().index(), finding.depth());
    }

    /**
     * Returns whether {@code other} is this range or a suffix of it. Checks that start at different
     * positions of one range find the same end, but nothing before their start.
     */
    public boolean hasSuffix(Marker other) {
      return streamId == other.streamId
          && endIndex == other.endIndex
          && start.offset() <= other.start.offset();
    }
  }

  private static final int PAGE_KEY_COUNT = 1000;
  private static final Pattern NAME_SYNTAX =
      Pattern.compile("([0-9]{1,9})_(-?[0-9]{1,18})_(-?[0-9]{1,18})_([0-9]{1,18})_(KEYS|CONTENT)");

  private final String prefix;
  private final ObjectStore store;

  /** Serves the deletions. They are optional, so their failure is no problem of the store. */
  private final ObjectStore unmonitoredStore;

  public FindingMarkers(String clusterId, ObjectStore store, ObjectStore unmonitoredStore) {
    this.prefix = ".unreadable/" + clusterId + "/";
    this.store = store;
    this.unmonitoredStore = unmonitoredStore;
  }

  public void listMarkers(Consumer<List<Marker>> onListed, Runnable onFailure) {
    listMarkersAfter(prefix, new ArrayList<>(), onListed, onFailure);
  }

  public void storeMarker(Marker marker, Runnable onStored, Runnable onFailure) {
    store.put(formatKey(marker), () -> Unpooled.EMPTY_BUFFER, onStored, _ -> onFailure.run());
  }

  /** Runs {@code onFinished} also after a failure. */
  public void deleteMarker(Marker marker, Runnable onFinished) {
    unmonitoredStore.delete(formatKey(marker), onFinished, _ -> onFinished.run());
  }

  private void listMarkersAfter(
      String startAfter,
      List<Marker> markers,
      Consumer<List<Marker>> onListed,
      Runnable onFailure) {
    store.list(
        prefix,
        startAfter,
        PAGE_KEY_COUNT,
        page -> {
          page.objects().forEach(object -> parseKey(object.key()).ifPresent(markers::add));
          if (page.isTruncated()) {
            listMarkersAfter(page.objects().getLast().key(), markers, onListed, onFailure);
          } else {
            onListed.accept(markers);
          }
        },
        _ -> onFailure.run());
  }

  private String formatKey(Marker marker) {
    return String.format(
        Locale.ROOT,
        "%s%d_%d_%d_%d_%s",
        prefix,
        marker.streamId,
        marker.start.index(),
        marker.start.offset(),
        marker.endIndex,
        marker.depth);
  }

  private Optional<Marker> parseKey(String key) {
    Matcher fields = NAME_SYNTAX.matcher(key.substring(prefix.length()));
    return fields.matches()
        ? Optional.of(
            new Marker(
                Integer.parseInt(fields.group(1)),
                new LogPosition(Long.parseLong(fields.group(2)), Long.parseLong(fields.group(3))),
                Long.parseLong(fields.group(4)),
                Depth.valueOf(fields.group(5))))
        : Optional.empty();
  }
}
