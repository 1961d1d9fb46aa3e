package io.orderbus.server.config;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses numbers with units, in any case. The parsers throw {@link IllegalArgumentException}. */
public final class Units {
  /** {@code names} are in lower case, and start with the standard symbol. */
  private record Unit(long factor, String... names) {}

  private static final Pattern TERM = Pattern.compile("\\G([0-9]*\\.?[0-9]+)\\h*([a-z]+)\\h*");

  /** In nanoseconds, from the largest. */
  private static final List<Unit> TIME_UNITS =
      List.of(
          new Unit(TimeUnit.DAYS.toNanos(1), "d", "day", "days"),
          new Unit(TimeUnit.HOURS.toNanos(1), "h", "hr", "hrs", "hour", "hours"),
          new Unit(TimeUnit.MINUTES.toNanos(1), "m", "min", "mins", "minute", "minutes"),
          new Unit(TimeUnit.SECONDS.toNanos(1), "s", "sec", "secs", "second", "seconds"),
          new Unit(TimeUnit.MILLISECONDS.toNanos(1), "ms", "msec", "millis", "milliseconds"));

  /** In bytes. A single letter is binary, as in the JVM's flags. */
  private static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit(1, "b", "bytes"),
          new Unit(1L << 10, "kib", "ki", "k"),
          new Unit(1L << 20, "mib", "mi", "m"),
          new Unit(1L << 30, "gib", "gi", "g"),
          new Unit(1L << 40, "tib", "ti", "t"),
          new Unit(1_000L, "kb"),
          new Unit(1_000_000L, "mb"),
          new Unit(1_000_000_000L, "gb"),
          new Unit(1_000_000_000_000L, "tb"));

  private Units() {}

  /** Parses a sum of terms, such as {@code 200ms} or {@code 1h30m}. */
  public static Duration parseDuration(String text) {
    // Read as minutes, a retention of 6M would delete months of records.
    if (text.matches(".*[0-9]\\h*M(?![A-Za-z]).*")) {
      throw new IllegalArgumentException(
          "\"%s\" is ambiguous: write minutes as m, and months in days, such as 180d"
              .formatted(text));
    }
    return Duration.ofNanos(parseQuantity(text, TIME_UNITS, "ms, s, m, h or d, such as 200ms"));
  }

  /** Returns whole milliseconds in the largest unit that divides them. */
  public static String formatDuration(Duration duration) {
    long millis = duration.toMillis();
    return TIME_UNITS.stream()
        .filter(unit -> millis % TimeUnit.NANOSECONDS.toMillis(unit.factor) == 0)
        .findFirst()
        .map(unit -> millis / TimeUnit.NANOSECONDS.toMillis(unit.factor) + unit.names[0])
        .orElseThrow();
  }

  public static long parseBytes(String text) {
    return parseQuantity(text, SIZE_UNITS, "B, KiB, MiB, GiB or TiB, such as 512MiB");
  }

  private static long parseQuantity(String text, List<Unit> units, String unitHelp) {
    String terms = text.strip().toLowerCase(Locale.ROOT);
    Matcher term = TERM.matcher(terms);
    BigDecimal sum = BigDecimal.ZERO;
    do {
      Optional<Unit> unit = term.find() ? findUnit(units, term.group(2)) : Optional.empty();
      if (unit.isEmpty()) {
        throw new IllegalArgumentException(
            "\"%s\" must be a number with the unit %s".formatted(text, unitHelp));
      }
      sum = sum.add(new BigDecimal(term.group(1)).multiply(BigDecimal.valueOf(unit.get().factor)));
    } while (term.end() < terms.length());
    try {
      return sum.toBigInteger().longValueExact();
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException("\"%s\" is too large".formatted(text), e);
    }
  }

  private static Optional<Unit> findUnit(List<Unit> units, String name) {
    return units.stream().filter(unit -> List.of(unit.names).contains(name)).findFirst();
  }
}
