package io.orderbus.client.internal;

import io.orderbus.transport.EventLoop;

/**
 * The producers of one client that wait for the end of their epochs. Beyond a {@link CallWindow},
 * their requests wait in the client, and that time must not count toward their timeouts.
 */
final class PendingCloses {
  private int count;

  /** When an end last let a waiting request through. */
  private long queueProgressNanos;

  private boolean hasQueueProgress;

  void addClose() {
    count++;
  }

  void removeClose(EventLoop eventLoop, boolean hasEndedEpoch) {
    if (hasEndedEpoch && count > CallWindow.MAX_SENT_COUNT) {
      hasQueueProgress = true;
      queueProgressNanos = eventLoop.getTimeNanos();
    }
    count--;
  }

  /** Returns how much of {@code timeoutNanos} remains for a request that may have waited. */
  long getRemainingNanos(EventLoop eventLoop, long timeoutNanos) {
    return hasQueueProgress ? timeoutNanos - (eventLoop.getTimeNanos() - queueProgressNanos) : 0;
  }
}
