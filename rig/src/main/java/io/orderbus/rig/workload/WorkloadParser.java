package io.orderbus.rig.workload;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Parses workload files. An unknown key or value throws {@link InvalidWorkloadException}. */
public final class WorkloadParser {
  private static final long MILLISECOND = 1_000_000L;
  private static final long SECOND = 1_000 * MILLISECOND;
  private static final int MAX_PROCESSES_PER_ZONE = 32;

  /** A generator that is not yet compiled falls behind such a rate, and then sends its backlog. */
  private static final double MIN_ORDERS_PER_SECOND_FOR_LEAD_IN = 100_000;

  private static final long LEAD_IN_NANOS = 3 * SECOND;
  private static final YAMLMapper MAPPER =
      YAMLMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private WorkloadParser() {}

  public static Workload parseFile(Path file) throws IOException {
    try {
      return parseText(new String(Files.readAllBytes(file), StandardCharsets.UTF_8));
    } catch (InvalidWorkloadException e) {
      throw new InvalidWorkloadException(file + ": " + e.getMessage(), e);
    }
  }

  public static Workload parseText(String text) {
    YamlValue root =
        readYaml(text)
            .checkKeys(
                "seed",
                "warmup",
                "duration",
                "topology",
                "streams",
                "faults",
                "expected",
                "standby");
    Workload workload = parseWorkload(root, 0);
    double ordersPerSecond =
        workload.streamGroups().stream().mapToDouble(StreamGroup::ordersPerSecond).sum();
    return ordersPerSecond < MIN_ORDERS_PER_SECOND_FOR_LEAD_IN
        ? workload
        : parseWorkload(root, LEAD_IN_NANOS);
  }

  private static Workload parseWorkload(YamlValue root, long leadInNanos) {
    long warmupNanos =
        leadInNanos + root.find("warmup").map(YamlValue::toDurationNanos).orElse(10 * SECOND);
    long durationNanos = root.get("duration").toPositiveDurationNanos();
    List<StreamGroup> groups =
        root.get("streams").toList().stream()
            .map(group -> StreamGroupParser.parseGroup(group, warmupNanos, durationNanos))
            .toList();
    root.get("streams").check(!groups.isEmpty(), "at least one stream group");
    FaultParser faultParser = new FaultParser(groups, warmupNanos, durationNanos);
    YamlValue emptyMap = new YamlValue("topology", JsonNodeFactory.instance.objectNode());
    return new Workload(
        root.find("seed").map(YamlValue::toLong).orElse(1L),
        warmupNanos,
        leadInNanos,
        durationNanos,
        parseTopology(root.find("topology").orElse(emptyMap)),
        groups,
        root.find("faults").map(YamlValue::toList).orElse(List.of()).stream()
            .map(faultParser::parseFault)
            .toList(),
        root.find("expected").map(YamlValue::toList).orElse(List.of()).stream()
            .map(window -> parseWindow(window, durationNanos))
            .toList(),
        root.find("standby").map(standby -> parseStandby(standby, durationNanos)).orElse(null));
  }

  private static Standby parseStandby(YamlValue value, long durationNanos) {
    value.checkKeys("rtt", "switchovers", "promotion", "max_lag");
    List<Long> switchoverNanos =
        value.find("switchovers").map(YamlValue::toList).orElse(List.of()).stream()
            .map(YamlValue::toDurationNanos)
            .sorted()
            .toList();
    Long promotionNanos = value.find("promotion").map(YamlValue::toDurationNanos).orElse(null);
    long endNanos = promotionNanos == null ? durationNanos : promotionNanos;
    value.check(
        endNanos <= durationNanos && switchoverNanos.stream().allMatch(time -> time < endNanos),
        "switchovers before the promotion, and both within duration");
    return new Standby(
        value.find("rtt").map(YamlValue::toDurationNanos).orElse(60 * MILLISECOND),
        switchoverNanos,
        promotionNanos,
        value.find("max_lag").map(YamlValue::toPositiveDurationNanos).orElse(SECOND));
  }

  private static YamlValue readYaml(String text) {
    try {
      return new YamlValue("", MAPPER.readTree(text));
    } catch (JacksonException e) {
      throw new InvalidWorkloadException("invalid YAML: " + e.getOriginalMessage(), e);
    }
  }

  private static Topology parseTopology(YamlValue value) {
    value.checkKeys("brokers", "storage_targets", "rtt", "object_store_latency", "wal_capacity");
    List<Long> latencyRange =
        value
            .find("object_store_latency")
            .map(WorkloadParser::parseTimeRange)
            .orElse(List.of(50 * MILLISECOND, 200 * MILLISECOND));
    return new Topology(
        value.find("brokers").map(count -> count.toInt(1, MAX_PROCESSES_PER_ZONE)).orElse(1),
        value
            .find("storage_targets")
            .map(count -> count.toInt(1, MAX_PROCESSES_PER_ZONE))
            .orElse(1),
        parseRoundTrips(value),
        latencyRange.getFirst(),
        latencyRange.getLast(),
        value.find("wal_capacity").map(YamlValue::toPositiveDurationNanos).orElse(30 * SECOND));
  }

  private static List<Long> parseTimeRange(YamlValue value) {
    List<Long> range = value.toList().stream().map(YamlValue::toDurationNanos).toList();
    value.check(range.size() == 2 && range.get(0) <= range.get(1), "[min, max] with min <= max");
    return range;
  }

  private static Map<Set<Zone>, Long> parseRoundTrips(YamlValue topology) {
    Map<String, Set<Zone>> pairs =
        Map.of(
            "a-b", Set.of(Zone.A, Zone.B),
            "a-c", Set.of(Zone.A, Zone.C),
            "b-c", Set.of(Zone.B, Zone.C));
    Map<Set<Zone>, Long> roundTripNanos = new HashMap<>();
    pairs.forEach(
        (key, pair) ->
            roundTripNanos.put(
                pair,
                topology
                    .find("rtt")
                    .flatMap(rtt -> rtt.checkKeys("a-b", "a-c", "b-c").find(key))
                    .map(YamlValue::toDurationNanos)
                    .orElse(MILLISECOND)));
    return Map.copyOf(roundTripNanos);
  }

  private static Window parseWindow(YamlValue value, long durationNanos) {
    value.checkKeys(
        "from",
        "to",
        "ack_latency",
        "read_latency",
        "output_latency",
        "max_stall",
        "max_refusal_time",
        "max_outcome_time");
    long fromNanos = value.find("from").map(YamlValue::toDurationNanos).orElse(0L);
    long toNanos = value.find("to").map(YamlValue::toDurationNanos).orElse(durationNanos);
    value.check(fromNanos < toNanos && fromNanos < durationNanos, "from before to and duration");
    return new Window(
        fromNanos,
        toNanos,
        parsePercentileLimits(value, "ack_latency"),
        parsePercentileLimits(value, "read_latency"),
        parsePercentileLimits(value, "output_latency"),
        value.find("max_stall").map(YamlValue::toDurationNanos).orElse(null),
        value.find("max_refusal_time").map(YamlValue::toDurationNanos).orElse(null),
        value.find("max_outcome_time").map(YamlValue::toDurationNanos).orElse(null));
  }

  private static SortedMap<BigDecimal, Long> parsePercentileLimits(YamlValue window, String key) {
    SortedMap<BigDecimal, Long> limits = new TreeMap<>();
    window
        .find(key)
        .ifPresent(
            value ->
                value.forEachEntry(
                    (percentile, limit) -> {
                      percentile.check(
                          percentile.toText().matches("p(100|\\d{1,2}(\\.\\d+)?)"),
                          "a percentile such as p50, p99 or p99.99");
                      limits.put(
                          new BigDecimal(percentile.toText().substring(1)),
                          limit.toDurationNanos());
                    }));
    return limits;
  }
}
