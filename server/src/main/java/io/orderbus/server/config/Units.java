package io.orderbus.server.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses numbers with units. The parsers throw {@link IllegalArgumentException}. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("([0-9]+(?:\\.[0-9]+)?) *([A-Za-z]+)");
  private static final Map<String, Long> NANOS_BY_UNIT =
      Map.of(
          "ms",
          1_000_000L,
          "s",
          1_000_000_000L,
          "m",
          60_000_000_000L,
          "h",
          3_600_000_000_000L,
          "d",
          86_400_000_000_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

  private Units() {}

  public static Duration parseDuration(String text) {
    return Duration.ofNanos(parseQuantity(text, NANOS_BY_UNIT, "ms, s, m, h or d, such as 200ms"));
  }

  /** Returns whole milliseconds in the largest unit that divides them. */
  public static String formatDuration(Duration duration) {
    long nanos = duration.toNanos();
    return NANOS_BY_UNIT.entrySet().stream()
        .filter(unit -> nanos % unit.getValue() == 0)
        .max(Map.Entry.comparingByValue())
        .map(unit -> nanos / unit.getValue() + unit.getKey())
        .orElse(duration.toMillis() + "ms");
  }

  public static long parseBytes(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "B, KiB, MiB, GiB or TiB, such as 512MiB");
  }

  private static long parseQuantity(String text, Map<String, Long> factorsByUnit, String unitHelp) {
    Matcher quantity = QUANTITY.matcher(text.strip());
    Long factor = quantity.matches() ? factorsByUnit.get(quantity.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException(
          "\"%s\" must be a number with the unit %s".formatted(text, unitHelp));
    }
    try {
      BigDecimal value = new BigDecimal(quantity.group(1)).multiply(BigDecimal.valueOf(factor));
      return value.toBigInteger().longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("\"%s\" is too large".formatted(text), e);
    }
  }
}
