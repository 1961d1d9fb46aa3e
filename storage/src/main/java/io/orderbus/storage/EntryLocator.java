package io.orderbus.storage;

import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.Command.LocateEntry;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.EntryLocated;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.DataFile;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.transport.EventLoop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the first valid entry of a segment from a position on, which is where a gap ends. */
final class EntryLocator implements AutoCloseable {
  private static final int MAX_PENDING_READS = 256;

  private static final class FirstEntry implements EntrySource.Visitor {
    @Nullable LogPosition position;

    @Override
    public boolean visitEntry(Entry entry) {
      position = new LogPosition(entry.getIndex(), entry.getBaseOffset());
      return false;
    }

    @Override
    public boolean visitCorruption(MalformedDataException cause) {
      return true;
    }
  }

  private final SegmentIndex index;
  private final Runnable onFileUnused;
  private final IoThread thread;
  private final FileWindow window;
  private int pendingReadCount;

  /** {@code onFileUnused} runs when a read ends whose file was trimmed meanwhile. */
  EntryLocator(Disk disk, EventLoop eventLoop, SegmentIndex index, Runnable onFileUnused) {
    this.index = index;
    this.onFileUnused = onFileUnused;
    this.thread = disk.startThread("entry-locator", eventLoop);
    this.window = new FileWindow(disk);
  }

  void locateEntry(LocateEntry request, Consumer<Result> callback) {
    if (pendingReadCount >= MAX_PENDING_READS) {
      callback.accept(
          Failure.createUnavailable(MAX_PENDING_READS + " searches are already queued"));
    } else {
      // A range that is indexed during the search may have an entry that the search has passed.
      boolean isPartial = index.mayHaveUnindexedEntries(request.streamId(), request.segmentId());
      searchSegment(
          index.findSegment(request.streamId(), request.segmentId()),
          request.position(),
          result ->
              callback.accept(
                  isPartial && !isAtPosition(result, request.position())
                      ? Failure.createUnavailable(
                          "an unreadable range may have the entry for " + request)
                      : result));
    }
  }

  @Override
  public void close() {
    thread.close();
  }

  private static boolean isAtPosition(Result result, LogPosition position) {
    return result instanceof EntryLocated(LogPosition found)
        && !position.isWithin(found.index() - 1, found.offset());
  }

  private void searchSegment(
      @Nullable StoredSegment segment, LogPosition start, Consumer<Result> callback) {
    Extent extent = segment == null ? null : segment.findExtent(start).orElse(null);
    if (extent == null) {
      callback.accept(
          new Failure(ErrorCode.ENTRY_NOT_FOUND, "the target has no entry from " + start));
      return;
    }
    DataFile file = extent.getFile();
    FileAccess access = extent.getReadAccess();
    EntrySource source = extent.createSource();
    LogPosition nextStart = LogPosition.atIndex(extent.getLastIndex() + 1);
    FirstEntry first = new FirstEntry();
    file.pin();
    pendingReadCount++;
    thread.execute(
        () -> {
          try (FileWindow.Reader reader = window.openReader(access)) {
            source.readEntries(reader, start, first);
          }
        },
        () -> {
          finishRead(file);
          if (first.position == null) {
            searchSegment(segment, nextStart, callback);
          } else {
            callback.accept(new EntryLocated(first.position));
          }
        },
        e -> {
          finishRead(file);
          callback.accept(
              Failure.createUnavailable("cannot read %s: %s".formatted(access.path(), e)));
        });
  }

  private void finishRead(DataFile file) {
    pendingReadCount--;
    file.unpin();
    if (!file.hasExtents()) {
      onFileUnused.run();
    }
  }
}
