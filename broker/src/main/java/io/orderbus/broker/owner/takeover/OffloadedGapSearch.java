package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.archive.WatermarkMarkers;
import io.orderbus.archive.coverage.Coverage;
import io.orderbus.archive.coverage.StreamEnd;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.transport.Cancellable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the evidence for the {@link StreamEnd} of a stream whose watermark is lost, and decides
 * whether the stream continues after a gap in its objects.
 */
final class OffloadedGapSearch implements Cancellable {
  /** What follows the entries before the gap. */
  sealed interface Outcome {}

  /** No later record is known to have been offloaded. */
  record NoLaterRecords() implements Outcome {}

  /** The stream continues at {@code gapEnd}. */
  record LaterObjects(LogPosition gapEnd) implements Outcome {}

  /** The records up to {@code endOffset} were offloaded, and no checkpoint follows them. */
  record LostTail(long endOffset) implements Outcome {
    ReportedProblem createProblem(StreamContext stream, long startOffset) {
      var markers =
          new WatermarkMarkers(stream.broker().config().clusterId(), stream.getStreamId());
      return ReportedProblem.ofStream(
          Problem.Kind.HISTORY_UNREADABLE,
          stream.getStreamId(),
          "the stream waits for its last objects, which had the offloaded records from offset %d to %d."
              .formatted(startOffset, endOffset - 1),
          ("Put the objects back from an earlier version or a backup. To lose those records and use"
                  + " their offsets again, delete the keys under %s in the bucket.")
              .formatted(markers.formatPrefix()));
    }
  }

  private final StreamContext stream;
  private final LogPosition gapStart;
  private final List<ObjectKey> laterKeys;
  private final Consumer<Outcome> onResult;
  private final Coverage coverage;
  private @Nullable StreamEnd streamEnd;
  private Cancellable request = Cancellable.NONE;

  /**
   * Prepares a search.
   *
   * @param laterKeys the objects that start after {@code gapStart}, in the order of their ends
   */
  OffloadedGapSearch(
      StreamContext stream,
      LogPosition gapStart,
      Collection<ObjectKey> laterKeys,
      Consumer<Outcome> onResult) {
    this.stream = stream;
    this.gapStart = gapStart;
    // Later keys follow an origin whose descriptor is missing, so their offsets do not continue.
    long nextOriginIndex = gapStart.index() + Origin.SKIPPED_INDEX_COUNT;
    this.laterKeys =
        laterKeys.stream().filter(key -> key.start().index() < nextOriginIndex).toList();
    this.onResult = onResult;
    this.coverage =
        new Coverage(
            StreamDescriptor.of(stream.broker().config().clusterId(), stream.getMetadata()));
    // The earlier gaps are decided.
    coverage.addEntries(LogPosition.FIRST, gapStart);
    this.laterKeys.forEach(coverage::addIntactObject);
  }

  /** Reads the objects from the last one, until one before the stream's end has a checkpoint. */
  void start() {
    readObject(laterKeys.size() - 1);
  }

  @Override
  public void cancel() {
    request.cancel();
  }

  private void readObject(int keyIndex) {
    if (keyIndex < 0) {
      // Without a checkpoint after the gap, the producers are unknown.
      resolveEnd(
          /* checkpointOffloadedIndex= */ 0,
          end ->
              onResult.accept(
                  end.provenEnd().offset() > gapStart.offset()
                      ? new LostTail(end.provenEnd().offset())
                      : new NoLaterRecords()));
    } else {
      readEntries(keyIndex, laterKeys.get(keyIndex).start(), /* offloadedIndex= */ -1);
    }
  }

  /** {@code offloadedIndex} is that of the object's last checkpoint so far, or -1. */
  private void readEntries(int keyIndex, LogPosition position, long offloadedIndex) {
    if (position.index() < laterKeys.get(keyIndex).end().index()) {
      int maxBytes = stream.broker().tuning().fetchBytes();
      request =
          stream
              .broker()
              .archive()
              .read(
                  stream.getStreamId(),
                  position,
                  maxBytes,
                  entries -> handleEntries(keyIndex, entries.slice(), offloadedIndex));
    } else if (offloadedIndex < 0) {
      readObject(keyIndex - 1);
    } else {
      resolveEnd(
          offloadedIndex,
          end -> {
            if (laterKeys.get(keyIndex).end().index() <= end.position().index()) {
              onResult.accept(findLaterObjects());
            } else {
              readObject(findLastKeyIndex(end.position()));
            }
          });
    }
  }

  /** Returns the index in {@code laterKeys} of the last object up to {@code end}, or -1. */
  private int findLastKeyIndex(LogPosition end) {
    return (int) laterKeys.stream().filter(key -> key.end().index() <= end.index()).count() - 1;
  }

  /** Only the first call resolves the end, since its checkpoint is the latest. */
  private void resolveEnd(long checkpointOffloadedIndex, Consumer<StreamEnd> onResolved) {
    if (streamEnd != null) {
      onResolved.accept(streamEnd);
      return;
    }
    long offloadedIndex = Math.max(checkpointOffloadedIndex, stream.getMetadata().offloadedIndex());
    request =
        stream
            .broker()
            .archive()
            .findLastMarker(
                stream.getStreamId(),
                StreamEnd.computeMinMarkerIndex(coverage.getDescriptor(), offloadedIndex),
                lastMarker -> {
                  streamEnd = StreamEnd.resolve(coverage, offloadedIndex, lastMarker);
                  onResolved.accept(streamEnd);
                });
  }

  private LaterObjects findLaterObjects() {
    return new LaterObjects(
        laterKeys.stream()
            .map(ObjectKey::start)
            .min(Comparator.comparingLong(LogPosition::index))
            .orElseThrow());
  }

  private void handleEntries(int keyIndex, ByteBuf entries, long earlierOffloadedIndex) {
    long offloadedIndex = earlierOffloadedIndex;
    Entry entry;
    do {
      entry = Entry.read(entries);
      if (entry.getType() == EntryType.CHECKPOINT) {
        offloadedIndex = Checkpoint.decodeEntry(entry).offloadedIndex();
      }
    } while (entries.isReadable());
    readEntries(keyIndex, entry.getNextPosition(), offloadedIndex);
  }
}
