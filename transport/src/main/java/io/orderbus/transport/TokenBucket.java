package io.orderbus.transport;

/** A balance of bytes that grows at a rate, up to a burst. A charge may overdraw it. */
public final class TokenBucket {
  private final long burstNanos;
  private long bytesPerSecond;
  private double balanceBytes;
  private long refillNanos;

  /** Starts full, with {@code burstNanos} of the rate. */
  public TokenBucket(long bytesPerSecond, long burstNanos, long nowNanos) {
    this.bytesPerSecond = bytesPerSecond;
    this.burstNanos = burstNanos;
    this.refillNanos = nowNanos;
    this.balanceBytes = (double) countBytes(burstNanos);
  }

  /** Keeps the balance, up to the new burst. */
  public void setRate(long newBytesPerSecond, long nowNanos) {
    refill(nowNanos);
    bytesPerSecond = newBytesPerSecond;
  }

  /** Returns what the rate earns in {@code durationNanos}. */
  public long countBytes(long durationNanos) {
    return (long) (bytesPerSecond * (durationNanos / 1e9));
  }

  public long getBalanceBytes(long nowNanos) {
    refill(nowNanos);
    return (long) balanceBytes;
  }

  public void chargeBytes(long byteCount, long nowNanos) {
    refill(nowNanos);
    balanceBytes -= (double) byteCount;
  }

  /** A time before that of an earlier call earns nothing. */
  private void refill(long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - refillNanos);
    refillNanos += elapsedNanos;
    balanceBytes =
        Math.min(
            balanceBytes + bytesPerSecond * (elapsedNanos / 1e9), (double) countBytes(burstNanos));
  }
}
