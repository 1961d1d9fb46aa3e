package io.orderbus.protocol.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;

/**
 * The deleted streams whose tombstones have left the metadata. Ids are assigned in order, so the
 * number of ranges follows the streams that remain, and not the deletions.
 *
 * @param version the metadata version of the last drop
 * @param maxTombstoneVersion the highest version of a dropped tombstone. A node with an earlier
 *     version has missed one.
 * @param ranges in ascending order, with a gap between any two
 */
public record DroppedTombstones(long version, long maxTombstoneVersion, List<IdRange> ranges) {
  public static final DroppedTombstones NONE = new DroppedTombstones(0, 0, List.of());

  /** The stream ids from {@code firstId} to {@code lastId}, inclusive. */
  public record IdRange(int firstId, int lastId) {}

  /** Returns the substitute for a dropped tombstone. Its epoch fences every owner. */
  public StreamMetadata createTombstone(int streamId, String name) {
    return new StreamMetadata(
        streamId,
        name,
        Integer.MAX_VALUE,
        "",
        0,
        List.of(),
        0,
        0,
        List.of(new StreamAttribute.Deleted(/* objectDeletionPending= */ false)),
        maxTombstoneVersion);
  }

  /** The same for a stream whose name is unknown. */
  public StreamMetadata createTombstone(int streamId) {
    return createTombstone(streamId, "#" + streamId);
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  public boolean containsId(int streamId) {
    int index = findRangeIndex(streamId);
    return index < ranges.size() && ranges.get(index).firstId <= streamId;
  }

  /** Returns the lowest dropped id that is at least {@code streamId}. */
  public OptionalInt findIdFrom(int streamId) {
    int index = findRangeIndex(streamId);
    return index == ranges.size()
        ? OptionalInt.empty()
        : OptionalInt.of(Math.max(streamId, ranges.get(index).firstId));
  }

  /** Returns these ids and those of {@code tombstones}, which are dropped at {@code newVersion}. */
  public DroppedTombstones withTombstones(List<StreamMetadata> tombstones, long newVersion) {
    List<IdRange> sorted = new ArrayList<>(ranges);
    long maxVersion = maxTombstoneVersion;
    for (StreamMetadata tombstone : tombstones) {
      sorted.add(new IdRange(tombstone.streamId(), tombstone.streamId()));
      maxVersion = Math.max(maxVersion, tombstone.version());
    }
    sorted.sort(Comparator.comparingInt(IdRange::firstId));
    List<IdRange> merged = new ArrayList<>();
    for (IdRange range : sorted) {
      int lastIndex = merged.size() - 1;
      if (lastIndex >= 0 && merged.get(lastIndex).lastId == range.firstId - 1) {
        merged.set(lastIndex, new IdRange(merged.get(lastIndex).firstId, range.lastId));
      } else {
        merged.add(range);
      }
    }
    return new DroppedTombstones(newVersion, maxVersion, List.copyOf(merged));
  }

  /** Returns the index of the first range whose {@code lastId} is at least {@code streamId}. */
  private int findRangeIndex(int streamId) {
    int index =
        Collections.binarySearch(
            ranges, new IdRange(streamId, streamId), Comparator.comparingInt(IdRange::lastId));
    return index >= 0 ? index : -index - 1;
  }
}
