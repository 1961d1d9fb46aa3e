package io.orderbus.simulation.overload;

import io.orderbus.simulation.cluster.RecordingProducer;
import io.orderbus.simulation.history.Write;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The results of the writes that some producers appended in one period. */
record WriteStatistics(
    long committedCount,
    long backpressureCount,
    long rejectedCount,
    long unknownCount,
    long maxLatencyMillis) {
  static WriteStatistics of(List<RecordingProducer> producers, long startNanos, long endNanos) {
    List<Write> writes =
        producers.stream()
            .flatMap(producer -> producer.getWrites().stream())
            .filter(write -> write.getAppendNanos() >= startNanos)
            .filter(write -> write.getAppendNanos() < endNanos)
            .toList();
    long backpressureCount = writes.stream().filter(WriteStatistics::isBackpressure).count();
    return new WriteStatistics(
        writes.stream().filter(Write::isCommitted).count(),
        backpressureCount,
        writes.stream().filter(Write::isRejected).count() - backpressureCount,
        writes.stream().filter(Write::wasReportedUnknown).count(),
        TimeUnit.NANOSECONDS.toMillis(
            writes.stream()
                .filter(Write::isCommitted)
                .mapToLong(write -> write.getAckNanos() - write.getAppendNanos())
                .max()
                .orElse(0)));
  }

  static WriteStatistics of(List<RecordingProducer> producers) {
    return of(producers, 0, Long.MAX_VALUE);
  }

  /** The history records backpressure as a rejection at the time of the append. */
  private static boolean isBackpressure(Write write) {
    return write.isRejected() && write.getFirstResultNanos() == write.getAppendNanos();
  }
}
