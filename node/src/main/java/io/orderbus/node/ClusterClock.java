package io.orderbus.node;

import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ControllerMessage.ClockReading;
import io.orderbus.protocol.message.ControllerMessage.ReadClock;
import io.orderbus.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster time: the median of the three controllers' wall clocks, kept as an offset to this
 * node's monotonic clock. So one wrong wall clock does not change it, and it continues without
 * controllers. A broker's or target's own clock has no vote, since it may share a machine with a
 * controller. Used on the node's event loop. See journal/cluster-time.md.
 */
public final class ClusterClock implements NodeProblems.Source {
  /** Two times that differ by more than this disagree. */
  private static final long MAX_SKEW_MICROS = TimeUnit.MILLISECONDS.toMicros(500);

  private static final long REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_SAMPLE_AGE_MICROS = TimeUnit.SECONDS.toMicros(2);
  private static final long SKEW_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Longer than a scrape interval, so that the metrics also show a short jump. */
  private static final long SKEW_REPORT_MICROS = TimeUnit.SECONDS.toMicros(20);

  /** Allows two clocks to drift apart by 200 ppm between two samples. */
  private static final long DRIFT_DIVISOR = 5_000;

  /** Inclusive bounds on a controller's wall time minus this node's monotonic time. */
  private record Sample(long minOffsetMicros, long maxOffsetMicros, long receiveMicros) {
    /** Keeps the precision of this sample if {@code next} was delayed, unless the clock jumped. */
    Sample mergeWith(Sample next) {
      long driftMicros = (next.receiveMicros - receiveMicros) / DRIFT_DIVISOR;
      long min = Math.max(minOffsetMicros - driftMicros, next.minOffsetMicros);
      long max = Math.min(maxOffsetMicros + driftMicros, next.maxOffsetMicros);
      return min <= max ? new Sample(min, max, next.receiveMicros) : next;
    }
  }

  private final EventLoop eventLoop;
  private final Map<String, Sample> samplesByController = new HashMap<>();
  private long offsetMicros;

  /** Whether {@link #offsetMicros} derives from a majority of the controllers. */
  private boolean confirmed;

  private @Nullable ReportedProblem skewProblem;
  private long skewReportEndMicros;

  /** Creates a clock that shows this node's wall time until it gets a reading. */
  public ClusterClock(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
    offsetMicros = getWallOffsetMicros();
  }

  /** Starts the timers. {@code broadcaster} sends a request to all three controllers. */
  public void start(Consumer<ReadClock> broadcaster) {
    eventLoop.scheduleRepeating(REQUEST_INTERVAL_NANOS, () -> broadcaster.accept(createRequest()));
    eventLoop.scheduleRepeating(SKEW_CHECK_INTERVAL_NANOS, this::checkSkew);
  }

  /** Returns the cluster time since 1970. A correction can decrease it. */
  public long getTimeMicros() {
    return getMonotonicMicros() + offsetMicros;
  }

  /** Returns whether the cluster time is known, and clearly precedes {@code timestampMicros}. */
  public boolean isInFuture(long timestampMicros) {
    return confirmed && timestampMicros > getTimeMicros() + MAX_SKEW_MICROS;
  }

  /** Returns how far this node's wall clock is ahead, or 0 until the cluster time is known. */
  public long getSkewMicros() {
    return confirmed ? getWallOffsetMicros() - offsetMicros : 0;
  }

  public ReadClock createRequest() {
    return new ReadClock(getMonotonicMicros());
  }

  /** Returns a controller's answer to {@code request}. */
  public ClockReading createReading(ReadClock request) {
    return new ClockReading(
        request.sendMicros(), eventLoop.getWallTimeMicros(), getTimeMicros(), confirmed);
  }

  public void handleReading(String controllerId, ClockReading reading) {
    long nowMicros = getMonotonicMicros();
    samplesByController.merge(
        controllerId,
        new Sample(
            reading.wallMicros() - nowMicros,
            reading.wallMicros() - Math.min(reading.sendMicros(), nowMicros),
            nowMicros),
        Sample::mergeWith);
    samplesByController
        .values()
        .removeIf(sample -> nowMicros - sample.receiveMicros > MAX_SAMPLE_AGE_MICROS);
    if (!confirmed) {
      // Timestamps never decrease, so a time that is too early does less harm than a late one.
      offsetMicros =
          reading.confirmed()
              ? reading.clusterMicros() - nowMicros
              : Math.min(offsetMicros, reading.wallMicros() - nowMicros);
      confirmed = reading.confirmed() || hasMajority();
    }
    if (confirmed) {
      updateOffset();
    }
  }

  @Override
  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (skewProblem != null) {
      sink.accept(skewProblem);
    }
  }

  /** Returns whether there are three samples, or two that agree. */
  private boolean hasMajority() {
    long[] offsets =
        samplesByController.values().stream().mapToLong(Sample::minOffsetMicros).toArray();
    return offsets.length == NodeConfig.CONTROLLER_COUNT
        || (offsets.length == 2 && Math.abs(offsets[0] - offsets[1]) <= MAX_SKEW_MICROS);
  }

  /** Prefers this node's wall clock within the bounds: it can be more precise than a round trip. */
  private void updateOffset() {
    long min = computeMedian(Sample::minOffsetMicros);
    long max = computeMedian(Sample::maxOffsetMicros);
    long wallOffsetMicros = getWallOffsetMicros();
    offsetMicros =
        min <= wallOffsetMicros && wallOffsetMicros <= max
            ? wallOffsetMicros
            : Math.max(min, Math.min(max, offsetMicros));
  }

  /** The current offset takes the vote of each controller that has no sample. */
  private long computeMedian(ToLongFunction<Sample> bound) {
    long[] votes =
        LongStream.concat(
                samplesByController.values().stream().mapToLong(bound),
                LongStream.generate(() -> offsetMicros))
            .limit(NodeConfig.CONTROLLER_COUNT)
            .sorted()
            .toArray();
    return votes[votes.length / 2];
  }

  private void checkSkew() {
    long skewMicros = getSkewMicros();
    if (Math.abs(skewMicros) > MAX_SKEW_MICROS) {
      skewReportEndMicros = getMonotonicMicros() + SKEW_REPORT_MICROS;
      skewProblem =
          ReportedProblem.ofNode(
              Problem.Kind.CLOCK_SKEW,
              "its clock was about %s s %s the cluster time within the last %s s."
                  .formatted(
                      Math.round(Math.abs(skewMicros) / 1e6),
                      skewMicros > 0 ? "ahead of" : "behind",
                      TimeUnit.MICROSECONDS.toSeconds(SKEW_REPORT_MICROS)),
              "Correct the machine's time synchronization. If its clock is right, correct the controllers' clocks.");
    } else if (getMonotonicMicros() >= skewReportEndMicros) {
      skewProblem = null;
    }
  }

  private long getWallOffsetMicros() {
    return eventLoop.getWallTimeMicros() - getMonotonicMicros();
  }

  private long getMonotonicMicros() {
    return eventLoop.getTimeNanos() / 1000;
  }
}
