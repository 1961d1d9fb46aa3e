package io.orderbus.broker.session;

import io.orderbus.protocol.metadata.ClientQuota;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.TokenBucket;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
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

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop eventLoop;
  private final Runnable onUse;
  private final Set<Runnable> waiters = new LinkedHashSet<>();

  /** Null without a limit. */
  private @Nullable TokenBucket tokens;

  private long unreportedBytes;
  private OptionalLong reductionNanos = OptionalLong.empty();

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
      // A debt from a higher rate takes no longer to pay than it would have.
      long debtBytes = Math.max(0, -getBalanceBytes());
      double remainingFraction = Math.min(1, (double) bytesPerSecond / countBytes(SECOND_NANOS));
      tokens.chargeBytes(-(long) (debtBytes * (1 - remainingFraction)), eventLoop.getTimeNanos());
      tokens.setRate(bytesPerSecond, eventLoop.getTimeNanos());
    }
  }

  /**
   * Returns whether {@code bytesPerSecond} is a limit, and this bucket has none or a higher one.
   */
  boolean isAboveRate(long bytesPerSecond) {
    return bytesPerSecond != ClientQuota.NONE
        && (tokens == null || countBytes(SECOND_NANOS) > bytesPerSecond);
  }

  /** Records that the rate is set or lowered now, while clients are connected. */
  void recordReduction() {
    reductionNanos = OptionalLong.of(eventLoop.getTimeNanos());
  }

  boolean wasReducedWithin(long durationNanos) {
    return reductionNanos.isPresent()
        && eventLoop.getTimeNanos() - reductionNanos.getAsLong() < durationNanos;
  }

  /** Returns what the rate earns in {@code durationNanos}, or 0 without a limit. */
  long countBytes(long durationNanos) {
    return tokens == null ? 0 : tokens.countBytes(durationNanos);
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

  boolean hasWaiters() {
    return !waiters.isEmpty();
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
