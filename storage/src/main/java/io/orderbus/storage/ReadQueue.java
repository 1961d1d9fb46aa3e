package io.orderbus.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.message.Command.ReadEntries;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result.EntriesRead;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.storage.PendingReads.Read;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Connection;
import io.orderbus.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@link PendingReads} on a few threads. A read waits while its connection has a backlog, so
 * that responses cannot pile up in front of sync notices.
 */
final class ReadQueue implements AutoCloseable {
  /** A thread and its buffers, which serve one read at a time. */
  private record Worker(IoThread thread, FileWindow window, ByteBuf entries) {}

  private static final Logger LOG = LoggerFactory.getLogger(ReadQueue.class);

  /**
   * The rest of the broker's timeout is for the read and its response. A queue that served older
   * reads would, once it is long, serve only those that their brokers have already repeated.
   */
  private static final long MAX_QUEUE_DELAY_NANOS = ReadEntries.TIMEOUT_NANOS / 2;

  private final List<Worker> workers = new ArrayList<>();
  private final Deque<Worker> idleWorkers = new ArrayDeque<>();
  private final EventLoop eventLoop;
  private final SegmentIndex index;
  private final Runnable onFileUnused;
  private final PendingReads pendingReads = new PendingReads();

  /** {@code onFileUnused} runs when a read ends whose file was trimmed meanwhile. */
  ReadQueue(
      String name,
      int threadCount,
      Disk disk,
      EventLoop eventLoop,
      SegmentIndex index,
      Runnable onFileUnused) {
    for (int number = 1; number <= threadCount; number++) {
      IoThread thread = disk.startThread(name + "-" + number, eventLoop);
      workers.add(new Worker(thread, new FileWindow(disk), Unpooled.buffer()));
    }
    idleWorkers.addAll(workers);
    this.eventLoop = eventLoop;
    this.index = index;
    this.onFileUnused = onFileUnused;
  }

  void submitRead(Connection connection, long requestId, ReadEntries request) {
    Read read = new Read(connection, requestId, request, eventLoop.getTimeNanos());
    if (pendingReads.tryAdd(read)) {
      startReads();
    } else {
      read.respond(
          Failure.createUnavailable(
              "%d reads with priority=%s are already queued"
                  .formatted(PendingReads.MAX_READS_PER_PRIORITY, request.priority())));
    }
  }

  void cancelReads(Connection connection) {
    pendingReads.removeReads(connection);
  }

  void startReads() {
    while (!idleWorkers.isEmpty()) {
      Read read = pendingReads.pollNext();
      if (read == null) {
        return;
      }
      findExtent(read.request())
          .ifPresentOrElse(
              extent -> startReadUnlessLate(read, extent), () -> respondNotFound(read));
    }
  }

  @Override
  public void close() {
    workers.forEach(worker -> worker.thread().close());
  }

  private Optional<Extent> findExtent(ReadEntries request) {
    return Optional.ofNullable(index.findSegment(request.streamId(), request.segmentId()))
        .flatMap(segment -> segment.findReadableExtent(request.position()));
  }

  private void respondNotFound(Read read) {
    ReadEntries request = read.request();
    read.respond(
        index.mayHaveUnindexedEntries(request.streamId(), request.segmentId())
            ? Failure.createUnavailable("an unreadable range may have the entry for " + request)
            : new Failure(ErrorCode.ENTRY_NOT_FOUND, "the target has no entry for " + request));
  }

  private void startReadUnlessLate(Read read, Extent extent) {
    long delayNanos = eventLoop.getTimeNanos() - read.arrivalNanos();
    // With a fixed limit, reads that are refused together are repeated together, and again only the
    // first of them is served.
    if (delayNanos > MAX_QUEUE_DELAY_NANOS / 2
        && delayNanos > Backoff.applyJitter(MAX_QUEUE_DELAY_NANOS, eventLoop.getRandom())) {
      read.respond(
          Failure.createUnavailable(
              "the read was queued for %d ms"
                  .formatted(TimeUnit.NANOSECONDS.toMillis(delayNanos))));
    } else {
      startRead(read, extent);
    }
  }

  private void startRead(Read read, Extent extent) {
    pendingReads.recordStart(read);
    Worker worker = idleWorkers.pop();
    ByteBuf entries = worker.entries();
    DataFile file = extent.getFile();
    file.pin();
    FileAccess access = extent.getReadAccess();
    EntrySource source = extent.createSource();
    EntryCollector collector =
        new EntryCollector(
            read.request(), entries.clear(), read.arrivalNanos(), eventLoop::getTimeNanos);
    worker
        .thread()
        .execute(
            () -> {
              try (FileWindow.Reader reader = worker.window().openReader(access)) {
                source.readEntries(reader, read.request().position(), collector);
              }
            },
            () -> {
              collector.getCorruption().ifPresent(e -> reportCorruption(extent, e));
              if (entries.isReadable()) {
                read.respond(new EntriesRead(entries));
              } else {
                respondNotFound(read);
              }
              finishRead(worker, file);
            },
            e -> {
              index.reportReadFailure(extent, e);
              // Another member may be able to read the next entry, and unable to read these.
              read.respond(
                  entries.isReadable()
                      ? new EntriesRead(entries)
                      : Failure.createUnavailable(
                          "cannot read %s: %s".formatted(access.path(), e)));
              finishRead(worker, file);
            });
  }

  private void reportCorruption(Extent extent, MalformedDataException cause) {
    if (extent.isTrimmed()) {
      // The extent is no copy, so the segment stays intact.
      LOG.warn("Found a corrupt trimmed entry: {}: {}", extent.getSegment(), cause.getMessage());
      extent.getFile().discardTrimmedExtents();
    } else {
      index.reportCorruption(extent.getSegment(), cause);
    }
  }

  private void finishRead(Worker worker, DataFile file) {
    idleWorkers.push(worker);
    file.unpin();
    if (!file.hasExtents()) {
      onFileUnused.run();
    }
    startReads();
  }
}
