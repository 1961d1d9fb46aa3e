package io.orderbus.transport;

import io.orderbus.protocol.metadata.Role;
import java.util.concurrent.TimeUnit;

/**
 * Measures the delays and rates of one connection between a broker and another broker or a target.
 * Each end sends a {@link Report} in each keepalive interval, in order with its messages, so a
 * report waits in the same queues. The two clocks may have any offset. Confined to the event loop.
 */
public final class LinkMeter {
  /**
   * The body of a measured connection's keepalives.
   *
   * @param sendNanos the sender's clock
   * @param echoNanos {@code sendNanos} of the last report that the sender has received, plus the
   *     time since it arrived
   * @param receivedReportCount while it is 0, {@code echoNanos} is invalid
   * @param receivedBytes all that the sender has received, including a part of a frame
   */
  public record Report(
      long sendNanos, long echoNanos, long receivedReportCount, long receivedBytes) {}

  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** Without any delay, one report has just been sent, and the previous one awaits the peer's. */
  private static final int TIMELY_REPORT_COUNT = 2;

  private final long intervalNanos;
  private long sentReportCount;

  /** The sent reports that the peer has confirmed, or that it need not confirm in time. */
  private long settledReportCount;

  private long receivedReportCount;
  private long deliveredBytes;
  private long receivedBytes;
  private long roundTripNanos;
  private long previousRoundTripNanos;

  /** The last report's arrival time minus its {@code sendNanos}, so with the clocks' offset. */
  private long transitNanos;

  /** The value of {@link #transitNanos} without a queue. */
  private long baseTransitNanos = Long.MAX_VALUE;

  /** The intervals with input since the last report, which so is behind a long queue. */
  private int unreportedIntervalCount;

  private long sampleNanos;
  private long sampleDeliveredBytes;
  private long sampleReceivedBytes;
  private double sendBytesPerSecond;
  private double receiveBytesPerSecond;

  /** {@code intervalNanos} separates the calls of {@link #createReport}, except in standby. */
  public LinkMeter(long intervalNanos) {
    this.intervalNanos = intervalNanos;
  }

  /** Returns whether the ends of a connection between these roles exchange reports. */
  public static boolean isMeasured(Role first, Role second) {
    return first == Role.BROKER
        ? second == Role.BROKER || second == Role.STORAGE
        : first == Role.STORAGE && second == Role.BROKER;
  }

  /**
   * Returns the last round-trip time, or a lower bound of a pending one if that is longer. It
   * includes the queues of both directions and the delays of both event loops. The bound counts
   * reports, so a pause of this process does not raise it.
   */
  public long getRoundTripNanos() {
    return Math.max(roundTripNanos, computeOverdueNanos(sentReportCount - settledReportCount));
  }

  /**
   * Returns the shorter of the last two round-trip times. A delay of each packet raises it, but
   * neither a cut nor one pause of either end does.
   */
  public long getSteadyRoundTripNanos() {
    return Math.min(roundTripNanos, previousRoundTripNanos);
  }

  /** Returns for how long the input has waited in queues. A queue of the output does not count. */
  public long getReceiveDelayNanos() {
    return Math.max(
        receivedReportCount == 0 ? 0 : transitNanos - baseTransitNanos,
        computeOverdueNanos(unreportedIntervalCount));
  }

  /** Returns the rate at which the peer has read this end's output, in the last 400 ms or so. */
  public double getSendBytesPerSecond() {
    return sendBytesPerSecond;
  }

  public double getReceiveBytesPerSecond() {
    return receiveBytesPerSecond;
  }

  /** Returns the bytes that have arrived, in both directions together. */
  public long getTransferredBytes() {
    return deliveredBytes + receivedBytes;
  }

  public void recordInput(long byteCount) {
    receivedBytes += byteCount;
  }

  /** Ends an interval. In {@code standby}, the peer's next report can take seconds. */
  public Report createReport(long nowNanos, boolean standby) {
    if (receivedBytes > sampleReceivedBytes) {
      unreportedIntervalCount++;
    }
    updateRates(sentReportCount == 0 ? intervalNanos : nowNanos - sampleNanos);
    sampleNanos = nowNanos;
    sentReportCount++;
    if (standby) {
      settledReportCount = sentReportCount;
    }
    return new Report(nowNanos, nowNanos - transitNanos, receivedReportCount, receivedBytes);
  }

  public void handleReport(Report report, long nowNanos) {
    receivedReportCount++;
    unreportedIntervalCount = 0;
    deliveredBytes = report.receivedBytes();
    settledReportCount = Math.max(settledReportCount, report.receivedReportCount());
    transitNanos = nowNanos - report.sendNanos();
    baseTransitNanos = Math.min(baseTransitNanos, transitNanos);
    if (report.receivedReportCount() > 0) {
      previousRoundTripNanos = roundTripNanos;
      roundTripNanos = Math.max(0, nowNanos - report.echoNanos());
      // No queue exceeds the round trip, so the base follows a drift of the clocks.
      baseTransitNanos = Math.max(baseTransitNanos, transitNanos - roundTripNanos);
    }
  }

  private long computeOverdueNanos(long reportCount) {
    return (reportCount - TIMELY_REPORT_COUNT) * intervalNanos;
  }

  private void updateRates(long elapsedNanos) {
    sendBytesPerSecond =
        smoothRate(sendBytesPerSecond, deliveredBytes - sampleDeliveredBytes, elapsedNanos);
    receiveBytesPerSecond =
        smoothRate(receiveBytesPerSecond, receivedBytes - sampleReceivedBytes, elapsedNanos);
    sampleDeliveredBytes = deliveredBytes;
    sampleReceivedBytes = receivedBytes;
  }

  /** Returns the moving average {@code bytesPerSecond} after a further sample. */
  public static double smoothRate(double bytesPerSecond, long byteCount, long elapsedNanos) {
    return bytesPerSecond
        + (byteCount * 1e9 - bytesPerSecond * elapsedNanos)
            / Math.max(RATE_WINDOW_NANOS, elapsedNanos);
  }
}
