package io.orderbus.broker.owner.mirror;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.ObjectKey;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.read.LogCursor;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.TruncateMirror;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Prepares the truncation of a failback. An origin ignores each object that passes its end, so this
 * stores the last entries before that end in objects of their own, one at a time.
 */
final class MirrorTruncation implements LogCursor.Visitor, Cancellable {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Comparator<LogPosition> BY_INDEX =
      Comparator.comparingLong(LogPosition::index);

  private final StreamContext stream;
  private final ChangeProposer proposer;
  private final LogPosition end;

  // The first entry that this attempt stores, and the next object so far.
  private LogPosition start;
  private LogPosition objectStart;
  private ByteBuf objectEntries = Unpooled.EMPTY_BUFFER;

  private Cancellable request = Cancellable.NONE;
  private boolean stored;
  private boolean cancelled;

  /** Starts the uploads. The log has the entries before {@code end}. */
  MirrorTruncation(StreamContext stream, ChangeProposer proposer, LogPosition end) {
    this.stream = stream;
    this.proposer = proposer;
    this.end = end;
    this.start = end;
    this.objectStart = end;
    startAttempt();
  }

  /** Call it at each tick. */
  void update() {
    if (stored) {
      proposer.propose(new TruncateMirror());
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    request.cancel();
  }

  @Override
  public boolean visit(Entry entry) {
    objectEntries.writeBytes(entry.bytes(), entry.bytes().readerIndex(), entry.getLength());
    LogPosition next = entry.getNextPosition();
    if (next.index() < end.index()
        && objectEntries.readableBytes() < stream.broker().tuning().checkpointBytes()) {
      return true;
    }
    request.cancel();
    request =
        stream
            .broker()
            .archive()
            .upload(stream.getStreamId(), objectStart, next, objectEntries, () -> readObject(next));
    return false;
  }

  private void startAttempt() {
    StreamMetadata metadata = stream.getMetadata();
    var offloadedEnd = new LogPosition(metadata.offloadedIndex() + 1, metadata.offloadedOffset());
    if (offloadedEnd.index() <= end.index()) {
      startUploads(offloadedEnd);
    } else if (end.equals(LogPosition.FIRST)) {
      startUploads(end);
    } else {
      var lastEntry = new LogPosition(end.index() - 1, end.offset());
      request =
          stream.broker().archive().listKeys(stream.getStreamId(), lastEntry, this::handleKeys);
    }
  }

  /**
   * Every entry before the first object that has the last one is in an object that ends earlier.
   */
  private void handleKeys(List<ObjectKey> keys) {
    keys.stream()
        .filter(key -> key.start().index() < end.index() && key.end().index() >= end.index())
        .map(ObjectKey::start)
        .min(BY_INDEX)
        .ifPresentOrElse(this::startUploads, this::retryLater);
  }

  private void startUploads(LogPosition first) {
    start = Stream.of(first, stream.getMetadata().getRetainedStart()).max(BY_INDEX).orElseThrow();
    if (start.equals(end)) {
      handleConfirmation(end);
    } else {
      readObject(start);
    }
  }

  private void readObject(LogPosition position) {
    if (position.equals(end)) {
      stream
          .broker()
          .bucket()
          .confirmObjects(
              stream.getStreamId(), start, end, this::handleConfirmation, _ -> retryLater());
      return;
    }
    objectStart = position;
    objectEntries = Unpooled.buffer();
    LogCursor cursor = stream.reader().openCursor(position, this, this::retryLater);
    request = cursor;
    cursor.resume();
  }

  private void handleConfirmation(LogPosition listedEnd) {
    if (!listedEnd.equals(end)) {
      retryLater();
    } else if (!cancelled) {
      stored = true;
      stream.timer().requestTick();
    }
  }

  private void retryLater() {
    if (!cancelled) {
      request = stream.broker().eventLoop().schedule(RETRY_DELAY_NANOS, this::startAttempt);
    }
  }
}
