package io.orderbus.node;

import io.orderbus.transport.EventLoop;
import java.util.concurrent.TimeUnit;

/** Measures the queueing delay of an event loop, as the mean lateness of a timer. */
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

  private void addSample() {
    long elapsedNanos = eventLoop.getTimeNanos() - sampleNanos;
    sampleNanos += elapsedNanos;
    // A pause of any length counts as one interval.
    delayNanos +=
        (Math.clamp(elapsedNanos - intervalNanos, 0, intervalNanos) - delayNanos)
            / windowSampleCount;
  }
}
