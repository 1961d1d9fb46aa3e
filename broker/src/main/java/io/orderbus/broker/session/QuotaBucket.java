package io.orderbus.broker.session;

import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.TokenBucket;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This broker's copy of one rate of a quota. Every broker's use is charged to every copy, so each
 * has about the balance of the whole cluster.
 */
final class QuotaBucket {
  /**
   * The unit of a report to the other brokers, and the least balance that ends a wait, as time at
   * the quota's rate. A producer that resumes has then got its acknowledgements, and so can reject
   * the writes that are too old to transmit.
   */
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final EventLoop eventLoop;
  private final Runnable onUse;
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  /** Null without a limit. */
  private @Nullable TokenBucket tokens;

  private long unreportedBytes;

  /** {@code onUse} runs for each charge and each new waiter. */
  QuotaBucket(EventLoop eventLoop, Runnable onUse) {
    this.eventLoop = eventLoop;
    this.onUse = onUse;
  }

  boolean hasLimit() {
    return tokens != null;
  }

  void setRate(long bytesPerSecond) {
    if (bytesPerSecond == ClientQuota.NONE) {
      tokens = null;
    } else if (tokens == null) {
      tokens = new TokenBucket(bytesPerSecond, ClientQuota.BURST_NANOS, eventLoop.getTimeNanos());
    } else {
      tokens.setRate(bytesPerSecond, eventLoop.getTimeNanos());
    }
  }

  /** Returns 0 without a limit. */
  long getBalanceBytes() {
    return tokens == null ? 0 : tokens.getBalanceBytes(eventLoop.getTimeNanos());
  }

  /**
   * Returns whether less is left than the rate earns in {@code durationNanos}, which can be
   * negative.
   */
  boolean hasLessThan(long durationNanos) {
    return tokens != null && getBalanceBytes() < tokens.countBytes(durationNanos);
  }

  void chargeLocalBytes(long byteCount) {
    if (tokens != null) {
      unreportedBytes += byteCount;
      chargeBytes(byteCount);
    }
  }

  void chargeBytes(long byteCount) {
    if (tokens != null && byteCount > 0) {
      tokens.chargeBytes(byteCount, eventLoop.getTimeNanos());
      onUse.run();
    }
  }

  /** Returns the local charges since the last report, or 0 until they are worth another. */
  long takeUnreportedBytes() {
    if (tokens != null && unreportedBytes < tokens.countBytes(STEP_NANOS)) {
      return 0;
    }
    long byteCount = unreportedBytes;
    unreportedBytes = 0;
    return byteCount;
  }

  /** Runs {@code waiter} once, in a later task, when the debt is paid. */
  void addWaiter(Runnable waiter) {
    waiters.add(waiter);
    onUse.run();
  }

  void removeWaiter(Runnable waiter) {
    waiters.remove(waiter);
  }

  /** Runs the waiters in order while the balance lasts. Returns whether any is left. */
  boolean resumeWaiters() {
    if (!waiters.isEmpty() && !hasLessThan(STEP_NANOS)) {
      for (Runnable waiter : List.copyOf(waiters)) {
        if (!hasLessThan(0) && waiters.remove(waiter)) {
          waiter.run();
        }
      }
    }
    return !waiters.isEmpty();
  }
}
