package io.orderbus.rig.demo;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The gateways' live measurements. Any thread may record, and one takes the results. */
final class DemoMetrics {
  static final String HEADER =
      "  time  requests/s   reports/s   ack p50 ms   ack p99 ms   ack max ms";

  private final Recorder ackLatencies = new Recorder(3);
  private final LongAdder reportCount = new LongAdder();
  private final AtomicLong maxAckGapNanos = new AtomicLong();
  private long previousRowNanos;

  /** Records a request's time from its scheduled send, and from its gateway's previous ack. */
  void recordAck(long latencyNanos, long gapNanos) {
    ackLatencies.recordValue(latencyNanos);
    maxAckGapNanos.accumulateAndGet(gapNanos, Math::max);
  }

  void recordReport() {
    reportCount.increment();
  }

  /** Returns the longest time between two acks of one gateway since the previous call. */
  long takeMaxAckGapNanos() {
    return maxAckGapNanos.getAndSet(0);
  }

  /** Returns the table row for the time since the previous call. */
  String takeRow(long elapsedNanos) {
    double intervalSeconds = (elapsedNanos - previousRowNanos) / 1e9;
    previousRowNanos = elapsedNanos;
    Histogram latencies = ackLatencies.getIntervalHistogram();
    return "%4.0f s %,11.0f %,11.0f %12.2f %12.2f %12.2f"
        .formatted(
            elapsedNanos / 1e9,
            latencies.getTotalCount() / intervalSeconds,
            reportCount.sumThenReset() / intervalSeconds,
            latencies.getValueAtPercentile(50) / 1e6,
            latencies.getValueAtPercentile(99) / 1e6,
            latencies.getMaxValue() / 1e6);
  }
}
