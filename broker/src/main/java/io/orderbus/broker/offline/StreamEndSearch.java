package io.orderbus.broker.offline;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ArchivedObject;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.ObjectStore.NoSuchObjectException;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.archive.coverage.StreamEnd;
import io.orderbus.broker.offline.ClusterRestorer.GapPolicy;
import io.orderbus.broker.offline.StoredStream.StoredObject;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.UnsupportedFormatException;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.LostHistory;
import io.orderbus.protocol.metadata.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Applies a {@link GapPolicy} to a stream's {@link StreamEnd}. It lists all objects, and reads only
 * the last ones.
 */
final class StreamEndSearch {
  /**
   * The end of a stream.
   *
   * @param origins those of the restored stream. The last has the end.
   * @param tail the entries from the last checkpoint to the end
   * @param storedEnd the end of the last object that the bucket has or had, which is later if there
   *     is a gap
   */
  record Result(
      List<Origin> origins, List<Entry> tail, LogPosition storedEnd, List<Problem> problems) {}

  /** Bounds the listings, each of which excludes one more corrupt object at the end. */
  private static final int MAX_CORRUPT_OBJECT_COUNT = 64;

  private final Bucket bucket;
  private final StoredStream stream;
  private final StreamDescriptor descriptor;
  private final SortedMap<String, Problem> corruptionsByKey = new TreeMap<>();

  /** It is read only once, since a running cluster would overtake each listing. */
  private Optional<LogPosition> lastMarker = Optional.empty();

  /**
   * The start of a gap after which the objects have no checkpoint, and so cannot end the stream.
   */
  private Optional<LogPosition> maxEnd = Optional.empty();

  /**
   * Whether a truncation passes a gap before the first record, which an expiry rule leaves. It
   * would otherwise discard every record.
   */
  private boolean skipsLeadingGap = true;

  private boolean hasSkippedLeadingGap;

  StreamEndSearch(Bucket bucket, StoredStream stream) {
    this.bucket = bucket;
    this.stream = stream;
    this.descriptor = stream.descriptor();
  }

  /**
   * Returns the end, which for {@link GapPolicy#FAIL} is that of {@link GapPolicy#KEEP}.
   *
   * @throws MalformedDataException if no checkpoint precedes it without a gap
   */
  Result findEnd(GapPolicy policy) {
    while (corruptionsByKey.size() <= MAX_CORRUPT_OBJECT_COUNT) {
      try {
        Optional<Result> result = tryFindEnd(policy);
        if (result.isPresent()) {
          return result.get();
        }
      } catch (MalformedDataException e) {
        if (!hasSkippedLeadingGap || e instanceof UnsupportedFormatException) {
          throw e;
        }
        skipsLeadingGap = false;
      }
    }
    throw createError("its last %d objects are corrupt".formatted(corruptionsByKey.size()));
  }

  /**
   * Returns nothing if it has found another corrupt object, a gap after the last checkpoint, or a
   * marker after the listed objects, or that it has skipped an unfinished upload.
   */
  private Optional<Result> tryFindEnd(GapPolicy policy) {
    Coverage coverage = listCoverage();
    LogPosition firstStored = skipLeadingGap(coverage, policy);
    hasSkippedLeadingGap = !firstStored.equals(descriptor.start());
    LogPosition end =
        descriptor.clampToOriginEnd(
            policy == GapPolicy.TRUNCATE
                ? coverage.findFirstMissing(firstStored)
                : maxEnd.orElseGet(coverage::getIntactEnd));
    if (coverage.hasUnknownOrigin()) {
      throw createError("it has had an accepted loss, and no intact descriptor says where");
    }
    if (descriptor.name().isEmpty() && end.equals(LogPosition.FIRST)) {
      throw createError("no intact descriptor has its start, and no object its first entry");
    }
    Optional<List<Entry>> tail = readTail(coverage, end);
    if (tail.isEmpty()) {
      return Optional.empty();
    }
    long offloadedIndex = getOffloadedIndex(tail.get());
    if (lastMarker.isEmpty()) {
      lastMarker =
          new StoredWatermarks(bucket, descriptor.clusterId())
              .findLastPosition(
                  descriptor.streamId(),
                  StreamEnd.computeMinMarkerIndex(descriptor, offloadedIndex));
      if (lastMarker
          .filter(marker -> marker.index() > coverage.getListedEnd().index())
          .isPresent()) {
        return Optional.empty();
      }
    }
    LogPosition streamEnd = StreamEnd.resolve(coverage, offloadedIndex, lastMarker).position();
    if (hasSkippedLeadingGap && streamEnd.index() < firstStored.index()) {
      skipsLeadingGap = false;
      return Optional.empty();
    }
    LogPosition storedEnd = Coverage.getLater(streamEnd, coverage.getListedEnd());

    List<Problem> problems = new ArrayList<>(stream.problems());
    problems.addAll(corruptionsByKey.values());
    problems.addAll(Problem.listDefects(coverage, descriptor.start(), streamEnd));
    // The later objects have acknowledged records, so the operator chooses whether to keep them.
    coverage
        .findGaps(streamEnd, storedEnd)
        .forEach(gap -> problems.add(Problem.createUnfinishedUpload(gap)));
    return Optional.of(new Result(listOrigins(end), tail.get(), storedEnd, problems));
  }

  /** Returns the position from which {@code policy} searches for the first gap. */
  private LogPosition skipLeadingGap(Coverage coverage, GapPolicy policy) {
    LogPosition start = descriptor.start();
    if (policy != GapPolicy.TRUNCATE || !skipsLeadingGap) {
      return start;
    }
    // The owner stores the checkpoint at the start again, so an object without records can be
    // first.
    return coverage.findGaps(start, coverage.getIntactEnd()).stream()
        .filter(gap -> gap.start().offset() == start.offset())
        .map(Coverage.Span::end)
        .reduce(start, (_, later) -> later);
  }

  private Coverage listCoverage() {
    Coverage coverage = new Coverage(descriptor);
    stream
        .listObjects(bucket)
        .forEach(
            object -> {
              coverage.recordListedObject(object.key());
              if (isIntact(object)) {
                coverage.addIntactObject(object.key());
              }
            });
    return coverage;
  }

  private static long getOffloadedIndex(List<Entry> tail) {
    return !tail.isEmpty() && tail.getFirst().getType() == EntryType.CHECKPOINT
        ? Checkpoint.decodeEntry(tail.getFirst()).offloadedIndex()
        : 0;
  }

  private List<Origin> listOrigins(LogPosition end) {
    List<Origin> origins = new ArrayList<>();
    String clusterId = descriptor.clusterId();
    for (Origin origin : descriptor.origins()) {
      if (end.index() <= origin.end().index()) {
        clusterId = origin.clusterId();
        break;
      }
      origins.add(origin);
    }
    int skipCount =
        LostHistory.RESTORE.countGenerationSkips(origins, Origin.countSkips(descriptor.origins()));
    origins.add(new Origin(clusterId, end, skipCount, /* historyId= */ 0));
    return origins;
  }

  /** An object that ends at a segment's header can lack a checkpoint, so this reads backwards. */
  private Optional<List<Entry>> readTail(Coverage coverage, LogPosition end) {
    List<Entry> reversedTail = new ArrayList<>();
    for (LogPosition position = end; !position.equals(LogPosition.FIRST); ) {
      Optional<LogPosition> gapStart = findGapBefore(coverage, position);
      if (gapStart.isPresent()) {
        maxEnd = gapStart;
        return Optional.empty();
      }
      StoredObject object = findObjectBefore(position);
      Optional<List<Entry>> entries = readEntries(object);
      if (entries.isEmpty()) {
        return Optional.empty();
      }
      for (Entry entry : entries.get().reversed()) {
        if (entry.getIndex() < position.index()) {
          reversedTail.add(entry);
          if (entry.getType() == EntryType.CHECKPOINT) {
            return Optional.of(reversedTail.reversed());
          }
        }
      }
      position = object.key().start();
    }
    return Optional.of(reversedTail.reversed());
  }

  /** Returns the start of the gap that ends at {@code position}, if an object precedes that gap. */
  private Optional<LogPosition> findGapBefore(Coverage coverage, LogPosition position) {
    return coverage.findGaps(descriptor.start(), position).stream()
        .filter(gap -> gap.end().index() == position.index())
        .map(Coverage.Span::start)
        .filter(start -> start.index() > descriptor.start().index())
        .findFirst();
  }

  private StoredObject findObjectBefore(LogPosition position) {
    return stream
        .listObjectsFrom(bucket, new LogPosition(position.index() - 1, position.offset()))
        .filter(object -> object.key().start().index() < position.index() && isIntact(object))
        .findFirst()
        .orElseThrow(
            () ->
                createError(
                    "its producers are unknown, since no intact object has the entry before offset "
                        + position.offset()));
  }

  private Optional<List<Entry>> readEntries(StoredObject object) {
    ObjectKey key = object.key();
    try {
      ArchivedObject.checkSize(object.summary().sizeBytes());
      ByteBuf bytes =
          bucket.readObject(
              object.summary(),
              content -> Unpooled.copiedBuffer(ArchivedObject.decodeEntries(key, content)));
      List<Entry> entries = new ArrayList<>();
      while (bytes.isReadable()) {
        entries.add(Entry.read(bytes));
      }
      return Optional.of(entries);
    } catch (UnsupportedFormatException e) {
      throw e;
    } catch (MalformedDataException | NoSuchObjectException e) {
      corruptionsByKey.put(key.toString(), Problem.createCorruption(key, e));
      return Optional.empty();
    }
  }

  private boolean isIntact(StoredObject object) {
    return !corruptionsByKey.containsKey(object.summary().key());
  }

  private MalformedDataException createError(String cause) {
    return new MalformedDataException(
        "cannot restore stream \"%s\" (id %d): %s"
            .formatted(descriptor.name(), descriptor.streamId(), cause));
  }
}
