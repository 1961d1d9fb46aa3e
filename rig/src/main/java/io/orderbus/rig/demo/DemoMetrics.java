package io.orderbus.rig.demo;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** The gateways' live measurements. Thread-safe. */
final class DemoMetrics {
  static final String HEADER =
      "  time  requests/s   reports/s   ack p50 ms   ack p99 ms   ack max ms";

  private final Recorder ackLatencies = new Recorder(3);
  private final LongAdder reportCount = new LongAdder();
  private final AtomicLong maxAckGapNanos = new AtomicLong();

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

  /** Returns the table row for the second since the previous call. */
  String takeRow(int second) {
    Histogram latencies = ackLatencies.getIntervalHistogram();
    return "%4d s %,11d %,11d %12.2f %12.2f %12.2f"
        .formatted(
            second,
            latencies.getTotalCount(),
            reportCount.sumThenReset(),
            latencies.getValueAtPercentile(50) / 1e6,
            latencies.getValueAtPercentile(99) / 1e6,
            latencies.getMaxValue() / 1e6);
  }
}
