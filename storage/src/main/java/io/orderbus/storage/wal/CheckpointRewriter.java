package io.orderbus.storage.wal;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.orderbus.node.disk.Disk;
import io.orderbus.node.disk.IoThread;
import io.orderbus.protocol.MalformedDataException;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.message.TargetMessage.StoreEntry;
import io.orderbus.storage.file.FileAccess;
import io.orderbus.storage.file.FileWindow;
import io.orderbus.storage.index.EntrySource;
import io.orderbus.storage.index.Extent;
import io.orderbus.storage.index.SegmentIndex;
import io.orderbus.storage.index.StoredSegment;
import io.orderbus.transport.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the WAL files that hold only the last checkpoints of idle streams, which are never trimmed,
 * by appending those to the WAL again. That needs no spill space. A checkpoint is rewritten only
 * while it is its segment's last entry, so a segment's frames stay in log order.
 */
public final class CheckpointRewriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointRewriter.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The rewrite of one extent. Only the event loop uses {@code segment}. */
  private static final class Rewrite implements EntrySource.Visitor {
    final StoredSegment segment;
    final EntrySource entries;
    final LogPosition position;
    @Nullable Entry checkpoint;
    @Nullable MalformedDataException corruption;

    Rewrite(Extent extent) {
      segment = extent.getSegment();
      entries = extent.createSource();
      position = LogPosition.atIndex(extent.getLastIndex());
    }

    @Override
    public boolean visitEntry(Entry entry) {
      checkpoint = new Entry(Unpooled.wrappedBuffer(ByteBufUtil.getBytes(entry.bytes())));
      return false;
    }

    @Override
    public boolean visitCorruption(MalformedDataException cause) {
      corruption = cause;
      return false;
    }
  }

  private final EventLoop eventLoop;
  private final SegmentIndex index;
  private final WalPool pool;
  private final WalWriter writer;
  private final IoThread thread;
  private final FileWindow window;
  private boolean busy;

  public CheckpointRewriter(
      Disk disk, EventLoop eventLoop, SegmentIndex index, WalPool pool, WalWriter writer) {
    this.eventLoop = eventLoop;
    this.index = index;
    this.pool = pool;
    this.writer = writer;
    this.thread = disk.startThread("checkpoint-rewriter", eventLoop);
    this.window = new FileWindow(disk);
    pool.addListener(this::rewriteNextFile);
    eventLoop.scheduleRepeating(RETRY_INTERVAL_NANOS, this::rewriteNextFile);
  }

  @Override
  public void close() {
    thread.close();
  }

  private void rewriteNextFile() {
    if (!busy) {
      pool.getSealedFiles().stream()
          .map(WalFile.class::cast)
          .filter(this::shouldRewrite)
          .findFirst()
          .ifPresent(this::readCheckpoints);
    }
  }

  private boolean shouldRewrite(WalFile file) {
    // The limit makes every rewrite gain space. A dense file is rewritten only if space is needed.
    int maxBytes = file.getRecord().sizeBytes() / (pool.isBelowLowWatermark() ? 2 : 8);
    return !file.isMoving()
        && file.isIndexed()
        && pool.isDueForReuse(file)
        && file.getExtents().stream().map(Extent::getSegment).allMatch(CheckpointRewriter::isIdle)
        && file.getExtents().stream()
                .mapToLong(extent -> WalFormat.FRAME_HEADER_BYTES + extent.getUntrimmedBytes())
                .sum()
            <= maxBytes;
  }

  /** Returns whether this run has written {@code segment}, and only its last entry is untrimmed. */
  private static boolean isIdle(StoredSegment segment) {
    return segment.getAcceptedIndex() == segment.getTrimIndex()
        && !segment.isWriteFailed()
        && !segment.isCorrupt();
  }

  private void readCheckpoints(WalFile file) {
    FileAccess access = file.getCopyAccess();
    List<Rewrite> rewrites = file.getExtents().stream().map(Rewrite::new).toList();
    busy = true;
    file.setMoving(true);
    file.pin();
    thread.execute(
        () -> {
          try (FileWindow.Reader reader = window.openReader(access)) {
            for (Rewrite rewrite : rewrites) {
              rewrite.entries.readEntries(reader, rewrite.position, rewrite);
            }
          }
        },
        () -> {
          rewrites.forEach(this::appendCheckpoint);
          writer.waitForQueuedEntries(_ -> eventLoop.execute(() -> finishFile(file)));
        },
        e -> {
          LOG.warn("Cannot rewrite the checkpoints of {}: {}", file.getPath(), e.toString());
          finishFile(file);
        });
  }

  private void appendCheckpoint(Rewrite rewrite) {
    StoredSegment segment = rewrite.segment;
    if (rewrite.corruption != null) {
      index.reportCorruption(segment, rewrite.corruption);
    } else if (rewrite.checkpoint != null
        && isIdle(segment)
        && segment.getAcceptedIndex() == rewrite.position.index()) {
      // A rejected checkpoint stays in its file.
      writer.appendEntry(
          segment,
          new StoreEntry(
              segment.getStreamId(),
              segment.getSegmentId(),
              /* targetBootId= */ 0,
              /* firstIndex= */ 0,
              segment.getCommitIndex(),
              segment.getCheckpointIndex(),
              /* soleSegment= */ false,
              rewrite.checkpoint));
    }
  }

  private void finishFile(WalFile file) {
    busy = false;
    file.unpin();
    file.setMoving(false);
    pool.reclaimFiles();
    if (!file.hasExtents()) {
      rewriteNextFile();
    }
  }
}
