package io.orderbus.simulation.overload;

import java.util.LongSummaryStatistics;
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
    long p99LatencyMillis,
    long maxLatencyMillis) {
  static WriteStatistics of(List<RecordingProducer> producers, long startNanos, long endNanos) {
    List<Write> writes =
        producers.stream()
            .flatMap(producer -> producer.getWrites().stream())
            .filter(write -> write.getAppendNanos() >= startNanos)
            .filter(write -> write.getAppendNanos() < endNanos)
            .toList();
    long backpressureCount = writes.stream().filter(WriteStatistics::isBackpressure).count();
    long[] latenciesMillis = writes.stream().filter(Write::isCommitted)
        .mapToLong(write -> TimeUnit.NANOSECONDS.toMillis(write.getAckNanos() - write.getAppendNanos())).sorted().toArray();
    int committedCount = latenciesMillis.length;
    return new WriteStatistics(
        committedCount,
        backpressureCount,
        writes.stream().filter(Write::isRejected).count() - backpressureCount,
        writes.stream().filter(Write::wasReportedUnknown).count(),
committedCount == 0 ? 0 : latenciesMillis[committedCount * 99 / 100], committedCount == 0 ? 0 : latenciesMillis[committedCount - 1]);
  }

  static WriteStatistics of(List<RecordingProducer> producers) {
    return of(producers, 0, Long.MAX_VALUE);
  }

  /** Summarizes the number of committed writes of each producer. */
  static LongSummaryStatistics getShares(
      List<RecordingProducer> producers, long startNanos, long endNanos) {
    return producers.stream()
        .map(producer -> of(List.of(producer), startNanos, endNanos))
        .mapToLong(WriteStatistics::committedCount)
        .summaryStatistics();
  }

  /** The history records backpressure as a rejection at the time of the append. */
  private static boolean isBackpressure(Write write) {
    return write.isRejected() && write.getFirstResultNanos() == write.getAppendNanos();
  }
}
