package io.orderbus.server.monitoring;

import io.orderbus.protocol.statistics.LatencyHistogram;
import io.orderbus.protocol.statistics.NodeStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.BrokerStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The recent reports of the nodes to this controller. It requests reports in numbered rounds, one
 * per second. Not thread-safe.
 */
final class RecentReports {
  /** The rounds of the status page's charts. */
  static final int HISTORY_ROUND_COUNT = 300;

  /** The rounds that the current rates and latencies cover. */
  static final int WINDOW_ROUND_COUNT = 10;

  /** An older report says nothing about the present. */
  private static final int MAX_AGE_ROUND_COUNT = 3;

  private static final double NANOS_PER_SECOND = 1e9;

  /** A value, and when it arrived. */
  record Sample<T>(long round, long timeNanos, T value) {
    double getSecondsSince(Sample<?> earlier) {
      return Math.max(1, timeNanos - earlier.timeNanos) / NANOS_PER_SECOND;
    }
  }

  /** The time between two consecutive reports of one run of a node. */
  record Interval(
      NodeStatistics start, NodeStatistics end, double seconds, LatencyWindow latency) {}

  /**
   * Three reports of one broker about one stream, which are the same one at first. {@code middle}
   * later becomes {@code start}, so the interval covers 5 to 10 rounds without keeping every
   * report.
   */
  record StreamInterval(
      Sample<StreamStatistics> start,
      Sample<StreamStatistics> middle,
      Sample<StreamStatistics> end) {
    StreamInterval extendTo(Sample<StreamStatistics> sample) {
      return sample.round - middle.round >= WINDOW_ROUND_COUNT / 2
          ? new StreamInterval(middle, sample, sample)
          : new StreamInterval(start, middle, sample);
    }
  }

  private final Map<String, Sample<NodeStatistics>> lastSamplesByNode = new HashMap<>();
  private final Map<String, NavigableMap<Long, Interval>> intervalsByNode = new HashMap<>();
  private final Map<Integer, Map<String, StreamInterval>> intervalsByStream = new HashMap<>();
  private long round;

  long getRound() {
    return round;
  }

  /** Starts the next round, and discards what is too old. */
  void startRound() {
    round++;
    lastSamplesByNode.values().removeIf(this::isOutdated);
    intervalsByNode
        .values()
        .forEach(intervals -> intervals.headMap(round - HISTORY_ROUND_COUNT).clear());
    intervalsByNode.values().removeIf(Map::isEmpty);
    intervalsByStream
        .values()
        .forEach(byNode -> byNode.values().removeIf(interval -> isOutdated(interval.end)));
    intervalsByStream.values().removeIf(Map::isEmpty);
  }

  void addNodeReport(String nodeId, long timeNanos, NodeStatistics statistics) {
    Sample<NodeStatistics> previous = lastSamplesByNode.get(nodeId);
    // A node that was paused answers several requests at once. The next round covers the rest.
    if (previous != null && previous.round == round) {
      return;
    }
    Sample<NodeStatistics> sample = new Sample<>(round, timeNanos, statistics);
    lastSamplesByNode.put(nodeId, sample);
    if (previous != null && previous.value.getClass() == statistics.getClass()) {
      LatencyWindow.subtract(getLatency(statistics), getLatency(previous.value))
          .map(
              latency ->
                  new Interval(
                      previous.value, statistics, sample.getSecondsSince(previous), latency))
          .ifPresent(
              interval ->
                  intervalsByNode
                      .computeIfAbsent(nodeId, _ -> new TreeMap<>())
                      .put(round, interval));
    }
  }

  void addStreamReport(String nodeId, long timeNanos, StreamStatistics statistics) {
    Sample<StreamStatistics> sample = new Sample<>(round, timeNanos, statistics);
    intervalsByStream
        .computeIfAbsent(statistics.streamId(), _ -> new HashMap<>())
        .merge(
            nodeId,
            new StreamInterval(sample, sample, sample),
            (previous, _) -> previous.extendTo(sample));
  }

  Optional<NodeStatistics> findStatistics(String nodeId) {
    return Optional.ofNullable(lastSamplesByNode.get(nodeId)).map(Sample::value);
  }

  /**
   * Returns the intervals that ended in the rounds from {@code firstRound} to {@code lastRound}.
   */
  List<Interval> getIntervals(String nodeId, long firstRound, long lastRound) {
    NavigableMap<Long, Interval> intervals = intervalsByNode.get(nodeId);
    return intervals == null
        ? List.of()
        : List.copyOf(intervals.subMap(firstRound, true, lastRound, true).values());
  }

  /** Returns one interval for each broker that reports on the stream. */
  Collection<StreamInterval> getStreamIntervals(int streamId) {
    return intervalsByStream.getOrDefault(streamId, Map.of()).values();
  }

  private boolean isOutdated(Sample<?> sample) {
    return round - sample.round > MAX_AGE_ROUND_COUNT;
  }

  private static LatencyHistogram getLatency(NodeStatistics statistics) {
    return switch (statistics) {
      case BrokerStatistics broker -> broker.ackLatency();
      case TargetStatistics target -> target.writeLatency();
    };
  }
}
