package io.orderbus.transport;

import io.netty.buffer.ByteBufAllocator;
import java.util.random.RandomGenerator;

/**
 * The single thread that owns a node's or a client's state. An exception that escapes a task is
 * fatal to the node or client.
 */
public interface EventLoop {
  /** Returns monotonic time. Compare two values by subtracting them. Thread-safe. */
  long getTimeNanos();

  /** Returns the time since 1970, which can be wrong and can jump. Servers use the cluster time. */
  long getWallTimeMicros();

  /** Returns the loop's generator, which is seeded securely in production. */
  RandomGenerator getRandom();

  /** Returns the allocator for buffers that outlive a callback; off-heap in production. */
  ByteBufAllocator getAllocator();

  /**
   * Makes {@code byteCount} bytes of the allocator resident until the loop stops, so that a backlog
   * of that size causes no page fault. Blocks. Only the first call has an effect.
   */
  default void reserveMemory(long byteCount) {}

  /**
   * Runs {@code task} on the loop. Thread-safe; one thread's tasks run in order. A task that
   * resubmits itself does not starve network input.
   */
  void execute(Runnable task);

  /**
   * Runs {@code task} when the loop has handled the input that is ready now, and before it writes
   * to the sockets. This is how work is batched. A task that a deferred task defers runs in the
   * same pass.
   */
  void defer(Runnable task);

  /**
   * Returns whether this iteration or the previous one has reached the {@linkplain ReadLimits read
   * limit} of an accepted connection. Requests then wait in that socket for this loop's time.
   */
  boolean hasUnreadRequests();

  /**
   * Returns the queueing that a timer's lateness does not show: the delay of the slowest socket
   * thread, or for how long every iteration has left {@linkplain #hasUnreadRequests requests
   * unread}. The default is for a loop without real sockets.
   */
  default long getSocketDelayNanos() {
    return 0;
  }

  /** Runs {@code task} once, after {@code delayNanos}. */
  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} repeatedly, with {@code intervalNanos} between runs. Missed runs are skipped,
   * so a count of runs measures only time in which this process was running.
   */
  Cancellable scheduleRepeating(long intervalNanos, Runnable task);
}
