package io.orderbus.client.internal.write;

import io.orderbus.protocol.message.ClientMessage.AppendQuota;
import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.TokenBucket;
import org.jspecify.annotations.Nullable;

/**
 * Limits the writes of all of a client's producers to the append quota that the brokers state. So
 * the excess is refused at once, and the accepted writes wait in no queue. Thread-safe.
 */
public final class QuotaLimit {
  /** Null without a quota. Its methods are called under this object's lock. */
  private volatile @Nullable TokenBucket tokens;

  private long quotaVersion;

  /**
   * Returns whether another write, of any length, may be accepted. Reads {@code clock} only under a
   * quota.
   */
  public boolean hasCapacity(EventLoop clock) {
    TokenBucket bucket = tokens;
    return bucket == null || hasBalance(bucket, clock.getTimeNanos());
  }

  public void chargeBytes(int recordBytes, EventLoop clock) {
    TokenBucket bucket = tokens;
    if (bucket != null) {
      synchronized (this) {
        bucket.chargeBytes(recordBytes, clock.getTimeNanos());
      }
    }
  }

  public synchronized void handleNotice(AppendQuota notice, long nowNanos) {
    if (notice.quotaVersion() < quotaVersion) {
      return;
    }
    quotaVersion = notice.quotaVersion();
    if (notice.bytesPerSecond() == ClientQuota.NONE) {
      tokens = null;
      return;
    }
    TokenBucket bucket = tokens;
    if (bucket == null) {
      bucket = new TokenBucket(notice.bytesPerSecond(), ClientQuota.BURST_NANOS, nowNanos);
    }
    bucket.setRate(notice.bytesPerSecond(), nowNanos);
    bucket.chargeBytes(
        Math.max(0, bucket.getBalanceBytes(nowNanos) - notice.availableBytes()), nowNanos);
    tokens = bucket;
  }

  /** Call it when the client moves to another cluster, which has its own quotas and versions. */
  public synchronized void clearQuota() {
    tokens = null;
    quotaVersion = 0;
  }

  private synchronized boolean hasBalance(TokenBucket bucket, long nowNanos) {
    return bucket.getBalanceBytes(nowNanos) > 0;
  }
}
