package io.orderbus.server.monitoring;

import static io.orderbus.server.monitoring.MetricSet.formatName;
import static io.orderbus.server.monitoring.RecentReports.WINDOW_ROUND_COUNT;

import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.metadata.NodeInfo;
import io.orderbus.protocol.metadata.NodeMetadata;
import io.orderbus.protocol.metadata.NodeMode;
import io.orderbus.protocol.metadata.Role;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.protocol.metadata.StreamMetadata;
import io.orderbus.protocol.statistics.NodeStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.BrokerStatistics;
import io.orderbus.protocol.statistics.NodeStatistics.TargetStatistics;
import io.orderbus.protocol.statistics.StreamStatistics;
import io.orderbus.protocol.statistics.StreamStatistics.Acknowledgements;
import io.orderbus.protocol.statistics.StreamStatistics.Lag;
import io.orderbus.server.monitoring.RecentReports.Interval;
import io.orderbus.server.monitoring.RecentReports.StreamInterval;
import io.orderbus.server.monitoring.StatusDocument.Activity;
import io.orderbus.server.monitoring.StatusDocument.BrokerStatus;
import io.orderbus.server.monitoring.StatusDocument.ControllerStatus;
import io.orderbus.server.monitoring.StatusDocument.ProblemStatus;
import io.orderbus.server.monitoring.StatusDocument.ServerStatus;
import io.orderbus.server.monitoring.StatusDocument.StreamFigures;
import io.orderbus.server.monitoring.StatusDocument.StreamStatus;
import io.orderbus.server.monitoring.StatusDocument.TargetStatus;
import io.orderbus.server.monitoring.StatusDocument.ZoneStatus;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Combines a controller's view of the cluster with the nodes' recent reports. */
final class StatusBuilder {
  private final ClusterView view;
  private final RecentReports reports;

  /** The current round can still lack some reports. */
  private final long lastRound;

  StatusBuilder(ClusterView view, RecentReports reports) {
    this.view = view;
    this.reports = reports;
    this.lastRound = reports.getRound() - 1;
  }

  StatusDocument createDocument(String clusterId, String controllerId, long timeMillis) {
    Map<String, List<NodeMetadata>> nodesByZone =
        view.getMetadata().getNodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.info().zone(), TreeMap::new, Collectors.toList()));
    return new StatusDocument(
        clusterId,
        controllerId,
        timeMillis,
        formatName(view.getDiagnosis().verdict()),
        view.getReport().hasLeader(),
        view.getDiagnosis().problems().stream().map(StatusBuilder::describeProblem).toList(),
        computeCurrentActivity(getBrokerIds(view.getMetadata().getNodes())),
        view.getReport().controllers().stream()
            .map(
                controller ->
                    new ControllerStatus(
                        controller.controllerId(),
                        controller.address().toString(),
                        formatName(controller.state())))
            .toList(),
        nodesByZone.entrySet().stream()
            .map(zone -> describeZone(zone.getKey(), zone.getValue()))
            .toList(),
        view.getMetadata().getStreams().stream().map(this::describeStream).toList());
  }

  private static ProblemStatus describeProblem(Problem problem) {
    return new ProblemStatus(
        formatName(problem.kind()),
        formatName(problem.kind().getVerdict()),
        problem.subjects(),
        problem.description(),
        problem.action());
  }

  private ZoneStatus describeZone(String name, List<NodeMetadata> nodes) {
    List<String> brokerIds = getBrokerIds(nodes);
    return new ZoneStatus(
        name,
        computeCurrentActivity(brokerIds),
        LongStream.rangeClosed(lastRound - RecentReports.HISTORY_ROUND_COUNT + 1, lastRound)
            .mapToObj(round -> computeActivity(brokerIds, round, round))
            .toList(),
        nodes.stream().map(this::describeNode).toList());
  }

  private ServerStatus describeNode(NodeMetadata node) {
    NodeInfo info = node.info();
    NodeStatistics statistics = reports.findStatistics(info.nodeId()).orElse(null);
    String state;
    if (!view.getReport().hasLeader()) {
      state = statistics == null ? "unknown" : "up";
    } else {
      state = formatName(node.mode() == NodeMode.ACTIVE ? node.status() : node.mode());
    }
    return new ServerStatus(
        info.nodeId(),
        formatName(info.role()),
        info.address().toString(),
        state,
        computeCurrentActivity(List.of(info.nodeId())),
        statistics instanceof BrokerStatistics broker
            ? new BrokerStatus(broker.ownedStreamCount(), broker.clientConnectionCount())
            : null,
        statistics instanceof TargetStatistics target
            ? describeTarget(info.nodeId(), target)
            : null);
  }

  private TargetStatus describeTarget(String nodeId, TargetStatistics target) {
    long growthBytes = 0;
    double seconds = 0;
    // Spill grows by whole WAL files, so a short window would often see no growth.
    for (Interval interval :
        reports.getIntervals(nodeId, lastRound - 6 * WINDOW_ROUND_COUNT, lastRound)) {
      if (interval.start() instanceof TargetStatistics start
          && interval.end() instanceof TargetStatistics end) {
        growthBytes += end.spillUsedBytes() - start.spillUsedBytes();
        seconds += growthBytes == 0 ? 0 : interval.seconds();
      }
    }
    return new TargetStatus(
        target.walBytes(),
        target.walUsedBytes(),
        target.spillUsedBytes(),
        target.spillFreeBytes(),
        growthBytes > 0 ? Math.round(target.spillFreeBytes() * seconds / growthBytes) : null,
        !target.hasSpace());
  }

  private StreamStatus describeStream(StreamMetadata stream) {
    Collection<StreamInterval> intervals = reports.getStreamIntervals(stream.streamId());
    List<String> replicaZones = view.getReplicaZones(stream);
    String state;
    if (intervals.stream()
            .anyMatch(
                interval -> interval.end().value().owned() && !interval.end().value().available())
        || !view.isAvailable(stream)) {
      state = "unavailable";
    } else if (!view.getReport().hasLeader()) {
      state = "unknown";
    } else {
      state = replicaZones.size() < Segment.MAX_ENSEMBLE_SIZE ? "degraded" : "healthy";
    }
    return new StreamStatus(
        stream.name(),
        state,
        stream.ownerId(),
        stream.epoch(),
        replicaZones,
        intervals.isEmpty() ? null : sumFigures(intervals));
  }

  private static StreamFigures sumFigures(Collection<StreamInterval> intervals) {
    double recordsPerSecond = 0;
    long recordCount = 0;
    long slowCount = 0;
    long latencySumMicros = 0;
    for (StreamInterval interval : intervals) {
      Acknowledgements start = interval.start().value().acknowledgements();
      Acknowledgements end = interval.end().value().acknowledgements();
      if (interval.end().round() > interval.start().round()
          && end.recordCount() > start.recordCount()) {
        recordsPerSecond +=
            (end.recordCount() - start.recordCount())
                / interval.end().getSecondsSince(interval.start());
        recordCount += end.recordCount() - start.recordCount();
        slowCount += end.slowCount() - start.slowCount();
        latencySumMicros += end.latencySumMicros() - start.latencySumMicros();
      }
    }
    List<StreamStatistics> latest =
        intervals.stream().map(interval -> interval.end().value()).toList();
    return new StreamFigures(
        latest.stream().mapToLong(StreamStatistics::endOffset).max().orElseThrow(),
        intervals.stream().anyMatch(interval -> interval.end().round() > interval.start().round())
            ? Math.round(recordsPerSecond)
            : null,
        recordCount == 0 ? null : latencySumMicros / recordCount,
        recordCount == 0 ? null : (double) slowCount / recordCount,
        latest.stream().mapToInt(StreamStatistics::producerCount).sum(),
        latest.stream().mapToInt(StreamStatistics::readerCount).sum(),
        latest.stream()
            .map(StreamStatistics::readerLag)
            .max(Comparator.comparingLong(Lag::recordCount))
            .orElseThrow(),
        latest.stream()
            .filter(StreamStatistics::owned)
            .max(Comparator.comparingLong(StreamStatistics::endOffset))
            .map(StreamStatistics::offloadLag)
            .orElse(null));
  }

  private Activity computeCurrentActivity(List<String> nodeIds) {
    List<String> reportingIds =
        nodeIds.stream().filter(id -> reports.findStatistics(id).isPresent()).toList();
    return computeActivity(reportingIds, lastRound - WINDOW_ROUND_COUNT + 1, lastRound);
  }

  private Activity computeActivity(List<String> nodeIds, long firstRound, long finalRound) {
    LatencyWindow total = new LatencyWindow();
    double perSecond = 0;
    boolean isKnown = false;
    for (String nodeId : nodeIds) {
      List<Interval> intervals = reports.getIntervals(nodeId, firstRound, finalRound);
      if (!intervals.isEmpty()) {
        isKnown = true;
        intervals.forEach(interval -> total.addWindow(interval.latency()));
        perSecond +=
            intervals.stream().mapToLong(interval -> interval.latency().getEventCount()).sum()
                / intervals.stream().mapToDouble(Interval::seconds).sum();
      }
    }
    return new Activity(
        isKnown ? Math.round(perSecond) : null,
        total.estimateQuantileMicros(0.5),
        total.estimateQuantileMicros(0.99),
        total.estimateQuantileMicros(0.9999));
  }

  private static List<String> getBrokerIds(Collection<NodeMetadata> nodes) {
    return nodes.stream()
        .map(NodeMetadata::info)
        .filter(node -> node.role() == Role.BROKER)
        .map(NodeInfo::nodeId)
        .toList();
  }
}
