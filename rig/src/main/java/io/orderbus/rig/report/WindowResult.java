package io.orderbus.rig.report;

import io.orderbus.rig.report.Figures.Maximum;
import io.orderbus.rig.workload.Window;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The figures of one window over all streams, and the check of each of its limits. */
record WindowResult(Window window, Figures figures, List<LimitCheck> checks) {
  /** A stream's own percentile is checked if at least this many of its samples rank above it. */
  private static final int MIN_SAMPLES_ABOVE_PERCENTILE = 100;

  static WindowResult evaluateWindow(Window window, List<Figures> figuresByStream) {
    Figures total = new Figures();
    figuresByStream.forEach(total::add);
    List<LimitCheck> checks = new ArrayList<>();
    for (LatencyKind kind : LatencyKind.values()) {
      List<LatencyDistribution> byStream =
          figuresByStream.stream().map(figures -> figures.getLatencies(kind)).toList();
      LatencyDistribution all = total.getLatencies(kind);
      kind.getLimits(window)
          .forEach(
              (percentile, limitNanos) -> {
                String name = kind.getKey() + " p" + percentile.toPlainString();
                long actualNanos =
                    all.getSampleCount() == 0 ? Figures.NONE : all.getPercentileNanos(percentile);
                checks.add(new LimitCheck(name, null, limitNanos, actualNanos));
                checkWorstStream(name, byStream, percentile, limitNanos).ifPresent(checks::add);
              });
    }
    addMaximum(checks, "max_stall", window.maxStallNanos(), total, Maximum.STALL);
    Long refusalNanos = window.maxRefusalTimeNanos();
    addMaximum(checks, "max_refusal_time", refusalNanos, total, Maximum.REFUSAL_TIME);
    addMaximum(checks, "last unknown after cut", refusalNanos, total, Maximum.UNKNOWN_AFTER_CUT);
    addMaximum(
        checks, "max_outcome_time", window.maxOutcomeTimeNanos(), total, Maximum.OUTCOME_TIME);
    return new WindowResult(window, total, checks);
  }

  boolean hasPassed() {
    return checks.stream().allMatch(LimitCheck::hasPassed);
  }

  private static Optional<LimitCheck> checkWorstStream(
      String name, List<LatencyDistribution> byStream, BigDecimal percentile, long limitNanos) {
    return IntStream.range(0, byStream.size())
        .filter(i -> byStream.get(i).countSamplesAbove(percentile) >= MIN_SAMPLES_ABOVE_PERCENTILE)
        .mapToObj(
            i ->
                new LimitCheck(name, i, limitNanos, byStream.get(i).getPercentileNanos(percentile)))
        .max(Comparator.comparingLong(LimitCheck::actualNanos));
  }

  private static void addMaximum(
      List<LimitCheck> checks,
      String name,
      @Nullable Long limitNanos,
      Figures figures,
      Maximum maximum) {
    if (limitNanos != null) {
      checks.add(new LimitCheck(name, null, limitNanos, figures.getMaximumNanos(maximum)));
    }
  }
}
