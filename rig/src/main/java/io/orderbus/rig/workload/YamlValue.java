package io.orderbus.rig.workload;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** A YAML node with its path, and conversions whose errors name that path and the value. */
record YamlValue(String path, JsonNode node) {
  private static final Pattern TIME = Pattern.compile("(-?\\d+(?:\\.\\d+)?)(ns|us|ms|s|m|h)");
  private static final Map<String, Long> NANOS_PER_UNIT =
      Map.of(
          "ns", 1L,
          "us", 1_000L,
          "ms", 1_000_000L,
          "s", 1_000_000_000L,
          "m", 60_000_000_000L,
          "h", 3_600_000_000_000L);
  private static final BigDecimal MAX_NANOS = BigDecimal.valueOf(Long.MAX_VALUE / 4);

  /** Checks that this is a map with no key other than {@code knownKeys}. */
  YamlValue checkKeys(String... knownKeys) {
    check(node.isObject(), "a map");
    for (String key : node.propertyNames()) {
      if (!Arrays.asList(knownKeys).contains(key)) {
        throw new InvalidWorkloadException(
            "%s: unknown key; expected one of %s"
                .formatted(getChildPath(key), String.join(", ", knownKeys)));
      }
    }
    return this;
  }

  Optional<YamlValue> find(String key) {
    return Optional.ofNullable(node.get(key)).map(child -> new YamlValue(getChildPath(key), child));
  }

  YamlValue get(String key) {
    return find(key)
        .orElseThrow(
            () -> new InvalidWorkloadException(getChildPath(key) + ": required key is missing"));
  }

  /** Checks that {@code key} is absent unless {@code isAllowed}. */
  void checkAllowed(String key, boolean isAllowed, String condition) {
    if (!isAllowed && node.has(key)) {
      throw new InvalidWorkloadException(getChildPath(key) + ": applies only to " + condition);
    }
  }

  void check(boolean condition, String expected) {
    if (!condition) {
      throw createError(expected);
    }
  }

  InvalidWorkloadException createError(String expected) {
    return new InvalidWorkloadException(
        "%s: expected %s, found %s"
            .formatted(
                path.isEmpty() ? "top level" : path,
                expected,
                node.isMissingNode() ? "nothing" : node));
  }

  List<YamlValue> toList() {
    check(node.isArray(), "a list");
    List<YamlValue> elements = new ArrayList<>();
    for (JsonNode element : node) {
      elements.add(new YamlValue(path + "[" + elements.size() + "]", element));
    }
    return elements;
  }

  /** Passes each key and value of this non-empty map to {@code consumer}. */
  void forEachEntry(BiConsumer<YamlValue, YamlValue> consumer) {
    check(node.isObject() && !node.isEmpty(), "a non-empty map");
    for (String key : node.propertyNames()) {
      consumer.accept(new YamlValue(getChildPath(key), StringNode.valueOf(key)), get(key));
    }
  }

  /** Returns the text of a scalar, or the empty string for any other node. */
  String toText() {
    return node.isString() || node.isNumber() ? node.asString() : "";
  }

  boolean toBoolean() {
    check(node.isBoolean(), "true or false");
    return node.booleanValue();
  }

  long toLong() {
    check(node.isIntegralNumber() && node.canConvertToLong(), "a 64-bit integer");
    return node.longValue();
  }

  int toInt(int min, int max) {
    String text = toText();
    check(
        text.matches("\\d{1,10}") && Long.parseLong(text) >= min && Long.parseLong(text) <= max,
        "an integer from %d to %d".formatted(min, max));
    return Integer.parseInt(text);
  }

  double toNonNegativeNumber() {
    check(
        node.isNumber() && node.doubleValue() >= 0 && Double.isFinite(node.doubleValue()),
        "a number that is 0 or more");
    return node.doubleValue();
  }

  double toPositiveNumber() {
    check(node.isNumber() && node.doubleValue() > 0, "a number above 0");
    return toNonNegativeNumber();
  }

  /** Converts a point in time, which is negative during the warm-up. */
  long toTimeNanos() {
    Matcher matcher = TIME.matcher(toText());
    check(matcher.matches(), "a time with a unit, such as 400us, 1.5ms or 60s");
    BigDecimal nanos =
        new BigDecimal(matcher.group(1))
            .multiply(BigDecimal.valueOf(NANOS_PER_UNIT.getOrDefault(matcher.group(2), 1L)));
    check(nanos.abs().compareTo(MAX_NANOS) <= 0, "a time below 70 years");
    return nanos.longValue();
  }

  long toDurationNanos() {
    long nanos = toTimeNanos();
    check(nanos >= 0, "a time that is not negative");
    return nanos;
  }

  long toPositiveDurationNanos() {
    long nanos = toTimeNanos();
    check(nanos > 0, "a time above 0s");
    return nanos;
  }

  /** Converts the lower-case name of a constant of {@code type}. */
  <E extends Enum<E>> E toEnum(Class<E> type) {
    List<String> names = new ArrayList<>();
    for (E constant : type.getEnumConstants()) {
      names.add(constant.name().toLowerCase(Locale.ROOT));
      if (names.getLast().equals(toText())) {
        return constant;
      }
    }
    throw createError("one of " + String.join(", ", names));
  }

  private String getChildPath(String key) {
    return path.isEmpty() ? key : path + "." + key;
  }
}
