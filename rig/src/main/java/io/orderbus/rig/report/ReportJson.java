package io.orderbus.rig.report;

import io.orderbus.rig.history.AppliedFault;
import io.orderbus.rig.history.OrderLog;
import io.orderbus.rig.history.RunHistory;
import io.orderbus.rig.history.Violation;
import io.orderbus.rig.report.Figures.Count;
import io.orderbus.rig.report.Figures.Maximum;
import io.orderbus.rig.report.ResourceUsage.CpuUsage;
import io.orderbus.rig.report.ResourceUsage.ProcessUsage;
import io.orderbus.rig.workload.Window;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Builds the JSON report. A figure that does not apply is {@code null}. JSON has no infinite
 * number, so an infinite time is the string {@code "Infinity"}.
 */
final class ReportJson {
  private static final int FORMAT_VERSION = 1;
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final List<Map.Entry<String, BigDecimal>> PERCENTILES =
      List.of(
          Map.entry("p50", new BigDecimal("50")),
          Map.entry("p99", new BigDecimal("99")),
          Map.entry("p99.99", new BigDecimal("99.99")),
          Map.entry("max", new BigDecimal("100")));

  private final RunHistory history;
  private final ServerObservations observations;

  ReportJson(RunHistory history, ServerObservations observations) {
    this.history = history;
    this.observations = observations;
  }

  ObjectNode buildJson(
      List<Violation> violations,
      WindowResult wholeRun,
      List<WindowResult> windows,
      TimeSeries timeSeries) {
    List<String> errors =
        Stream.concat(observations.errors().stream(), history.errors().stream()).toList();
    ObjectNode root = NODES.objectNode();
    root.put("version", FORMAT_VERSION);
    root.put("workload", history.workloadName());
    root.put("system", history.systemName());
    root.put(
        "passed",
        errors.isEmpty()
            && violations.isEmpty()
            && windows.stream().allMatch(WindowResult::hasPassed));
    root.putArray("safety_violations").addAll(violations.stream().map(this::toJson).toList());
    errors.forEach(root.putArray("errors")::add);
    root.put("rate_factor", history.plan().rateFactor());
    root.put("emulated_sync_latency_us", observations.emulatedSyncMicros());
    if (observations.clockErrorMicros() != null) {
      root.put("clock_error_us", observations.clockErrorMicros());
    }
    root.put("duration_s", toSeconds(wholeRun.window().toNanos()));
    putFigures(root, wholeRun);
    root.put("server_cpu_cores", observations.serverCpuCores());
    ResourceUsage usage = observations.resourceUsage();
    root.set("resources", usage == null ? NODES.nullNode() : toJson(usage));
    List<FloorSample> floorSamples = observations.floorSamples();
    root.set("floor", floorSamples.isEmpty() ? NODES.nullNode() : toJson(Floor.of(floorSamples)));
    root.putArray("windows").addAll(windows.stream().map(this::toJson).toList());
    root.putArray("faults").addAll(history.timeline().faults().stream().map(this::toJson).toList());
    root.putArray("ownership")
        .addAll(observations.getOwnershipPeriods().stream().map(this::toJson).toList());
    root.set("time_series", toJson(timeSeries));
    return root;
  }

  private void putFigures(ObjectNode node, WindowResult result) {
    Figures figures = result.figures();
    Window window = result.window();
    long endNanos = Math.min(window.toNanos(), history.plan().workload().durationNanos());
    long recordCount = figures.getCount(Count.COMMITTED) + figures.getCount(Count.OUTPUTS);
    node.put("records_per_second", Math.round(recordCount * 1e9 / (endNanos - window.fromNanos())));
    ObjectNode orders = node.putObject("orders");
    for (Count count : Count.values()) {
      (count == Count.OUTPUTS ? node : orders).put(toKey(count), figures.getCount(count));
    }
    for (LatencyKind kind : LatencyKind.values()) {
      node.set(kind.getKey() + "_us", toJson(figures.getLatencies(kind)));
    }
    node.set("send_delay_us", toJson(figures.getSendDelays()));
    node.set("max_stall_ms", toMillis(figures.getMaximumNanos(Maximum.STALL)));
    node.set("max_refusal_time_ms", toMillis(figures.getMaximumNanos(Maximum.REFUSAL_TIME)));
    node.set("max_outcome_time_ms", toMillis(figures.getMaximumNanos(Maximum.OUTCOME_TIME)));
    node.set("max_catch_up_time_ms", toMillis(figures.getMaximumNanos(Maximum.CATCH_UP_TIME)));
    long changeCount =
        observations.getOwnerChanges().stream()
            .filter(change -> window.contains(change.timeNanos()))
            .count();
    node.put("owner_changes", observations.ownershipSamples().isEmpty() ? null : changeCount);
  }

  private JsonNode toJson(ResourceUsage usage) {
    ObjectNode node =
        createCpuNode(usage.sumThreads(CpuUsage::cpuCores), usage.sumThreads(CpuUsage::waitCores));
    node.put("steal_cores", roundCores(usage.stealCores()));
    node.set("delay_line_lateness_us", toJson(usage.delayLineLateness()));
    node.put("delay_line_overflows", usage.overflowPacketCount());
    ObjectNode processes = node.putObject("processes");
    usage.processesByName().forEach((name, process) -> processes.set(name, toJson(process)));
    return node;
  }

  private JsonNode toJson(ProcessUsage usage) {
    ObjectNode node =
        createCpuNode(usage.sumThreads(CpuUsage::cpuCores), usage.sumThreads(CpuUsage::waitCores));
    node.put("sent_packets_per_second", Math.round(usage.sentPacketsPerSecond()));
    ObjectNode threads = node.putObject("threads");
    usage
        .threadsByName()
        .forEach((name, cpu) -> threads.set(name, createCpuNode(cpu.cpuCores(), cpu.waitCores())));
    return node;
  }

  private static ObjectNode createCpuNode(double cpuCores, double waitCores) {
    return NODES
        .objectNode()
        .put("cpu_cores", roundCores(cpuCores))
        .put("run_queue_wait_cores", roundCores(waitCores));
  }

  private static double roundCores(double cores) {
    return Math.round(cores * 1e3) / 1e3;
  }

  private JsonNode toJson(WindowResult result) {
    ObjectNode node = NODES.objectNode();
    node.put("from_s", toSeconds(result.window().fromNanos()));
    node.put("to_s", toSeconds(result.window().toNanos()));
    node.put("passed", result.hasPassed());
    ArrayNode limits = node.putArray("limits");
    for (LimitCheck check : result.checks()) {
      ObjectNode limit = limits.addObject().put("name", check.name()).put("stream", check.stream());
      limit.set("limit_ms", toMillis(check.limitNanos()));
      limit.set("actual_ms", toMillis(check.actualNanos()));
      limit.put("passed", check.hasPassed());
    }
    putFigures(node, result);
    return node;
  }

  private JsonNode toJson(LatencyDistribution latencies) {
    if (latencies.getSampleCount() == 0) {
      return NODES.nullNode();
    }
    ObjectNode node = NODES.objectNode();
    for (Map.Entry<String, BigDecimal> percentile : PERCENTILES) {
      node.set(percentile.getKey(), toMicros(latencies.getPercentileNanos(percentile.getValue())));
    }
    return node.put("samples", latencies.getSampleCount())
        .put("infinite_samples", latencies.getInfiniteCount());
  }

  private JsonNode toJson(Floor floor) {
    ObjectNode node = NODES.objectNode();
    ObjectNode roundTrips = node.putObject("round_trip_us");
    floor.roundTripsByPair().forEach((pair, latencies) -> roundTrips.set(pair, toJson(latencies)));
    node.set("synced_write_us", toJson(floor.syncedWrite()));
    node.put("median_pair", floor.medianPair());
    return node.set("total_us", toJson(floor.total()));
  }

  private JsonNode toJson(Violation violation) {
    return NODES
        .objectNode()
        .put("rule", toKey(violation.rule()))
        .put("stream", violation.stream())
        .put("count", violation.count())
        .put("first_example", violation.firstExample());
  }

  private JsonNode toJson(AppliedFault applied) {
    ObjectNode node = NODES.objectNode();
    node.put("action", toKey(applied.fault().action()));
    node.put("skipped", applied.targetNames().isEmpty());
    node.put("start_s", toSeconds(applied.startNanos()));
    node.put("end_s", applied.endNanos() == OrderLog.NEVER ? null : toSeconds(applied.endNanos()));
    new TreeSet<>(applied.targetNames()).forEach(node.putArray("targets")::add);
    new TreeSet<>(applied.peerNames()).forEach(node.putArray("peers")::add);
    return node;
  }

  private JsonNode toJson(OwnershipSample period) {
    return NODES
        .objectNode()
        .put("stream", period.stream())
        .put("from_s", toSeconds(period.timeNanos()))
        .put("broker", period.broker())
        .put("zone", period.zone().toString());
  }

  /** The latencies of a time series leave out the infinite samples. */
  private JsonNode toJson(TimeSeries series) {
    ObjectNode node = NODES.objectNode();
    node.put("start_s", toSeconds(series.getStartNanos()));
    node.put("bucket_s", toSeconds(series.getBucketNanos()));
    for (int bucket = 0; bucket < series.getBucketCount(); bucket++) {
      node.withArrayProperty("committed_per_second").add(series.getCommittedPerSecond(bucket));
      node.withArrayProperty("rejected_per_second").add(series.getRejectedPerSecond(bucket));
      node.withArrayProperty("outputs_per_second").add(series.getOutputsPerSecond(bucket));
      for (LatencyKind kind : LatencyKind.values()) {
        JsonNode latencies = toJson(series.getLatencies(kind, bucket));
        ObjectNode lines = node.withObjectProperty(kind.getKey() + "_us");
        for (String key : List.of("p50", "p99", "max")) {
          lines.withArrayProperty(key).add(latencies.get(key));
        }
      }
    }
    return node;
  }

  private static JsonNode toMicros(long nanos) {
    return nanos == LatencyDistribution.INFINITE
        ? NODES.stringNode("Infinity")
        : NODES.numberNode(nanos / 1_000);
  }

  private static JsonNode toMillis(long nanos) {
    if (nanos == Figures.NONE) {
      return NODES.nullNode();
    }
    JsonNode micros = toMicros(nanos);
    return micros.isNumber() ? NODES.numberNode(micros.doubleValue() / 1e3) : micros;
  }

  private static double toSeconds(long nanos) {
    return Math.round(nanos / 1e6) / 1e3;
  }

  private static String toKey(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
