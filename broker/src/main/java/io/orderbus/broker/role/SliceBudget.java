package io.orderbus.broker.role;

import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Sizes the slices of a backlog that the event loop handles between its appends.
 *
 * <p>Appends fill a loaded loop, whose iterations then take 20 ms or more. With a fixed count for
 * each iteration, takeovers would be slowest when the load is highest, and their producers would
 * time out. So a slice grows with the time since the previous one.
 */
public final class SliceBudget {
  /** A slice has its minimum count for each such interval since the previous one. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int MAX_FACTOR = 8;

  /** Ends a slice early, so that code which is not compiled yet costs no heartbeat. */
  private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private final EventLoop eventLoop;
  private final int minCount;
  private int maxCount;
  private int usedCount;
  private long startNanos;

  /** Whether the last slice has refused an item, and when. */
  private boolean hasBacklog;

  private long refusalNanos;

  public SliceBudget(EventLoop eventLoop, int minCount) {
    this.eventLoop = eventLoop;
    this.minCount = minCount;
  }

  /** Returns whether the current slice may handle another item, and counts that. */
  public boolean tryTakeItem() {
    if (usedCount == 0) {
      startSlice();
    }
    if (usedCount < minCount
        || (usedCount < maxCount && eventLoop.getTimeNanos() - startNanos < MAX_SLICE_NANOS)) {
      usedCount++;
      return true;
    }
    if (!hasBacklog) {
      hasBacklog = true;
      refusalNanos = eventLoop.getTimeNanos();
    }
    return false;
  }

  /** Makes the next item start a new slice. Call it once in each iteration. */
  public void endSlice() {
    usedCount = 0;
  }

  private void startSlice() {
    maxCount = minCount;
    if (hasBacklog) {
      hasBacklog = false;
      startNanos = eventLoop.getTimeNanos();
      long earnedCount = minCount * (startNanos - refusalNanos) / INTERVAL_NANOS;
      maxCount = Math.clamp(earnedCount, minCount, MAX_FACTOR * minCount);
    }
  }
}
