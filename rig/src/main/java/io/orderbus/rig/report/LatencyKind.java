package io.orderbus.rig.report;

import io.orderbus.rig.workload.Window;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.SortedMap;

/** The latencies that a window can limit by percentile. */
enum LatencyKind {
  ACK,
  READ,
  OUTPUT;

  /** Returns the key in workload files, such as {@code ack_latency}. */
  String getKey() {
    return name().toLowerCase(Locale.ROOT) + "_latency";
  }

  SortedMap<BigDecimal, Long> getLimits(Window window) {
    return switch (this) {
      case ACK -> window.ackLatencyNanos();
      case READ -> window.readLatencyNanos();
      case OUTPUT -> window.outputLatencyNanos();
    };
  }
}
