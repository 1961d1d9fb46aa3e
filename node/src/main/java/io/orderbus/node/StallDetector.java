package io.orderbus.node;

import java.time.Duration;

/**
 * Detects work that is pending and makes no progress. It counts samples, so a pause of the process
 * is no stall.
 */
public final class StallDetector {
  public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  /** For a sync or a commit. A failover takes less. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

  private final Duration timeout;
  private long lastPosition;
  private long stalledSampleCount;

  public StallDetector(Duration timeout) {
    this.timeout = timeout;
  }

  /**
   * Takes one sample. Call it every {@link #SAMPLE_INTERVAL}.
   *
   * @param position changes whenever some of the work completes
   */
  public void addSample(long position, boolean workPending) {
    if (!workPending || position != lastPosition) {
      stalledSampleCount = 0;
    }
    if (workPending) {
      stalledSampleCount++;
    }
    lastPosition = position;
  }

  public boolean isStalled() {
    return stalledSampleCount * SAMPLE_INTERVAL.toNanos() > timeout.toNanos();
  }

  public long getTimeoutSeconds() {
    return timeout.toSeconds();
  }
}
