package io.orderbus.archive;

import io.orderbus.protocol.log.LogPosition;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The small objects whose keys bound one stream's watermark. Every entry before a marker's position
 * was stored, and the watermark never passes the last marker. So a gap before that marker is a lost
 * object, and the targets have trimmed no entry after it.
 */
public record WatermarkMarkers(String clusterId, int streamId) {
  private static final Pattern STREAM_SYNTAX = Pattern.compile("\\.watermarks/[^/]+/([0-9]{10})/");
  private static final Pattern KEY_SYNTAX = Pattern.compile(".+/([0-8][0-9]{18})-([0-8][0-9]{18})");

  /** Returns the prefix of the markers of all streams of {@code clusterId}. */
  public static String formatClusterPrefix(String clusterId) {
    return ".watermarks/" + clusterId + "/";
  }

  /** It is outside the cluster's prefix, whose listings would pass each marker's delete marker. */
  public String formatPrefix() {
    return formatClusterPrefix(clusterId) + String.format(Locale.ROOT, "%010d/", streamId);
  }

  /** Returns the text after which the keys of the markers from {@code index} on sort. */
  public String formatStartAfter(long index) {
    return formatPrefix() + String.format(Locale.ROOT, "%019d", index);
  }

  /** Returns the position of the marker {@code key}, or empty if it has another form. */
  public static Optional<LogPosition> parseKey(String key) {
    Matcher fields = KEY_SYNTAX.matcher(key);
    return fields.matches()
        ? Optional.of(
            new LogPosition(Long.parseLong(fields.group(1)), Long.parseLong(fields.group(2))))
        : Optional.empty();
  }

  /** Returns the stream of the marker {@code key}, or empty if it has another form. */
  static Optional<Integer> parseStreamId(String key) {
    Matcher fields = STREAM_SYNTAX.matcher(key);
    return fields.lookingAt() ? Optional.of(Integer.valueOf(fields.group(1))) : Optional.empty();
  }

  public String formatKey(LogPosition position) {
    return formatStartAfter(position.index())
        + String.format(Locale.ROOT, "-%019d", position.offset());
  }

  /**
   * Passes on the position of the last marker, unless it is below {@code minIndex}. One attempt.
   */
  public void findLastPosition(
      ProvingStore store,
      long minIndex,
      Consumer<Optional<LogPosition>> onFound,
      Consumer<RuntimeException> onFailure) {
    findLastPositionAfter(
        store,
        Optional.empty(),
        formatKey(new LogPosition(minIndex - 1, Long.MAX_VALUE)),
        onFound,
        onFailure);
  }

  private void findLastPositionAfter(
      ProvingStore store,
      Optional<LogPosition> previous,
      String startAfter,
      Consumer<Optional<LogPosition>> onFound,
      Consumer<RuntimeException> onFailure) {
    store.listProven(
        formatPrefix(),
        startAfter,
        page -> {
          Optional<LogPosition> last =
              page.objects().stream()
                  .flatMap(object -> parseKey(object.key()).stream())
                  .reduce((_, later) -> later);
          if (last.isEmpty() || last.equals(previous)) {
            skipDeleteMarkers(store, previous, startAfter, onFound, onFailure);
          } else {
            findLastPositionAfter(store, last, formatKey(last.get()), onFound, onFailure);
          }
        },
        onFailure);
  }

  /** A proven page can be falsely empty. The next one starts directly before any later marker. */
  private void skipDeleteMarkers(
      ProvingStore store,
      Optional<LogPosition> previous,
      String startAfter,
      Consumer<Optional<LogPosition>> onFound,
      Consumer<RuntimeException> onFailure) {
    FilteredListing.listObjects(
        store,
        formatPrefix(),
        startAfter,
        ObjectStore.ALL_KEYS,
        page ->
            page.objects().stream()
                .map(object -> ProvenListing.formatPrecedingPosition(object.key()))
                .filter(position -> position.compareTo(startAfter) > 0)
                .findFirst()
                .ifPresentOrElse(
                    position ->
                        findLastPositionAfter(store, previous, position, onFound, onFailure),
                    () -> onFound.accept(previous)),
        onFailure);
  }
}
