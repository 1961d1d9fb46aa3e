package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.node.background.BackgroundScheduler;
import io.orderbus.node.background.WorkClass;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.protocol.log.UnreadableRange;
import io.orderbus.transport.Cancellable;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Passes a stream's committed entries to a visitor in order, from wherever they are stored. */
public final class LogCursor implements Cancellable {
  /** Receives a cursor's entries. */
  @FunctionalInterface
  public interface Visitor {
    /**
     * Handles the next entry, which is valid during the call. Returns false to pause the cursor
     * after it. May cancel the cursor, which ends the validity of the entry.
     */
    boolean visit(Entry entry);

    /** Returns false to pause the cursor before the next entry, and before its fetch. */
    default boolean prepareVisit() {
      return true;
    }

    /** Returns false to pause the cursor before {@code entry}, which it then offers again. */
    default boolean admitEntry(Entry entry) {
      return true;
    }
  }

  /** How much a call of {@link #resume} reads before it lets the event loop do other work. */
  private static final int MAX_RESUME_BYTES = 1 << 20;

  /** Bounds the burst that follows a pause or a fetch. */
  private static final int MAX_BUDGET_RECORDS = 8192;

  /** A long read fetches up to this multiple of the first size, to outrun a busy stream. */
  static final int MAX_FETCH_SCALE = 4;

  /** A longer pause releases the fetched entries, so that stuck readers hold no memory. */
  private static final long PAUSE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * A reader is a replay if it is behind by more than this multiple of the stream's cached records.
   * Unlike a lag in time, that is known before its first fetch.
   */
  private static final int REPLAY_LAG_FACTOR = 32;

  /**
   * A reader that starts within this multiple is a tail reader. The factor exceeds 1, because one
   * that lags subscribes again on another connection, and a client of wire version 3 does not mark
   * it.
   */
  private static final int TAIL_LAG_FACTOR = 4;

  private final StreamLog log;
  private final LogReader reader;
  private final ReadAhead readAhead;
  private final WorkClass workClass;
  private final BiConsumer<WorkClass, BackgroundScheduler.Task> scheduler;
  private final int stepBytes;
  private final Visitor visitor;
  private final Runnable onExpired;
  private final Consumer<UnreadableRange> onUnreadable;
  private final long startLagRecordCount;
  private LogPosition position;
  private ByteBuf fetchedEntries = Unpooled.EMPTY_BUFFER;
  private Cancellable fetch = Cancellable.NONE;
  private Cancellable pauseTimer = Cancellable.NONE;
  private int fetchScale = 1;

  /** What {@code fetchedEntries} count for in the {@link FetchBudget}. */
  private int chargedBytes;

  /** The size of a dropped fetch. The next step is charged with it, which paces the retries. */
  private int droppedBytes;

  /** How many records {@link #resume} may still visit; negative after a large entry. */
  private long budgetRecords;

  /** The commit offset at the last {@link #resume}. */
  private long budgetOffset;

  private boolean isTailReader;
  private boolean paused = true;
  private boolean stepQueued;
  private boolean fetching;
  private boolean cancelled;

  LogCursor(
      StreamLog log,
      LogReader reader,
      ReadAhead readAhead,
      WorkClass workClass,
      BiConsumer<WorkClass, BackgroundScheduler.Task> scheduler,
      int stepBytes,
      LogPosition position,
      Visitor visitor,
      Runnable onExpired,
      Consumer<UnreadableRange> onUnreadable) {
    this.log = log;
    this.reader = reader;
    this.readAhead = readAhead;
    this.workClass = workClass;
    this.scheduler = scheduler;
    this.stepBytes = stepBytes;
    this.position = position;
    this.visitor = visitor;
    this.onExpired = onExpired;
    this.onUnreadable = onUnreadable;
    this.budgetOffset = log.getCommitOffset();
    this.startLagRecordCount = log.getCommitOffset() - position.offset();
  }

  /**
   * Visits entries until the visitor pauses or none is left. Call it again after the next commit to
   * continue. Within these calls it reads at most twice as fast as the stream grows, so it catches
   * up at a bounded cost. Background steps add to that. They alone read the entries that the tail
   * cache lacks, for which a tail reader earns the same amount as credit.
   */
  public void resume() {
    resumeAfterCommit(/* recordCount= */ 0);
  }

  /** Like {@link #resume}, but no limit on a burst applies to twice {@code recordCount}. */
  public void resumeAfterCommit(long recordCount) {
    paused = false;
    long newRecords = log.getCommitOffset() - budgetOffset;
    budgetOffset = log.getCommitOffset();
    budgetRecords = Math.min(budgetRecords + 2 * newRecords, MAX_BUDGET_RECORDS);
    if (isBehindTailCache()) {
      // A saved budget would be spent in one burst when the cursor reaches the cache.
      budgetRecords = 0;
      resumeLater();
      if (updateWorkClass() == WorkClass.TAIL_FETCH) {
        reader.addTailCredit(2 * recordCount);
      }
      return;
    }
    isTailReader = true;
    long startOffset = position.offset();
    visitEntries(MAX_RESUME_BYTES, startOffset + budgetRecords);
    budgetRecords -= position.offset() - startOffset;
    long endOffset = startOffset + 2 * recordCount;
    if (position.offset() < endOffset) {
      visitEntries(Integer.MAX_VALUE, endOffset - 1);
    }
  }

  /** Like {@link #resume}, but visits nothing within this call. */
  public void resumeLater() {
    paused = false;
    if (!fetching) {
      queueStep();
    }
  }

  /** Records that the reader was at the tail before this cursor was opened. */
  public void markTailReader() {
    isTailReader = true;
  }

  /** Returns the position of the next entry to visit. */
  public LogPosition getPosition() {
    return position;
  }

  /** Returns whether the cursor waits for a target or the object store. */
  public boolean isFetching() {
    return fetching;
  }

  @Override
  public void cancel() {
    cancelled = true;
    fetch.cancel();
    readAhead.cancel();
    releaseFetchedEntries();
  }

  private void queueStep() {
    if (!stepQueued) {
      stepQueued = true;
      scheduler.accept(updateWorkClass(), this::runStep);
    }
  }

  /** A reader's class depends on how far it is behind, and on whether it was near the tail. */
  private WorkClass updateWorkClass() {
    if (workClass != WorkClass.CATCH_UP) {
      return workClass;
    }
    long lagRecordCount = log.getCommitOffset() - position.offset();
    long cachedRecordCount = log.getCommitOffset() - log.getFirstCachedOffset();
    isTailReader |= startLagRecordCount <= TAIL_LAG_FACTOR * cachedRecordCount;
    if (lagRecordCount <= cachedRecordCount) {
      return WorkClass.TAIL_READ;
    }
    if (lagRecordCount > REPLAY_LAG_FACTOR * cachedRecordCount) {
      return WorkClass.REPLAY;
    }
    return isTailReader ? WorkClass.TAIL_FETCH : WorkClass.CATCH_UP;
  }

  private boolean hasFetchCapacity() {
    return reader.getFetchBudget().hasCapacity(updateWorkClass(), paused);
  }

  private boolean isBehindTailCache() {
    return position.offset() < log.getFirstCachedOffset();
  }

  private long runStep() {
    stepQueued = false;
    long retryBytes = droppedBytes;
    droppedBytes = 0;
    // So offload stays within the tail cache on a busy loop, where reading the targets adds load.
    boolean onlyCopies = workClass == WorkClass.OFFLOAD && !isBehindTailCache();
    return retryBytes
        + visitEntries(stepBytes, Long.MAX_VALUE)
            / (onlyCopies ? BackgroundScheduler.COPIES_PER_TRANSFER : 1);
  }

  /**
   * Visits up to {@code maxBytes} and {@code lastOffset}, and queues a step for the rest. Returns
   * the visited bytes.
   */
  private int visitEntries(int maxBytes, long lastOffset) {
    int visitedBytes = 0;
    while (!paused && !fetching && !cancelled && log.isCommitted(position)) {
      if (visitedBytes >= maxBytes || position.offset() > lastOffset) {
        queueStep();
        break;
      }
      if (!visitor.prepareVisit()) {
        pauseBeforeEntry();
        break;
      }
      int readerIndex = fetchedEntries.readerIndex();
      Entry entry =
          fetchedEntries.isReadable() ? Entry.read(fetchedEntries) : log.findEntry(position);
      if (entry == null) {
        fetchEntries();
        continue;
      }
      if (!visitor.admitEntry(entry)) {
        fetchedEntries.readerIndex(readerIndex);
        pauseBeforeEntry();
        break;
      }
      visitedBytes += entry.getLength();
      position = entry.getNextPosition();
      // The visitor may call resumeLater, which then takes precedence over its result.
      paused = true;
      if (visitor.visit(entry)) {
        paused = false;
      }
      if (!fetchedEntries.isReadable()) {
        releaseFetchedEntries();
      } else if (paused) {
        restartPauseTimer();
      }
    }
    if (visitedBytes > 0 && chargedBytes > 0 && !hasFetchCapacity()) {
      fetchScale = 1;
      releaseFetchedEntries();
    }
    return visitedBytes;
  }

  private void pauseBeforeEntry() {
    paused = true;
    if (fetchedEntries.isReadable()) {
      restartPauseTimer();
    }
  }

  /** Sets either {@code fetchedEntries} or {@code fetching}. */
  private void fetchEntries() {
    readAhead.setWorkClass(updateWorkClass());
    ByteBuf entries = readAhead.takeEntries(position);
    if (entries == null) {
      entries = reader.copyCachedObjectEntries(position, stepBytes);
    }
    if (entries != null) {
      holdEntries(entries);
      return;
    }
    fetching = true;
    if (!readAhead.awaitEntries(position, this::endFetch)) {
      fetch =
          reader.fetch(
              updateWorkClass(),
              position,
              fetchScale,
              this::handleFetched,
              onExpired,
              onUnreadable);
    }
  }

  private void handleFetched(ByteBuf entries, boolean isFromTargets) {
    // A reservation before the fetch would make reads from targets wait for the object store.
    if (workClass == WorkClass.CATCH_UP && !hasFetchCapacity()) {
      droppedBytes = entries.readableBytes();
      fetchScale = 1;
      endFetch();
      return;
    }
    holdEntries(reader.copyEntries(entries));
    // A search ends within the first, smaller fetches. The object store has its own prefetch.
    if (fetchScale == MAX_FETCH_SCALE && isFromTargets) {
      readAhead.startAfter(fetchedEntries);
    }
    fetchScale = Math.min(2 * fetchScale, MAX_FETCH_SCALE);
    endFetch();
  }

  private void holdEntries(ByteBuf entries) {
    fetchedEntries = entries;
    if (workClass == WorkClass.CATCH_UP) {
      chargedBytes = entries.capacity();
      reader.getFetchBudget().addBytes(chargedBytes);
    }
  }

  private void endFetch() {
    fetching = false;
    queueStep();
  }

  private void restartPauseTimer() {
    pauseTimer.cancel();
    pauseTimer = reader.schedule(PAUSE_TIMEOUT_NANOS, this::handlePauseTimeout);
  }

  private void handlePauseTimeout() {
    if (paused) {
      fetchScale = 1;
      releaseFetchedEntries();
    }
  }

  private void releaseFetchedEntries() {
    pauseTimer.cancel();
    pauseTimer = Cancellable.NONE;
    if (chargedBytes > 0) {
      reader.getFetchBudget().addBytes(-chargedBytes);
      chargedBytes = 0;
    }
    fetchedEntries.release();
    fetchedEntries = Unpooled.EMPTY_BUFFER;
  }
}
