package io.orderbus.storage;

import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.BatchHeaders;
import io.orderbus.protocol.log.EntryType;
import io.orderbus.protocol.message.Command.FenceSegment;
import io.orderbus.protocol.message.Command.GetWatermark;
import io.orderbus.protocol.message.Command.ListCopies;
import io.orderbus.protocol.message.Command.LocateEntry;
import io.orderbus.protocol.message.Command.PingTarget;
import io.orderbus.protocol.message.Command.ProbeTarget;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.Command.ReadTargetRights;
import io.orderbus.protocol.message.Command.RecordVersion;
import io.orderbus.protocol.message.Message;
import io.orderbus.protocol.message.Message.Request;
import io.orderbus.protocol.message.Message.Response;
import io.orderbus.protocol.message.Readability;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.CopiesListed;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.message.Result.SegmentStatus;
import io.orderbus.protocol.message.Result.TargetStatus;
import io.orderbus.protocol.message.SpaceLevel;
import io.orderbus.protocol.message.TargetMessage.DiscardSegment;
import io.orderbus.protocol.message.TargetMessage.ForwardingStatus;
import io.orderbus.protocol.message.TargetMessage.RejectReason;
import io.orderbus.protocol.message.TargetMessage.ReserveSessions;
import io.orderbus.protocol.message.TargetMessage.ResumeSegment;
import io.orderbus.protocol.message.TargetMessage.SetForwarding;
import io.orderbus.protocol.message.TargetMessage.SpaceLow;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.protocol.message.TargetMessage.StoreRejected;
import io.orderbus.protocol.message.TargetMessage.WatchLevel;
import io.orderbus.protocol.message.TargetMessage.WatchStream;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.storage.index.StoredStream;
import io.orderbus.storage.wal.WalWriter;
import io.orderbus.transport.Connection;
import io.orderbus.transport.ConnectionHandler;
import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers brokers: stores entries, fences segments, and passes on probes and reads. */
final class TargetService implements ConnectionHandler {
  private static final Logger LOG = LoggerFactory.getLogger(TargetService.class);

  private final SegmentStore store;
  private final RightsStore rights;
  private final EntryForwarder forwarder;
  private final WriteCredits credits;
  private final long bootId;
  private final EventLoop eventLoop;
  private final long startNanos;
  private final BatchHeaders batchHeaders = new BatchHeaders();
  private boolean hadSpace = true;

  TargetService(
      EventLoop eventLoop,
      SegmentStore store,
      RightsStore rights,
      EntryForwarder forwarder,
      long bootId) {
    this.rights = rights;
    this.forwarder = forwarder;
    this.store = store;
    this.bootId = bootId;
    this.eventLoop = eventLoop;
    this.startNanos = eventLoop.getTimeNanos();
    store.recordBootId(bootId);
    this.credits = new WriteCredits(eventLoop, store::mustDeferEntries, this::handleEntry);
    // The brokers' probes cause writes, so this also notices when spill becomes full or fails.
    store.getWriter().addProgressListener(credits::handleQueueChange);
  }

  @Override
  public void handleOpen(Connection connection) {
    LOG.debug("Accepted a connection from {}", connection.getPeer());
  }

  @Override
  public void handleMessage(Connection connection, Message message) {
    switch (message) {
      case StoreEntry request -> {
        checkEntry(request);
        if (connection.getPeer().role() == Role.STORAGE) {
          storeForwardedEntry(connection.getPeer().nodeId(), request);
        } else {
          // The other members need not wait for this one's disk, or share its lack of space.
          forwarder.forwardEntry(connection, request);
          credits.submitEntry(connection, request);
        }
      }
      case SetForwarding request -> forwarder.setDestinations(connection, request);
      case ResumeSegment request -> resumeSegment(connection, request);
      case Request(long requestId, PingTarget _) ->
          createResponder(connection, requestId, this::getTargetStatus).handleCompletion(true);
      case DiscardSegment(int streamId, long segmentId) ->
          store.discardSegment(streamId, segmentId);
      case ReserveSessions request -> store.reserveSessions(request);
      case WatchStream(int streamId, WatchLevel level) ->
          store.getIndex().setWatchLevel(connection, streamId, level);
      case Request(long requestId, ProbeTarget _) ->
          store
              .getWriter()
              .waitForNextWrite(createResponder(connection, requestId, this::getTargetStatus));
      case Request(long requestId, FenceSegment fence) -> {
        StoredStream stream = store.getIndex().getOrCreateStream(fence.streamId());
        stream.raiseFence(fence.epoch());
        store
            .getWriter()
            .waitForQueuedEntries(
                createResponder(
                    connection, requestId, () -> getSegmentStatus(stream, fence.segmentId())));
      }
      case Request(long requestId, ReadEntries read) ->
          store.getReadQueue(read.urgent()).submitRead(connection, requestId, read);
      case Request(long requestId, LocateEntry locate) ->
          store
              .getLocator()
              .locateEntry(locate, result -> connection.send(new Response(requestId, result)));
      case Request(long requestId, ListCopies list) ->
          connection.send(new Response(requestId, listCopies(list)));
      case Request(long requestId, GetWatermark(int streamId)) ->
          connection.send(
              new Response(requestId, new Result.WatermarkFound(store.getOffloadedEnd(streamId))));
      case Request(long requestId, RecordVersion(long expectedVersion, long version)) -> {
        store.compareAndRaiseStreamVersion(expectedVersion, version);
        connection.send(
            new Response(
                requestId,
                new Result.VersionRecorded(store.getDiskId(), store.getStreamVersion())));
      }
      case Request(long requestId, ReadTargetRights read) ->
          connection.send(new Response(requestId, rights.readRights(read, store.getDiskId())));
      case Request request -> throw MalformedDataException.createUnexpected(request.command());
      default -> throw MalformedDataException.createUnexpected(message);
    }
  }

  @Override
  public void handleWritable(Connection connection) {
    store.getReadQueue(true).startReads();
    store.getReadQueue(false).startReads();
  }

  @Override
  public void handleClose(Connection connection, String reason, boolean timedOut) {
    LOG.debug("A connection closed: {}", reason);
    credits.removeSender(connection);
    forwarder.removeOwner(connection);
    store.getIndex().removeWatcher(connection);
    store.getReadQueue(true).cancelReads(connection);
    store.getReadQueue(false).cancelReads(connection);
  }

  private void resumeSegment(Connection connection, ResumeSegment request) {
    StoredStream stream = store.getIndex().getOrCreateStream(request.streamId());
    StoredSegment segment = stream.findSegment(request.segmentId());
    if (Segment.getEpoch(request.segmentId()) < stream.getFenceEpoch()
        || stream.isObsolete(request.segmentId())) {
      connection.send(
          new StoreRejected(request.streamId(), request.segmentId(), RejectReason.FENCED));
    } else if (segment != null && segment.getRunNumber() == store.getRunNumber()) {
      segment.setConnection(connection);
      segment.reportSyncedIndex();
    }
  }

  private static void checkEntry(StoreEntry request) {
    long index = request.entry().verify().getIndex();
    if (request.entry().getType() == EntryType.BATCH_HEADERS) {
      throw new MalformedDataException("entry index=%d lacks its records".formatted(index));
    }
    if (request.firstIndex() < 0 || index < request.firstIndex() || index == Long.MAX_VALUE) {
      throw new MalformedDataException(
          "entry index=%d is invalid with firstIndex=%d".formatted(index, request.firstIndex()));
    }
  }

  private void handleEntry(Connection connection, StoreEntry request) {
    RejectReason reason = storeEntry(connection, request);
    if (reason != null) {
      connection.send(new StoreRejected(request.streamId(), request.segmentId(), reason));
    } else if (store.getSpaceLevel() != SpaceLevel.AVAILABLE) {
      connection.send(new SpaceLow(store.getSpaceLevel()));
    }
  }

  /**
   * Drops an entry that it cannot store at once, so a forwarder needs no credit. The owner then
   * sends its own copy, and learns the reason. So a target can neither raise a fence nor create a
   * segment on another.
   */
  private void storeForwardedEntry(String senderId, StoreEntry request) {
    StoredStream stream = store.getIndex().getOrCreateStream(request.streamId());
    StoredSegment segment = stream.findSegment(request.segmentId());
    if (segment == null
        || segment.getAcceptedIndex() == StoredSegment.NO_INDEX
        || request.targetBootId() != bootId
        || Segment.getEpoch(request.segmentId()) < stream.getFenceEpoch()
        || findDefect(segment) != null) {
      return;
    }
    if (stream.isNonMember(request.segmentId(), senderId)) {
      throw new MalformedDataException(
          "permission denied: target %s is no member of %s".formatted(senderId, segment));
    }
    long index = request.entry().getIndex();
    if (index != segment.getAcceptedIndex() + 1 || credits.isBlocked()) {
      reportForwarding(segment, index, /* contiguous= */ index <= segment.getAcceptedIndex());
    } else if (acceptEntry(stream, segment, request) == null) {
      segment.setForwardedIndex(index);
      if (store.getSpaceLevel() != SpaceLevel.AVAILABLE) {
        segment.sendToWriter(new SpaceLow(store.getSpaceLevel()));
      }
    }
  }

  private static void reportForwarding(StoredSegment segment, long index, boolean contiguous) {
    segment.sendToWriter(
        new ForwardingStatus(segment.getStreamId(), segment.getSegmentId(), index, contiguous));
  }

  /** Returns null if the entry is queued or was accepted before, and otherwise why it is not. */
  private @Nullable RejectReason storeEntry(Connection connection, StoreEntry request) {
    if (request.targetBootId() != bootId) {
      return RejectReason.WRONG_BOOT_ID;
    }
    StoredStream stream = store.getIndex().getOrCreateStream(request.streamId());
    int epoch = Segment.getEpoch(request.segmentId());
    if (epoch < stream.getFenceEpoch()) {
      return RejectReason.FENCED;
    }
    stream.raiseFence(epoch);
    StoredSegment segment = stream.findSegment(request.segmentId());
    if (segment == null) {
      if (stream.isObsolete(request.segmentId())) {
        return RejectReason.FENCED;
      }
      segment = stream.getOrCreateSegment(request.segmentId(), store.getRunNumber());
    }
    return appendEntry(connection, stream, segment, request);
  }

  private @Nullable RejectReason appendEntry(
      Connection connection, StoredStream stream, StoredSegment segment, StoreEntry request) {
    RejectReason defect = findDefect(segment);
    if (defect != null) {
      return defect;
    }
    long index = request.entry().getIndex();
    long nextIndex =
        segment.getAcceptedIndex() == StoredSegment.NO_INDEX
            ? request.firstIndex()
            : segment.getAcceptedIndex() + 1;
    if (index > nextIndex) {
      return RejectReason.GAP;
    }
    segment.setConnection(connection);
    if (index < nextIndex) {
      if (index <= segment.getForwardedIndex()) {
        reportForwarding(segment, index, /* contiguous= */ true);
      }
      segment.reportSyncedIndex();
      return null;
    }
    return acceptEntry(stream, segment, request);
  }

  /** Returns why {@code segment} can take no entry at all, or null. */
  private @Nullable RejectReason findDefect(StoredSegment segment) {
    if (segment.getRunNumber() != store.getRunNumber()) {
      return RejectReason.WRONG_BOOT_ID;
    }
    // A corrupt replica cannot prove the segment's end to a takeover, so its owner must roll.
    return segment.isWriteFailed() || segment.isCorrupt() ? RejectReason.DISK_FAILED : null;
  }

  private @Nullable RejectReason acceptEntry(
      StoredStream stream, StoredSegment segment, StoreEntry request) {
    RejectReason reason = store.appendEntry(segment, request);
    if (reason == null) {
      segment.setAcceptedIndex(request.entry().getIndex());
      stream.relayEntry(request, batchHeaders);
    }
    return reason;
  }

  private static WalWriter.Waiter createResponder(
      Connection connection, long requestId, Supplier<Result> result) {
    return synced ->
        connection.send(
            new Response(
                requestId,
                synced ? result.get() : Failure.createUnavailable("the target cannot sync")));
  }

  private Result getTargetStatus() {
    boolean hasSpace = store.hasSpace();
    if (hadSpace && !hasSpace) {
      LOG.warn("Only the WAL's reserve is free: spill is full or failing");
    } else if (hasSpace && !hadSpace) {
      LOG.info("The WAL has space again");
    }
    hadSpace = hasSpace;
    return new TargetStatus(
        store.getDiskId(),
        bootId,
        store.getSpaceLevel(),
        store.getFreeBytes(),
        store.isReadable(),
        store.getIndex().getCorruptionCount(),
        TimeUnit.NANOSECONDS.toMillis(eventLoop.getTimeNanos() - startNanos));
  }

  private Result getSegmentStatus(StoredStream stream, long segmentId) {
    if (stream.isObsolete(segmentId)) {
      // Its entries are deleted, so a status would wrongly claim that there never were any.
      return Failure.createUnavailable(
          "segmentId=%s has left the chain".formatted(Segment.formatId(segmentId)));
    }
    StoredSegment segment = stream.findSegment(segmentId);
    boolean intact = store.getIndex().isIntact(stream, segmentId);
    Readability readability = store.getIndex().getReadability(stream, segmentId);
    if (segment == null) {
      long none = StoredSegment.NO_INDEX;
      return new SegmentStatus(store.getDiskId(), bootId, intact, none, none, none, 0, readability);
    }
    return new SegmentStatus(
        store.getDiskId(),
        bootId,
        intact,
        segment.getSyncedIndex(),
        segment.getCommitIndex(),
        segment.getCheckpointIndex(),
        segment.getUntrimmedBytes(),
        readability);
  }

  /** A header is no entry of the log, and raises the checkpoint index to its own. */
  private CopiesListed listCopies(ListCopies request) {
    return new CopiesListed(
        store
            .getIndex()
            .streamSegments()
            .filter(segment -> segment.getStreamId() == request.streamId())
            .filter(segment -> segment.getSegmentId() > request.openSegmentId())
            .filter(segment -> segment.getCheckpointIndex() == 0)
            .map(
                segment ->
                    new CopiesListed.Copy(
                        segment.getSegmentId(),
                        Math.min(segment.getSyncedIndex(), segment.getCommitIndex())))
            .toList());
  }
}
