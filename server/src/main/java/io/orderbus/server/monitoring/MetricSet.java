package io.orderbus.server.monitoring;

import io.orderbus.node.NodeConfig;
import io.orderbus.protocol.statistics.LatencyHistogram;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The samples of one scrape. A counter's name is given without {@code _total}. Without explicit
 * labels, a sample has those of the node.
 */
final class MetricSet {
  private static final double MICROS_PER_SECOND = 1e6;

  private final Labels nodeLabels;
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final List<MetricSnapshot> histograms = new ArrayList<>();

  MetricSet(NodeConfig config) {
    nodeLabels =
        Labels.of("cluster_id", config.clusterId(), "node", config.nodeId(), "zone", config.zone());
  }

  static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static double toSeconds(long micros) {
    return micros / MICROS_PER_SECOND;
  }

  Labels getNodeLabels() {
    return nodeLabels;
  }

  void addGauge(String name, String help, long value) {
    addGauge(name, help, (double) value);
  }

  void addGauge(String name, String help, double value) {
    addGauge(name, help, nodeLabels, value);
  }

  void addGauge(String name, String help, Labels labels, double value) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(name).help(help))
        .dataPoint(GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
  }

  void addCounter(String name, String help, long value) {
    addCounter(name, help, nodeLabels, (double) value);
  }

  void addCounter(String name, String help, Labels labels, double value) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(name).help(help))
        .dataPoint(CounterDataPointSnapshot.builder().labels(labels).value(value).build());
  }

  void addHistogram(String name, String help, LatencyHistogram histogram) {
    List<Double> bounds =
        Stream.concat(
                LatencyHistogram.BOUNDS_MICROS.stream().map(MetricSet::toSeconds),
                Stream.of(Double.POSITIVE_INFINITY))
            .toList();
    HistogramDataPointSnapshot point =
        HistogramDataPointSnapshot.builder()
            .labels(nodeLabels)
            .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, histogram.bucketCounts()))
            .sum(toSeconds(histogram.sumMicros()))
            .build();
    histograms.add(HistogramSnapshot.builder().name(name).help(help).dataPoint(point).build());
  }

  MetricSnapshots createSnapshots() {
    List<MetricSnapshot> snapshots = new ArrayList<>(histograms);
    gauges.values().forEach(gauge -> snapshots.add(gauge.build()));
    counters.values().forEach(counter -> snapshots.add(counter.build()));
    return new MetricSnapshots(snapshots);
  }
}
