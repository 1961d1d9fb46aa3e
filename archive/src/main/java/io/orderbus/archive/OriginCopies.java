package io.orderbus.archive;

import io.orderbus.archive.ObjectStore.Page;
import io.orderbus.archive.ObjectStore.Summary;
import io.orderbus.archive.ObjectSweep.Selection;
import io.orderbus.protocol.metadata.Origin;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The locations of a restored stream's objects. A cluster cannot renew an object of an earlier one,
 * so it keeps a copy with the key {@code CLUSTER/origins/STREAM/KEY}. Each copy stands for {@code
 * KEY}, also in clusters that are restored later.
 *
 * @param clusterIds those that have had the stream, oldest first
 */
public record OriginCopies(int streamId, List<String> clusterIds) {
  private static final Pattern KEY_SYNTAX =
      Pattern.compile("[^/]+/(?:snapshots/)?([01][0-9]{9})/.*");

  public static OriginCopies of(String clusterId, int streamId, List<Origin> origins) {
    return new OriginCopies(
        streamId,
        Stream.concat(
                origins.stream().map(Origin::clusterId).filter(id -> !id.equals(clusterId)),
                Stream.of(clusterId))
            .distinct()
            .toList());
  }

  /** Returns the stream of a key or prefix of entries or snapshots; empty for any other. */
  public static OptionalInt parseStreamId(String key) {
    Matcher fields = KEY_SYNTAX.matcher(key);
    return fields.matches()
        ? OptionalInt.of(Integer.parseInt(fields.group(1)))
        : OptionalInt.empty();
  }

  public static String formatDirectory(String clusterId, int streamId) {
    return String.format(Locale.ROOT, "%s/origins/%010d/", clusterId, streamId);
  }

  /**
   * Returns each text that can precede {@code key} in the bucket, oldest cluster first. The first
   * is empty. An object is copied before it disappears, so requests in this order cannot miss it.
   */
  public List<String> listDirectories(String key) {
    List<String> directories = new ArrayList<>(List.of(""));
    if (parseStreamId(key).equals(OptionalInt.of(streamId))) {
      int originIndex = clusterIds.indexOf(key.substring(0, key.indexOf('/')));
      clusterIds
          .subList(originIndex + 1, clusterIds.size())
          .forEach(clusterId -> directories.add(formatDirectory(clusterId, streamId)));
    }
    return directories;
  }

  /** Returns the union of the same listing in each of {@code directories}, with original keys. */
  public static Page mergePages(List<String> directories, List<Page> pages) {
    NavigableMap<String, Summary> objectsByKey = new TreeMap<>();
    List<String> truncationKeys = new ArrayList<>();
    for (int index = 0; index < pages.size(); index++) {
      int prefixLength = directories.get(index).length();
      Page page = pages.get(index);
      for (Summary object : page.objects()) {
        String key = object.key().substring(prefixLength);
        objectsByKey.merge(
            key,
            new Summary(key, object.sizeBytes(), object.isArchived()),
            (first, second) ->
                new Summary(
                    key,
                    Math.max(first.sizeBytes(), second.sizeBytes()),
                    first.isArchived() && second.isArchived()));
      }
      if (page.isTruncated()) {
        truncationKeys.add(page.objects().getLast().key().substring(prefixLength));
      }
    }
    Optional<String> lastKey = truncationKeys.stream().min(Comparator.naturalOrder());
    return new Page(
        List.copyOf(
            lastKey.map(key -> objectsByKey.headMap(key, true)).orElse(objectsByKey).values()),
        lastKey.isPresent());
  }

  /** Returns the more informative of two failures to read the same object. */
  public static RuntimeException selectFailure(RuntimeException first, RuntimeException second) {
    return first instanceof ObjectStore.NoSuchObjectException
            && !(second instanceof ObjectStore.NoSuchObjectException)
        ? second
        : first;
  }

  /** Selects the copies of {@code clusterId} whose original keys satisfy {@code filter}. */
  public static Selection selectCopies(String clusterId, int streamId, Predicate<String> filter) {
    String directory = formatDirectory(clusterId, streamId);
    return new Selection(
        directory,
        directory,
        directory + "~",
        key -> filter.test(key.substring(directory.length())));
  }

  public boolean isRestored() {
    return clusterIds.size() > 1;
  }
}
