package io.orderbus.broker.role;

import io.orderbus.node.TickClock;

/**
 * Requests the ticks of one stream. A tick calls {@link StreamRole#update}, and updates the
 * stream's subscriptions.
 *
 * <p>A stream gets one tick after each message for it, each commit, and each change of its
 * metadata. An owner also gets one after a change of the targets' health or of the preferred
 * ensemble. A part of the stream that waits for anything else must request a tick, and repeat the
 * request in each tick until its wait ends. The simulation fails if an unrequested tick finds work.
 */
public interface StreamTimer {
  /** Requests the next tick. Further calls before that tick cost one comparison. */
  void requestTick();

  /** Like {@link TickClock#hasElapsed}. If the result is false, requests a tick at the deadline. */
  boolean hasElapsed(long durationNanos, long sinceNanos);

  /** The same for a deadline on the event loop's clock. */
  boolean hasReached(long loopTimeNanos);

  /** Returns whether the stream gets the next tick. */
  boolean isActive();

  /** Cancels all requests, and ignores later ones. */
  void close();
}
