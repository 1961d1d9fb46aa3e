package io.orderbus.broker.targets;

import io.orderbus.node.LoopMonitor;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Cancellable;
import io.orderbus.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Decides for all streams of one broker which targets may get their entries through the target in
 * the broker's zone, and times those entries. Forwarding saves the event loop two of three copies,
 * but adds a hop, so only a loaded broker uses it. See journal/fan-out.md.
 */
public final class ForwardingPolicy {
  /** A segment with forwarded entries that may not have arrived. */
  @FunctionalInterface
  public interface PendingSegment {
    /** Runs every millisecond, until it returns false. */
    boolean checkTimeouts();
  }

  /** Times one entry on its way through the forwarder to the destination's disk. */
  public final class RouteTimer {
    private final Target destination;
    private long fineStartNanos;
    private long startNanos;

    private RouteTimer(Target destination) {
      this.destination = destination;
    }

    public void restart() {
      fineStartNanos = fineClock.getTimeNanos();
      startNanos = clock.getTimeNanos();
    }

    /**
     * The destination's probes take the direct path, so its slow disk extends the timeout, and a
     * slow forwarder does not. A saturated loop would lose more by the further copies than by the
     * delay. It waits longer, but less than the lag at which the destination itself would be
     * blamed.
     */
    public boolean hasExpired() {
      long minTimeoutNanos = (long) (MIN_TIMEOUT_NANOS * Math.max(1, bytesPerSecond / HIGH_RATE));
      long timeoutNanos =
          Math.max(minTimeoutNanos, SYNC_DELAYS_PER_TIMEOUT * destination.getProbeLatencyNanos());
      return clock.hasElapsed(timeouts.congestedNanos(), startNanos)
          || (!loopMonitor.isSaturated() && fineClock.hasElapsed(timeoutNanos, fineStartNanos));
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ForwardingPolicy.class);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * In bytes per second. Above it, the shortest timeout grows with the rate, as does the queue that
   * a burst causes. Further copies would only lengthen that queue.
   */
  private static final double HIGH_RATE = 100e6;

  private static final int SYNC_DELAYS_PER_TIMEOUT = 2;
  private static final Duration MIN_HOLD_DOWN = Duration.ofMillis(25);
  private static final Duration MAX_HOLD_DOWN = Duration.ofMillis(3200);

  /**
   * After this long without a failure, the next hold-down is the shortest again. Isolated delays
   * are common on a busy host, which needs the forwarding most.
   */
  private static final long STABLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop eventLoop;
  private final SyncTimeouts timeouts;
  private final long minBytesPerSecond;
  private final TickClock clock;
  private final LoopMonitor loopMonitor;

  /** Omits this loop's own delays, and stops while no segment is pending. */
  private final TickClock fineClock = new TickClock(TICK_NANOS);

  private final List<PendingSegment> pendingSegments = new ArrayList<>();
  private final Map<String, Backoff> holdDownsByTargetId = new HashMap<>();
  private Cancellable timer = Cancellable.NONE;
  private long sampleStartNanos;
  private long sampleBytes;

  /** The entries' rate. It follows a rise at once, and a fall slowly. */
  private double bytesPerSecond;

  public ForwardingPolicy(
      NodeConfig config,
      EventLoop eventLoop,
      TickClock clock,
      LoopMonitor loopMonitor,
      long minBytesPerSecond) {
    this.clock = clock;
    this.loopMonitor = loopMonitor;
    this.eventLoop = eventLoop;
    this.timeouts = SyncTimeouts.of(config);
    this.minBytesPerSecond = minBytesPerSecond;
    this.sampleStartNanos = eventLoop.getTimeNanos();
  }

  /** Counts an entry that was sent to a member in this broker's zone. */
  public void recordLocalBytes(long byteCount) {
    sampleBytes += byteCount;
  }

  /** Returns whether the broker orders enough that its loop's time is worth a further hop. */
  public boolean isBrokerLoaded() {
    return bytesPerSecond >= minBytesPerSecond;
  }

  /** Returns whether {@code destination} may get forwarded entries now. */
  public boolean permitsForwarding(Target destination) {
    if (!isBrokerLoaded()) {
      return false;
    }
    Backoff holdDown = holdDownsByTargetId.get(destination.getId());
    return holdDown == null || !holdDown.isHeldDown(eventLoop.getTimeNanos());
  }

  public RouteTimer createTimer(Target destination) {
    return new RouteTimer(destination);
  }

  /** Makes all streams send to {@code destination} directly for a hold-down. */
  public void reportFailure(Target destination, String cause) {
    Backoff holdDown =
        holdDownsByTargetId.computeIfAbsent(
            destination.getId(), _ -> new Backoff(MIN_HOLD_DOWN, MAX_HOLD_DOWN));
    long nowNanos = eventLoop.getTimeNanos();
    if (holdDown.getNanosSinceHoldDown(nowNanos) >= STABLE_NANOS) {
      holdDown.reset();
    }
    // The other streams fail with the first, and must not prolong the hold-down.
    if (!holdDown.isHeldDown(nowNanos)) {
      holdDown.startHoldDown(nowNanos);
      LOG.atLevel(holdDown.getDelayNanos() == MAX_HOLD_DOWN.toNanos() ? Level.INFO : Level.DEBUG)
          .log(
              "Sending to target {} directly for {} ms: {}",
              destination.getId(),
              TimeUnit.NANOSECONDS.toMillis(holdDown.getDelayNanos()),
              cause);
    }
  }

  /** Adds {@code segment}, which must not be pending already. */
  public void addPendingSegment(PendingSegment segment) {
    if (pendingSegments.isEmpty()) {
      timer = eventLoop.scheduleRepeating(TICK_NANOS, this::handleTick);
    }
    pendingSegments.add(segment);
  }

  /** Ends a sample of the rate. Call it periodically. */
  void updateRate() {
    long elapsedNanos = Math.max(1, eventLoop.getTimeNanos() - sampleStartNanos);
    bytesPerSecond = Math.max(sampleBytes * 1e9 / elapsedNanos, bytesPerSecond * 7 / 8);
    sampleStartNanos += elapsedNanos;
    sampleBytes = 0;
  }

  private void handleTick() {
    fineClock.tick();
    pendingSegments.removeIf(segment -> !segment.checkTimeouts());
    if (pendingSegments.isEmpty()) {
      timer.cancel();
    }
  }
}
