package io.orderbus.broker.offline;

import io.orderbus.archive.ObjectStore.Summary;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds streams by their directories, whose names are stream ids of ten digits. */
final class StreamDirectories {
  private static final Pattern NAME_SYNTAX = Pattern.compile("([01][0-9]{9})/");

  private StreamDirectories() {}

  /**
   * Returns each id that is not in {@code knownIds}, and whose directory under {@code prefix} has a
   * key that satisfies {@code keyFilter}. Each listing starts at an id that is not known, so a
   * cluster with consecutive known ids needs two, which pass none of their delete markers.
   */
  static Set<Integer> findOtherIds(
      Bucket bucket, String prefix, Set<Integer> knownIds, Predicate<String> keyFilter) {
    Set<Integer> otherIds = new TreeSet<>();
    // Without the first digit, a listing would continue into the descriptors and snapshots.
    for (String firstDigit : List.of("0", "1")) {
      addOtherIds(bucket, prefix, firstDigit, knownIds, keyFilter, otherIds);
    }
    return otherIds;
  }

  private static void addOtherIds(
      Bucket bucket,
      String prefix,
      String firstDigit,
      Set<Integer> knownIds,
      Predicate<String> keyFilter,
      Set<Integer> otherIds) {
    String lastKey = prefix + firstDigit;
    for (int nextId = 1; ; ) {
      while (knownIds.contains(nextId) || otherIds.contains(nextId)) {
        nextId++;
      }
      String directory = prefix + String.format(Locale.ROOT, "%010d/", nextId);
      List<Summary> objects =
          bucket
              .listPage(prefix + firstDigit, directory.compareTo(lastKey) > 0 ? directory : lastKey)
              .objects();
      if (objects.isEmpty()) {
        return;
      }
      for (Summary object : objects) {
        lastKey = object.key();
        Matcher name = NAME_SYNTAX.matcher(lastKey.substring(prefix.length()));
        if (name.lookingAt()) {
          nextId = Integer.parseInt(name.group(1));
          if (!knownIds.contains(nextId) && keyFilter.test(lastKey)) {
            otherIds.add(nextId);
          }
        }
      }
    }
  }
}
