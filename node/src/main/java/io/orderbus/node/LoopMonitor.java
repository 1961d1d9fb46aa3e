package io.orderbus.node;

import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Measures the queueing delay of an event loop, as the mean lateness of a timer. Socket threads and
 * read limits keep the iterations of a saturated node short, so their delay counts too.
 */
public final class LoopMonitor {
  /** An order passes a broker's loop about three times, and should be acknowledged within 10 ms. */
  private static final long SATURATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final EventLoop eventLoop;
  private final long intervalNanos;
  private final long windowSampleCount;
  private long sampleNanos;
  private long delayNanos;

  public LoopMonitor(NodeConfig config, EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    this.intervalNanos = config.getHeartbeatIntervalNanos();
    this.windowSampleCount = config.getIdleTimeout().toNanos() / intervalNanos;
    this.sampleNanos = eventLoop.getTimeNanos();
    eventLoop.scheduleRepeating(intervalNanos, this::addSample);
  }

  public long getDelayNanos() {
    return delayNanos;
  }

  public boolean isSaturated() {
    return delayNanos >= SATURATION_DELAY_NANOS;
  }

  /** Returns whether work arrives faster than the loop does it, and not only in bursts. */
  public boolean isBacklogged() {
    return delayNanos >= intervalNanos / 4;
  }

  private void addSample() {
    long elapsedNanos = eventLoop.getTimeNanos() - sampleNanos;
    sampleNanos += elapsedNanos;
    long latenessNanos = Math.max(elapsedNanos - intervalNanos, eventLoop.getSocketDelayNanos());
    // A pause of any length counts as one interval.
    delayNanos += (Math.clamp(latenessNanos, 0, intervalNanos) - delayNanos) / windowSampleCount;
  }
}
