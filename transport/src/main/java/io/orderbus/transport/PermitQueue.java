package io.orderbus.transport;

/** Grants permits at a fixed rate, in the order of their requests. Unused ones accumulate. */
public final class PermitQueue {
  private final long intervalNanos;
  private final long burstNanos;
  private long lastPermitNanos;

  /** Starts with {@code burstCount} permits at {@code nowNanos}, which is also their limit. */
  public PermitQueue(long intervalNanos, int burstCount, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.burstNanos = intervalNanos * burstCount;
    this.lastPermitNanos = nowNanos - burstNanos;
  }

  /** Takes a permit if one is valid now. Unlike a reservation, a refusal delays no later call. */
  public boolean tryAcquirePermit(long nowNanos) {
    return lastPermitNanos + intervalNanos - nowNanos <= 0 && reservePermit(nowNanos) == 0;
  }

  /** Undoes a {@link #tryAcquirePermit}. */
  public void returnPermit() {
    lastPermitNanos -= intervalNanos;
  }

  /** Reserves the next permit, and returns the delay until it is valid, which can be 0. */
  public long reservePermit(long nowNanos) {
    long delayNanos = Math.max(lastPermitNanos - nowNanos, -burstNanos) + intervalNanos;
    lastPermitNanos = nowNanos + delayNanos;
    return Math.max(0, delayNanos);
  }
}
