package io.orderbus.rig.workload;

import io.orderbus.rig.workload.StreamGroup.Arrival;
import io.orderbus.rig.workload.StreamGroup.Burst;
import io.orderbus.rig.workload.StreamGroup.Matcher;
import io.orderbus.rig.workload.StreamGroup.ReaderSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;

/** Parses the entries of {@code streams}. */
final class StreamGroupParser {
  private static final int MIN_PAYLOAD_BYTES = 32;
  private static final int MAX_PAYLOAD_BYTES = 1 << 20;
  private static final int DEFAULT_PAYLOAD_BYTES = 200;
  private static final int MAX_STREAMS_PER_GROUP = 100_000;
  private static final int MAX_CLIENTS_PER_ZONE = 2_000;
  private static final int MAX_OUTPUTS_PER_ORDER = 1_000;
  private static final long DEFAULT_TIMEOUT_NANOS = 10_000_000_000L;

  private StreamGroupParser() {}

  static StreamGroup parseGroup(YamlValue value, long warmupNanos, long durationNanos) {
    value.checkKeys(
        "count",
        "rate",
        "zipf",
        "producers",
        "producer_zipf",
        "size",
        "arrival",
        "burst",
        "ramp",
        "timeout",
        "matcher",
        "readers");
    return new StreamGroup(
        value.find("count").map(count -> count.toInt(1, MAX_STREAMS_PER_GROUP)).orElse(1),
        value.get("rate").toNonNegativeNumber(),
        value.find("zipf").map(YamlValue::toNonNegativeNumber).orElse(0.0),
        value
            .find("producers")
            .map(StreamGroupParser::parseZoneCounts)
            .orElse(Map.of(Zone.A, 4, Zone.B, 4, Zone.C, 4)),
        value.find("producer_zipf").map(YamlValue::toNonNegativeNumber).orElse(0.0),
        parseSize(value),
        value.find("arrival").map(name -> name.toEnum(Arrival.class)).orElse(Arrival.POISSON),
        value.find("burst").map(StreamGroupParser::parseBurst).orElse(null),
        value.find("ramp").map(StreamGroupParser::parseRamp).orElse(new TreeMap<>(Map.of(0L, 1.0))),
        value.find("timeout").map(YamlValue::toPositiveDurationNanos).orElse(DEFAULT_TIMEOUT_NANOS),
        value.find("matcher").map(StreamGroupParser::parseMatcher).orElse(null),
        value.find("readers").map(YamlValue::toList).orElse(List.of()).stream()
            .map(readers -> parseReaderSet(readers, warmupNanos, durationNanos))
            .toList());
  }

  private static Map<Zone, Integer> parseZoneCounts(YamlValue value) {
    value.checkKeys("a", "b", "c");
    Map<Zone, Integer> counts = new EnumMap<>(Zone.class);
    for (Zone zone : Zone.values()) {
      counts.put(
          zone,
          value.find(zone.toString()).map(count -> count.toInt(0, MAX_CLIENTS_PER_ZONE)).orElse(0));
    }
    value.check(counts.values().stream().anyMatch(count -> count > 0), "a count above 0 in a zone");
    return counts;
  }

  private static SizeDistribution parseSize(YamlValue parent) {
    SortedMap<Integer, Double> weights = new TreeMap<>();
    YamlValue value = parent.find("size").orElse(null);
    if (value == null) {
      weights.put(DEFAULT_PAYLOAD_BYTES, 1.0);
    } else if (value.node().isObject()) {
      value.forEachEntry(
          (size, weight) ->
              weights.put(
                  size.toInt(MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES), weight.toPositiveNumber()));
    } else {
      weights.put(value.toInt(MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES), 1.0);
    }
    return new SizeDistribution(weights);
  }

  private static Burst parseBurst(YamlValue value) {
    value.checkKeys("interval", "duration", "factor");
    Burst burst =
        new Burst(
            value.get("interval").toPositiveDurationNanos(),
            value.get("duration").toPositiveDurationNanos(),
            value.get("factor").toNonNegativeNumber());
    value.check(
        burst.durationNanos() < burst.intervalNanos()
            && burst.factor() * burst.durationNanos() <= (double) burst.intervalNanos(),
        "duration < interval and factor * duration <= interval");
    return burst;
  }

  private static NavigableMap<Long, Double> parseRamp(YamlValue value) {
    NavigableMap<Long, Double> ramp = new TreeMap<>();
    value.forEachEntry(
        (time, multiplier) -> {
          time.check(!ramp.containsKey(time.toTimeNanos()), "a time that occurs once");
          ramp.put(time.toTimeNanos(), multiplier.toNonNegativeNumber());
        });
    return ramp;
  }

  private static Matcher parseMatcher(YamlValue value) {
    value.checkKeys("outputs", "size", "standby_timeout");
    double outputs = value.find("outputs").map(YamlValue::toNonNegativeNumber).orElse(1.0);
    value.check(outputs <= MAX_OUTPUTS_PER_ORDER, "outputs <= " + MAX_OUTPUTS_PER_ORDER);
    return new Matcher(
        outputs,
        parseSize(value),
        value.find("standby_timeout").map(YamlValue::toDurationNanos).orElse(null));
  }

  private static ReaderSet parseReaderSet(YamlValue value, long warmupNanos, long durationNanos) {
    value.checkKeys("zones", "start", "lag", "speed", "own_clients");
    long startNanos = value.find("start").map(YamlValue::toTimeNanos).orElse(-warmupNanos);
    value.check(
        startNanos >= -warmupNanos && startNanos <= durationNanos,
        "start between the start of the warm-up and duration");
    return new ReaderSet(
        parseZoneCounts(value.get("zones")),
        startNanos,
        value.find("lag").map(YamlValue::toDurationNanos).orElse(0L),
        value.find("speed").map(YamlValue::toNonNegativeNumber).orElse(Double.POSITIVE_INFINITY),
        value.find("own_clients").map(YamlValue::toBoolean).orElse(false));
  }
}
