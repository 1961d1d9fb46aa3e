package io.orderbus.broker.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orderbus.broker.log.StreamLog;
import io.orderbus.protocol.log.Entry;
import io.orderbus.protocol.log.LogPosition;
import io.orderbus.transport.Cancellable;

/** Passes a stream's committed entries to a visitor in order, from wherever they are stored. */
public final class LogCursor implements Cancellable {
  /** Receives a cursor's entries. */
  @FunctionalInterface
  public interface Visitor {
    /**
     * Handles the next entry, which is valid during the call. Returns false to pause the cursor
     * after it. May cancel the cursor.
     */
    boolean visit(Entry entry);
  }

  /** How much a cursor reads before it lets the event loop do other work. */
  private static final int STEP_BYTES = 256 << 10;

  /** A long read fetches up to this multiple of the first size, to outrun a busy stream. */
  private static final int MAX_FETCH_SCALE = 4;

  private final StreamLog log;
  private final LogReader reader;
  private final BackgroundQueue backgroundQueue;
  private final Visitor visitor;

  private LogPosition position;
  private ByteBuf fetchedEntries = Unpooled.EMPTY_BUFFER;
  private Cancellable fetch = Cancellable.NONE;
  private int fetchScale = 1;
  private boolean paused = true;

  /** Whether a fetch or a queued step will continue this cursor. */
  private boolean waiting;

  private boolean fetching;

  /** Whether the last step left committed entries unvisited. Then all steps are background work. */
  private boolean behind;

  private boolean cancelled;

  LogCursor(
      StreamLog log,
      LogReader reader,
      BackgroundQueue backgroundQueue,
      LogPosition position,
      Visitor visitor) {
    this.log = log;
    this.reader = reader;
    this.backgroundQueue = backgroundQueue;
    this.position = position;
    this.visitor = visitor;
  }

  /**
   * Visits entries until the visitor pauses or none is left: some within this call, the rest later.
   * Call it again after the next commit to continue.
   */
  public void resume() {
    paused = false;
    if (behind) {
      resumeLater();
    } else if (!waiting) {
      runStep();
    }
  }

  /** Like {@link #resume}, but visits nothing within this call. */
  public void resumeLater() {
    paused = false;
    if (!waiting) {
      waiting = true;
      backgroundQueue.add(this::runStep);
    }
  }

  /** Returns whether the cursor waits for a target or the object store. */
  public boolean isFetching() {
    return fetching;
  }

  @Override
  public void cancel() {
    cancelled = true;
    fetch.cancel();
    releaseFetchedEntries();
  }

  private void runStep() {
    waiting = false;
    behind = true;
    int visitedBytes = 0;
    while (!paused && !waiting && !cancelled && log.isCommitted(position)) {
      if (visitedBytes >= STEP_BYTES) {
        resumeLater();
        return;
      }
      Entry entry =
          fetchedEntries.isReadable() ? Entry.read(fetchedEntries) : log.findEntry(position);
      if (entry == null) {
        waiting = true;
        fetching = true;
        fetch = reader.fetch(position, fetchScale, this::handleFetched);
        fetchScale = Math.min(2 * fetchScale, MAX_FETCH_SCALE);
        return;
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
      }
    }
    behind = log.isCommitted(position);
  }

  private void handleFetched(ByteBuf entries) {
    fetching = false;
    fetchedEntries = entries;
    backgroundQueue.add(this::runStep);
  }

  private void releaseFetchedEntries() {
    fetchedEntries.release();
    fetchedEntries = Unpooled.EMPTY_BUFFER;
  }
}
