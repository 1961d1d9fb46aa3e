package io.orderbus.broker.role;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import io.orderbus.protocol.message.ClientMessage.FairShare;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the max-min fair share of the producers whose acknowledgements are late, from what each
 * has committed recently. One producer cannot tell from its own latency whether it causes an
 * overload. See journal/bugs/small-producer-refused.md.
 */
public final class FairShareMeter {
  /** A commit with a lower latency shows no bottleneck, and is not recorded. */
  public static final long LATE_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** How long a recorded commit counts, at most. */
  public static final long WINDOW_NANOS = FairShare.VALIDITY_NANOS;

  /** The share changes at most once in this time. */
  public static final long UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** In an overload, a producer appends more than it commits. This is the assumed ratio. */
  private static final int DEMAND_FACTOR = 4;

  /** One producer's committed bytes and highest latency in the two halves of the window. */
  private static final class Usage {
    long currentBytes;
    long previousBytes;
    long currentLatencyNanos;
    long previousLatencyNanos;

    long getLatencyNanos() {
      return Math.max(currentLatencyNanos, previousLatencyNanos);
    }
  }

  private LongObjectMap<Usage> usageByProducer = new LongObjectHashMap<>();
  private long previousStartNanos;
  private long previousEndNanos;
  private long currentStartNanos;
  private long lastCommitNanos;
  private long updateNanos;
  private @Nullable FairShare share;

  /** Records that a producer epoch has committed {@code byteCount} after {@code latencyNanos}. */
  public void recordCommit(
      int streamId, long producerEpoch, long byteCount, long latencyNanos, long nowNanos) {
    if (isIdle(nowNanos)) {
      usageByProducer = new LongObjectHashMap<>();
      share = null;
      // The first commit contains the work of its whole latency.
      previousStartNanos = nowNanos - Math.max(latencyNanos, LATE_LATENCY_NANOS);
      previousEndNanos = previousStartNanos;
      currentStartNanos = nowNanos;
    } else if (nowNanos - currentStartNanos >= WINDOW_NANOS / 2) {
      advanceWindow(nowNanos);
    }
    lastCommitNanos = nowNanos;
    // The odd factor spreads consecutive epochs, which would make the map's probes long.
    long key = (((long) streamId << Integer.SIZE) + producerEpoch) * 0x9E3779B97F4A7C15L;
    Usage usage = usageByProducer.get(key);
    if (usage == null) {
      usage = new Usage();
      usageByProducer.put(key, usage);
    }
    usage.currentBytes += byteCount;
    usage.currentLatencyNanos = Math.max(usage.currentLatencyNanos, latencyNanos);
  }

  /** Returns the share, or null if no commit is in the window. */
  public @Nullable FairShare findShare(long nowNanos) {
    if (isIdle(nowNanos)) {
      return null;
    }
    if (share == null || nowNanos - updateNanos >= UPDATE_INTERVAL_NANOS) {
      updateNanos = nowNanos;
      share = computeShare();
    }
    return share;
  }

  private boolean isIdle(long nowNanos) {
    return usageByProducer.isEmpty() || nowNanos - lastCommitNanos >= WINDOW_NANOS;
  }

  private void advanceWindow(long nowNanos) {
    LongObjectMap<Usage> retained = new LongObjectHashMap<>(2 * usageByProducer.size());
    for (LongObjectMap.PrimitiveEntry<Usage> entry : usageByProducer.entries()) {
      Usage usage = entry.value();
      if (usage.currentBytes > 0) {
        usage.previousBytes = usage.currentBytes;
        usage.previousLatencyNanos = usage.currentLatencyNanos;
        usage.currentBytes = 0;
        usage.currentLatencyNanos = 0;
        retained.put(entry.key(), usage);
      }
    }
    usageByProducer = retained;
    previousStartNanos = previousEndNanos;
    previousEndNanos = lastCommitNanos;
    currentStartNanos = nowNanos;
  }

  /** Gives the smallest producers their demand, and divides the rest among the others. */
  private FairShare computeShare() {
    long maxLatencyNanos =
        usageByProducer.values().stream().mapToLong(Usage::getLatencyNanos).max().orElseThrow();
    // A much lower latency shows another bottleneck, whose capacity the slowest cannot use.
    long[] byteCounts =
        usageByProducer.values().stream()
            .filter(usage -> 2 * usage.getLatencyNanos() >= maxLatencyNanos)
            .mapToLong(usage -> usage.currentBytes + usage.previousBytes)
            .sorted()
            .toArray();
    long remainingBytes = Arrays.stream(byteCounts).sum();
    int producerCount = byteCounts.length;
    for (long byteCount : byteCounts) {
      if (DEMAND_FACTOR * byteCount * producerCount >= remainingBytes) {
        break;
      }
      remainingBytes -= DEMAND_FACTOR * byteCount;
      producerCount--;
    }
    double seconds = (lastCommitNanos - previousStartNanos) / 1e9;
    return new FairShare((long) (remainingBytes / seconds / producerCount), producerCount);
  }
}
