package io.orderbus.broker.owner.takeover;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.archive.Archive;
import io.orderbus.archive.ObjectKey;
import io.orderbus.archive.StreamDescriptor;
import io.orderbus.broker.log.Continuation;
import io.orderbus.broker.owner.proposal.ChangeProposer;
import io.orderbus.broker.role.StreamContext;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.StreamChange.AdvanceWatermark;
import io.orderbus.protocol.metadata.Origin;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.transport.Cancellable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The first half of a takeover without a segment, which follows an {@link Origin}: installs the
 * checkpoint at the watermark. After an accepted loss, the watermark is still at the origin's end,
 * so it first stores the {@link Continuation}. Every owner derives the same one.
 */
public final class ArchiveRecovery implements LogRecovery {
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final StreamContext stream;
  private final Archive archive;
  private final ChangeProposer proposer;
  private final Origin origin;
  private final Runnable onRecovered;

  /** The origin's entries from the last checkpoint that was read, or from its first entry. */
  private @Nullable List<Entry> tail;

  /** No entry from here to the origin's end is a checkpoint, unless {@code tail} starts with it. */
  private LogPosition searchStart;

  private @Nullable AdvanceWatermark proposal;
  private boolean isUnconfirmed;
  private Cancellable request = Cancellable.NONE;

  public ArchiveRecovery(StreamContext stream, ChangeProposer proposer, Runnable onRecovered) {
    this.stream = stream;
    this.archive = stream.broker().archive();
    this.proposer = proposer;
    this.origin = stream.getMetadata().getOrigins().getLast();
    this.onRecovered = onRecovered;
    this.searchStart = origin.end();
    if (hasContinuation()) {
      readCheckpoint();
    } else {
      // Without the origin in the bucket, the continuation would seem to follow a gap.
      var descriptor =
          StreamDescriptor.of(stream.broker().config().clusterId(), stream.getMetadata());
      request = archive.storeConfirmedDescriptor(descriptor, this::searchCheckpoint);
    }
  }

  /** Returns whether the log lacks a checkpoint that only the object store has. */
  public static boolean isNeeded(StreamContext stream) {
    StreamMetadata metadata = stream.getMetadata();
    return metadata.isContinuedFromObjects()
        && stream.log().getCommitIndex() < metadata.getOrigins().getLast().getNextStart().index();
  }

  @Override
  public void update() {
    if (isUnconfirmed) {
      isUnconfirmed = false;
      searchStart = origin.end();
      searchCheckpoint();
    }
    if (proposal == null) {
      return;
    }
    if (hasContinuation()) {
      proposal = null;
      readCheckpoint();
    } else {
      proposer.propose(proposal);
    }
  }

  @Override
  public void cancel() {
    request.cancel();
  }

  private boolean hasContinuation() {
    return stream.getMetadata().offloadedIndex() >= origin.getNextStart().index();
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
        .ifPresentOrElse(
            this::startTail,
            () ->
                request =
                    stream
                        .broker()
                        .eventLoop()
                        .schedule(RETRY_DELAY_NANOS, this::searchCheckpoint));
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
            listedEnd -> {
              isUnconfirmed = !listedEnd.equals(end);
              if (!isUnconfirmed) {
                proposal = new AdvanceWatermark(end.index() - 1, end.offset());
              }
            },
            _ -> isUnconfirmed = true);
  }

  private void readCheckpoint() {
    StreamMetadata metadata = stream.getMetadata();
    request =
        archive.read(
            metadata.streamId(),
            new LogPosition(metadata.offloadedIndex(), metadata.offloadedOffset()),
            /* maxBytes= */ 1,
            entries -> {
              stream.log().installCheckpoint(Entry.read(entries.slice()));
              onRecovered.run();
            });
  }
}
