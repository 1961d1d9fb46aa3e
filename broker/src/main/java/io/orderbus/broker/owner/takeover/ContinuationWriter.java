package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.stream.Archive;
import io.orderbus.broker.log.Continuation;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Derives the {@link Continuation} of one origin from that origin's last entries, and stores it.
 * Every owner derives the same one, so it can also replace one that the bucket has lost.
 */
final class ContinuationWriter implements Cancellable {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamContext stream;
  private final Archive archive;
  private final int originIndex;
  private final Origin origin;
  private final Consumer<LogPosition> onConfirmed;

  /** The origin's entries from the last checkpoint that was read, or from its first entry. */
  private @Nullable List<Entry> tail;

  /** No entry from here to the origin's end is a checkpoint, unless {@code tail} starts with it. */
  private LogPosition searchStart;

  private Cancellable request = Cancellable.NONE;
  private @Nullable Cancellable repair;
  private boolean isCancelled;

  /**
   * Starts to store the continuation of the stream's origin at {@code originIndex}.
   *
   * @param onConfirmed gets the continuation's end, once the cluster's bucket has shown it
   */
  ContinuationWriter(StreamContext stream, int originIndex, Consumer<LogPosition> onConfirmed) {
    this.stream = stream;
    this.archive = stream.broker().archive();
    this.originIndex = originIndex;
    this.origin = stream.getMetadata().getOrigins().get(originIndex);
    this.onConfirmed = onConfirmed;
    this.searchStart = origin.end();
    searchCheckpoint();
  }

  /**
   * Stores the continuation of the origin at {@code originIndex} again, if that can supply the
   * missing entry at {@code missingOffset}. The caller keeps searching for the entry meanwhile.
   */
  static Cancellable repairContinuation(StreamContext stream, int originIndex, long missingOffset) {
    if (originIndex < 0) {
      return Cancellable.NONE;
    }
    StreamMetadata metadata = stream.getMetadata();
    List<Origin> origins = metadata.getOrigins();
    LogPosition originEnd = origins.get(originIndex).end();
    LogPosition retainedStart = metadata.getRetainedStart();
    boolean hasOwnPrefix =
        originIndex == origins.size() - 1
            || origins
                .get(originIndex + 1)
                .clusterId()
                .equals(stream.broker().config().clusterId());
    boolean isOriginRetained =
        retainedStart.equals(LogPosition.FIRST) || retainedStart.index() < originEnd.index();
    return originEnd.offset() == missingOffset && hasOwnPrefix && isOriginRetained
        ? new ContinuationWriter(stream, originIndex, _ -> {})
        : Cancellable.NONE;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    request.cancel();
    if (repair != null) {
      repair.cancel();
    }
  }

  /** Reads the origin's last object, and earlier ones only until they include a checkpoint. */
  private void searchCheckpoint() {
    LogPosition retainedStart = stream.getMetadata().getRetainedStart();
    if (searchStart.index() <= retainedStart.index()) {
      startTail(retainedStart);
    } else {
      var lastEntry = new LogPosition(searchStart.index() - 1, searchStart.offset());
      request = archive.listKeys(stream.getStreamId(), lastEntry, this::handleKeys);
    }
  }

  private void handleKeys(List<ObjectKey> keys) {
    keys.stream()
        .filter(
            key ->
                key.start().index() < searchStart.index()
                    && searchStart.index() <= key.end().index())
        .map(ObjectKey::start)
        .max(Comparator.comparingLong(LogPosition::index))
        .ifPresentOrElse(this::startTail, this::handleMissingObject);
  }

  private void handleMissingObject() {
    if (repair == null) {
      repair = repairContinuation(stream, originIndex - 1, searchStart.offset());
    }
    scheduleSearch();
  }

  private void scheduleSearch() {
    request = stream.broker().eventLoop().schedule(RETRY_DELAY_NANOS, this::searchCheckpoint);
  }

  private void startTail(LogPosition objectStart) {
    LogPosition retainedStart = stream.getMetadata().getRetainedStart();
    searchStart = objectStart.index() > retainedStart.index() ? objectStart : retainedStart;
    tail = searchStart.equals(LogPosition.FIRST) ? new ArrayList<>() : null;
    readTail(searchStart);
  }

  private void readTail(LogPosition position) {
    if (!position.equals(origin.end())) {
      int maxBytes = stream.broker().tuning().fetchBytes();
      request = archive.read(stream.getStreamId(), position, maxBytes, this::handleEntries);
    } else if (tail == null) {
      searchCheckpoint();
    } else {
      storeContinuation(Continuation.create(stream.getStreamId(), tail, origin.getNextStart()));
    }
  }

  private void handleEntries(ByteBuf buffer) {
    ByteBuf entries = Unpooled.copiedBuffer(buffer);
    Entry entry;
    do {
      entry = Entry.read(entries);
      if (entry.getType() == EntryType.CHECKPOINT) {
        tail = new ArrayList<>();
      }
      if (tail != null) {
        tail.add(entry);
      }
    } while (entries.isReadable());
    readTail(entry.getNextPosition());
  }

  private void storeContinuation(Continuation continuation) {
    LogPosition end = continuation.end();
    request =
        archive.upload(
            stream.getStreamId(),
            continuation.start(),
            end,
            continuation.entries(),
            () -> confirmContinuation(continuation.start(), end));
  }

  private void confirmContinuation(LogPosition start, LogPosition end) {
    stream
        .broker()
        .bucket()
        .confirmObjects(
            stream.getStreamId(),
            start,
            end,
            listedEnd -> handleConfirmation(listedEnd.equals(end), end),
            _ -> handleConfirmation(/* isConfirmed= */ false, end));
  }

  private void handleConfirmation(boolean isConfirmed, LogPosition end) {
    if (isCancelled) {
      return;
    }
    if (isConfirmed) {
      onConfirmed.accept(end);
    } else {
      searchStart = origin.end();
      scheduleSearch();
    }
  }
}
