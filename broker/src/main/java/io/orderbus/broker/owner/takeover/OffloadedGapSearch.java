package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Checkpoint;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.transport.Cancellable;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Decides whether a stream continues after a gap in its objects, once its watermark is lost.
 * Uploads finish out of order, so a gap near the end can be an upload that never finished, and the
 * stream then ends there. A gap that had been offloaded is a lost object, and the later records
 * must stay.
 */
final class OffloadedGapSearch implements Cancellable {
  private final StreamContext stream;
  private final LogPosition gapStart;
  private final List<ObjectKey> laterKeys;
  private final int maxUploadCount;
  private final Consumer<Optional<LogPosition>> onResult;
  private Cancellable request = Cancellable.NONE;

  /**
   * Prepares a search.
   *
   * @param laterKeys the objects that start after {@code gapStart}, in the order of their ends
   * @param maxUploadCount the most objects that an owner has from its first unfinished upload on
   * @param onResult gets the end of the gap, or nothing if the stream ends at {@code gapStart}
   */
  OffloadedGapSearch(
      StreamContext stream,
      LogPosition gapStart,
      Collection<ObjectKey> laterKeys,
      int maxUploadCount,
      Consumer<Optional<LogPosition>> onResult) {
    this.stream = stream;
    this.gapStart = gapStart;
    // Later keys follow an origin whose descriptor is missing, so their offsets do not continue.
    long nextOriginIndex = gapStart.index() + Origin.SKIPPED_INDEX_COUNT;
    this.laterKeys =
        laterKeys.stream().filter(key -> key.start().index() < nextOriginIndex).toList();
    this.maxUploadCount = maxUploadCount;
    this.onResult = onResult;
  }

  /** Reads the objects from the last one, until one has a checkpoint. Can call back at once. */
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
      onResult.accept(Optional.empty());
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
    } else if (gapStart.index() <= offloadedIndex || laterKeys.size() >= maxUploadCount) {
      onResult.accept(
          laterKeys.stream()
              .map(ObjectKey::start)
              .min(Comparator.comparingLong(LogPosition::index)));
    } else {
      onResult.accept(Optional.empty());
    }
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
