package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the index ranges in front of one cursor from the targets, several at a time. It is only an
 * optimization: it retries nothing, and the cursor fetches whatever is absent here. See
 * journal/catch-up-reads.md.
 */
final class ReadAhead {
  /**
   * Three for each member. Together they hold about one object, which is what offload needs next.
   */
  private static final int MAX_RANGE_COUNT = 9;

  /** A tail reader must outrun its stream, while busy loops lengthen the round trip. */
  private static final int MAX_TAIL_RANGE_COUNT = 24;

  /** Entries that stay unread for this long are discarded, so a stuck cursor holds no buffer. */
  private static final long UNREAD_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final class Range {
    final WorkClass workClass;

    /** Inclusive. It is lowered if the target returns less. */
    long lastIndex;

    /** The read, and after it the timer that discards unread entries. */
    Cancellable pending = Cancellable.NONE;

    @Nullable ByteBuf entries;

    Range(WorkClass workClass) {
      this.workClass = workClass;
    }
  }

  private final LogReader reader;
  private final EventLoop eventLoop;
  private final BackgroundScheduler scheduler;

  /** Disjoint ranges by their first index. Each holds one of the scheduler's buffers. */
  private final NavigableMap<Long, Range> ranges = new TreeMap<>();

  /** Grows only while the cursor waits, so a slow reader has few ranges. */
  private int maxRangeCount;

  /** The first index that the cursor neither holds nor has visited. */
  private long startIndex;

  private WorkClass workClass = WorkClass.CATCH_UP;
  private long meanEntryBytes = 1;
  private @Nullable Runnable onProgress;

  ReadAhead(LogReader reader, EventLoop eventLoop, BackgroundScheduler scheduler) {
    this.reader = reader;
    this.eventLoop = eventLoop;
    this.scheduler = scheduler;
  }

  /** Sets the class of later reads. */
  void setWorkClass(WorkClass workClass) {
    this.workClass = workClass;
  }

  /**
   * Returns the entries from {@code position} on, if they have arrived. The caller releases them.
   */
  @Nullable ByteBuf takeEntries(LogPosition position) {
    startIndex = position.index();
    while (!ranges.isEmpty() && ranges.firstEntry().getValue().lastIndex < position.index()) {
      discardRange(ranges.pollFirstEntry().getValue());
    }
    Map.Entry<Long, Range> first = ranges.floorEntry(position.index());
    ByteBuf entries = first == null ? null : first.getValue().entries;
    if (entries == null) {
      return null;
    }
    for (long index = first.getKey(); index < position.index(); index++) {
      Entry.read(entries);
    }
    // The read was by index alone, so its offsets are not checked yet.
    if (!position.isAt(Entry.read(entries.duplicate()))) {
      clear();
      return null;
    }
    entries.retain();
    discardRange(ranges.pollFirstEntry().getValue());
    startIndex = first.getValue().lastIndex + 1;
    startReads();
    return entries;
  }

  /**
   * Returns whether {@code position}, for which {@link #takeEntries} returned null, is being read.
   * If so, {@code onProgress} runs once in a later task, when a read has ended.
   */
  boolean awaitEntries(LogPosition position, Runnable onProgress) {
    if (ranges.floorKey(position.index()) == null) {
      return false;
    }
    this.onProgress = onProgress;
    extendWindow();
    return true;
  }

  /** Reads what follows {@code entries}, which the cursor had to fetch itself. */
  void startAfter(ByteBuf entries) {
    startIndex = measureEntries(entries) + 1;
    extendWindow();
  }

  void cancel() {
    onProgress = null;
    clear();
  }

  private void extendWindow() {
    int limit = workClass == WorkClass.TAIL_FETCH ? MAX_TAIL_RANGE_COUNT : MAX_RANGE_COUNT;
    maxRangeCount = Math.min(maxRangeCount + 1, limit);
    startReads();
  }

  /** Fills the gaps that short responses have left, and then continues after the last range. */
  private void startReads() {
    long index = startIndex;
    while (ranges.size() < maxRangeCount) {
      Map.Entry<Long, Range> previous = ranges.floorEntry(index);
      if (previous != null && previous.getValue().lastIndex >= index) {
        index = previous.getValue().lastIndex + 1;
      } else if (reader.mayBeOnTargets(index) && scheduler.tryAcquireBuffer(workClass)) {
        startRead(index);
      } else {
        return;
      }
    }
  }

  private void startRead(long firstIndex) {
    // Half of the largest response, so that it is rarely short when entries get larger.
    long entryCount = Math.max(1, reader.getMaxFetchBytes() / 2 / meanEntryBytes);
    Long nextIndex = ranges.higherKey(firstIndex);
    Range range = new Range(workClass);
    range.lastIndex =
        Math.min(firstIndex + entryCount, nextIndex == null ? Long.MAX_VALUE : nextIndex) - 1;
    ranges.put(firstIndex, range);
    range.pending =
        reader.readRange(
            workClass,
            firstIndex,
            range.lastIndex,
            entries -> handleEntries(range, entries),
            this::clear);
  }

  private void handleEntries(Range range, ByteBuf entries) {
    range.entries = entries;
    range.lastIndex = measureEntries(entries);
    range.pending = eventLoop.schedule(UNREAD_TIMEOUT_NANOS, this::clear);
    startReads();
    reportProgress();
  }

  /** Updates {@code meanEntryBytes}, and returns the index of the last entry. */
  private long measureEntries(ByteBuf entries) {
    ByteBuf remaining = entries.duplicate();
    long entryCount = 0;
    long lastIndex = 0;
    for (; remaining.isReadable(); entryCount++) {
      lastIndex = Entry.read(remaining).getIndex();
    }
    meanEntryBytes = entries.readableBytes() / entryCount;
    return lastIndex;
  }

  private void clear() {
    ranges.values().forEach(this::discardRange);
    ranges.clear();
    maxRangeCount = 0;
    reportProgress();
  }

  private void discardRange(Range range) {
    range.pending.cancel();
    if (range.entries != null) {
      range.entries.release();
    }
    scheduler.releaseBuffers(range.workClass, 1);
  }

  private void reportProgress() {
    Runnable callback = onProgress;
    onProgress = null;
    if (callback != null) {
      callback.run();
    }
  }
}
