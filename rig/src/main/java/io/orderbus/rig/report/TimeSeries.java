package io.orderbus.rig.report;

import io.orderbus.rig.workload.Workload;
import java.util.Arrays;

/**
 * Latency by scheduled send time and throughput by answer time, in equal buckets from the start of
 * the warm-up to {@code duration}. Only {@link #add} is thread-safe.
 */
final class TimeSeries {
  private static final long BUCKET_UNIT_NANOS = 250_000_000;
  private static final int MAX_BUCKET_COUNT = 400;
  private static final int SIGNIFICANT_DIGITS = 2;

  private final long startNanos;
  private final long endNanos;
  private final long bucketNanos;
  private final LatencyDistribution[][] latencies;
  private final long[] committedCounts;
  private final long[] rejectedCounts;
  private final long[] outputCounts;

  TimeSeries(Workload workload) {
    startNanos = -workload.warmupNanos();
    long spanNanos = workload.durationNanos() - startNanos;
    bucketNanos = BUCKET_UNIT_NANOS * Math.ceilDiv(spanNanos, BUCKET_UNIT_NANOS * MAX_BUCKET_COUNT);
    int bucketCount = (int) (spanNanos / bucketNanos);
    endNanos = startNanos + bucketCount * bucketNanos;
    latencies = new LatencyDistribution[LatencyKind.values().length][bucketCount];
    for (LatencyDistribution[] buckets : latencies) {
      Arrays.setAll(buckets, _ -> new LatencyDistribution(SIGNIFICANT_DIGITS));
    }
    committedCounts = new long[bucketCount];
    rejectedCounts = new long[bucketCount];
    outputCounts = new long[bucketCount];
  }

  void recordLatency(LatencyKind kind, long scheduledNanos, long latencyNanos) {
    if (covers(scheduledNanos)) {
      getLatencies(kind, getBucket(scheduledNanos)).recordNanos(latencyNanos);
    }
  }

  void recordOutcome(long timeNanos, boolean isCommitted) {
    if (covers(timeNanos)) {
      (isCommitted ? committedCounts : rejectedCounts)[getBucket(timeNanos)]++;
    }
  }

  void recordOutputs(long timeNanos, int outputCount) {
    if (covers(timeNanos)) {
      outputCounts[getBucket(timeNanos)] += outputCount;
    }
  }

  synchronized void add(TimeSeries other) {
    for (int bucket = 0; bucket < getBucketCount(); bucket++) {
      for (LatencyKind kind : LatencyKind.values()) {
        getLatencies(kind, bucket).add(other.getLatencies(kind, bucket));
      }
      committedCounts[bucket] += other.committedCounts[bucket];
      rejectedCounts[bucket] += other.rejectedCounts[bucket];
      outputCounts[bucket] += other.outputCounts[bucket];
    }
  }

  long getStartNanos() {
    return startNanos;
  }

  long getBucketNanos() {
    return bucketNanos;
  }

  int getBucketCount() {
    return committedCounts.length;
  }

  LatencyDistribution getLatencies(LatencyKind kind, int bucket) {
    return latencies[kind.ordinal()][bucket];
  }

  long getCommittedPerSecond(int bucket) {
    return toRate(committedCounts[bucket]);
  }

  long getRejectedPerSecond(int bucket) {
    return toRate(rejectedCounts[bucket]);
  }

  long getOutputsPerSecond(int bucket) {
    return toRate(outputCounts[bucket]);
  }

  private long toRate(long count) {
    return Math.round(count * 1e9 / bucketNanos);
  }

  private boolean covers(long timeNanos) {
    return timeNanos >= startNanos && timeNanos < endNanos;
  }

  private int getBucket(long timeNanos) {
    return (int) ((timeNanos - startNanos) / bucketNanos);
  }
}
