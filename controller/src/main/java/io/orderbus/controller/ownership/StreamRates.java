package io.orderbus.controller.ownership;

import io.orderbus.protocol.message.ControllerMessage.LoadReport;
import io.orderbus.protocol.message.ControllerMessage.StreamRate;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.IntConsumer;

/**
 * The recent rate of each stream: the median of its last samples, which neither a burst nor a
 * takeover changes. A sustained rate decays only slowly, so a stream that is stalled or overloaded
 * does not look light. Every controller tracks this, so it survives a change of leader.
 */
final class StreamRates {
  /** A slower stream weighs as much as one of this rate, so idle streams are spread by count. */
  private static final double UNIT_BYTES_PER_SECOND = 64 << 10;

  private static final int SAMPLE_COUNT = 5;

  // The time constants of the sustained rate, in samples: 10 s and 2 minutes.
  private static final int RISE_SAMPLE_COUNT = 20;
  private static final int DECAY_SAMPLE_COUNT = 240;

  /** A report that is a little late must not count as a rate of 0. */
  private static final long REPORT_LIFETIME_NANOS = 3 * LoadReport.INTERVAL_NANOS;

  private static final int MAX_SAMPLES_PER_UPDATE = 1024;

  private static final class History {
    final int streamId;
    final long[] samples = new long[SAMPLE_COUNT];
    long reportedRate;
    long reportNanos;
    double medianRate;
    double sustainedRate;
    int sampleIndex;

    History(int streamId) {
      this.streamId = streamId;
    }
  }

  private final Map<Integer, History> historiesByStreamId = new HashMap<>();

  /** The first {@link #dueCount} lack the current interval's sample. */
  private final Queue<History> histories = new ArrayDeque<>();

  private long nextSampleNanos;
  private int dueCount;

  void handleReport(StreamRate rate, long nowNanos) {
    History history = historiesByStreamId.get(rate.streamId());
    if (history == null) {
      history = new History(rate.streamId());
      historiesByStreamId.put(rate.streamId(), history);
      histories.add(history);
    }
    history.reportedRate = rate.bytesPerSecond();
    history.reportNanos = nowNanos;
  }

  /** Takes some of the samples that are due, and removes the streams that are idle. */
  void update(long nowNanos, IntConsumer onWeightChanged) {
    if (dueCount == 0 && nowNanos >= nextSampleNanos) {
      nextSampleNanos = nowNanos + LoadReport.INTERVAL_NANOS;
      dueCount = histories.size();
    }
    for (int count = Math.min(dueCount, MAX_SAMPLES_PER_UPDATE); count > 0; count--) {
      dueCount--;
      History history = histories.remove();
      double previousWeight = computeWeight(history);
      if (addSample(history, nowNanos)) {
        histories.add(history);
      } else {
        historiesByStreamId.remove(history.streamId);
      }
      if (computeWeight(history) != previousWeight) {
        onWeightChanged.accept(history.streamId);
      }
    }
  }

  boolean hasTraffic(int streamId) {
    return historiesByStreamId.containsKey(streamId);
  }

  /**
   * Returns the load of a stream, as a multiple of that of an idle one. It is a whole number
   * divided by a power of two, so that sums of weights have no rounding error.
   */
  double getWeight(int streamId) {
    History history = historiesByStreamId.get(streamId);
    return history == null ? 1 : computeWeight(history);
  }

  private static double computeWeight(History history) {
    double rate = Math.max(history.medianRate, history.sustainedRate);
    return Math.max(1, Math.floor(rate) / UNIT_BYTES_PER_SECOND);
  }

  /** Returns whether {@code history} can still affect a weight. */
  private boolean addSample(History history, long nowNanos) {
    boolean isCurrent = nowNanos - history.reportNanos <= REPORT_LIFETIME_NANOS;
    history.sampleIndex = (history.sampleIndex + 1) % SAMPLE_COUNT;
    history.samples[history.sampleIndex] = isCurrent ? history.reportedRate : 0;
    long[] sorted = history.samples.clone();
    Arrays.sort(sorted);
    history.medianRate = (double) sorted[SAMPLE_COUNT / 2];
    double change = history.medianRate - history.sustainedRate;
    history.sustainedRate += change / (change > 0 ? RISE_SAMPLE_COUNT : DECAY_SAMPLE_COUNT);
    return sorted[SAMPLE_COUNT - 1] > 0 || history.sustainedRate > UNIT_BYTES_PER_SECOND;
  }
}
