package io.orderbus.controller.ownership;

import io.orderbus.controller.ownership.HealthReport.Observation;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.ControllerMessage.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The heartbeats that this controller receives, and the reports of the other controllers. Silence
 * is counted in ticks, which a paused process does not get.
 *
 * @param <C> identifies a node's connection
 */
public final class FailureDetector<C> {
  /** Covers one connection attempt that times out, the delay before the next, and that attempt. */
  private static final int WARM_UP_FAILURE_TIMEOUTS = 4;

  /**
   * An overloaded broker's heartbeats wait for its long iterations, and a false failover would move
   * its whole load to brokers that are busy too. It hands streams over by itself.
   */
  private static final double OVERLOADED_FACTOR = 1.5;

  private record Received<T>(T value, long tick) {}

  private final LongSupplier timeSource;
  private final long failureTimeoutNanos;
  private final TickClock clock;
  private final long timeoutTicks;
  private final Map<C, Received<Heartbeat>> heartbeats = new LinkedHashMap<>();
  private final Map<String, Received<HealthReport>> peerReports = new TreeMap<>();
  private long lastTickTimeNanos;
  private long warmUpStartTick;

  public FailureDetector(Duration failureTimeout, long tickIntervalNanos, LongSupplier timeSource) {
    this.timeSource = timeSource;
    this.failureTimeoutNanos = failureTimeout.toNanos();
    this.clock = new TickClock(tickIntervalNanos);
    this.timeoutTicks = failureTimeoutNanos / tickIntervalNanos;
    this.lastTickTimeNanos = timeSource.getAsLong();
  }

  /** Expires what has been silent for the failure timeout times {@code timeoutFactor}. */
  public void handleTick(double timeoutFactor) {
    if (wasPaused()) {
      warmUpStartTick = clock.getTickCount();
      peerReports.clear();
    }
    lastTickTimeNanos = timeSource.getAsLong();
    clock.tick();
    long maxAgeTicks = (long) (timeoutTicks * timeoutFactor);
    long maxOverloadedAgeTicks = Math.max(maxAgeTicks, (long) (timeoutTicks * OVERLOADED_FACTOR));
    heartbeats
        .values()
        .removeIf(
            heartbeat ->
                getAgeTicks(heartbeat)
                    > (heartbeat.value().pathStatus().isOverloaded()
                        ? maxOverloadedAgeTicks
                        : maxAgeTicks));
    peerReports.values().removeIf(report -> getAgeTicks(report) > maxAgeTicks);
  }

  /** Returns whether {@code connection} was new or silent until now. */
  public boolean handleHeartbeat(C connection, Heartbeat heartbeat) {
    return heartbeats.put(connection, new Received<>(heartbeat, clock.getTickCount())) == null;
  }

  public void handleClose(C connection) {
    heartbeats.remove(connection);
  }

  /** Returns whether that controller now hears or suspects other runs than before. */
  public boolean handlePeerReport(String controllerId, HealthReport report) {
    var previous = peerReports.put(controllerId, new Received<>(report, clock.getTickCount()));
    return previous == null
        || previous.value().complete() != report.complete()
        || !previous.value().getRuns().equals(report.getRuns());
  }

  /** Returns the time for which this process has been running, without its pauses. */
  public long getRunningTimeNanos() {
    return clock.getTimeNanos();
  }

  public HealthReport createReport() {
    // Nodes abort their connections to a paused controller, which it must not take for their death.
    boolean complete =
        !wasPaused()
            && clock.getTickCount() - warmUpStartTick > WARM_UP_FAILURE_TIMEOUTS * timeoutTicks;
    return new HealthReport(
        complete,
        heartbeats.values().stream()
            .map(received -> new Observation(received.value(), getAgeTicks(received)))
            .toList());
  }

  /** Returns this controller's report, and the recent reports of the others. */
  public List<HealthReport> getReports() {
    List<HealthReport> reports = new ArrayList<>(List.of(createReport()));
    if (!wasPaused()) {
      peerReports.values().forEach(received -> reports.add(toCurrentReport(received)));
    }
    return reports;
  }

  private HealthReport toCurrentReport(Received<HealthReport> received) {
    long ageTicks = getAgeTicks(received);
    return new HealthReport(
        received.value().complete(),
        received.value().observations().stream()
            .map(observed -> new Observation(observed.heartbeat(), observed.ageTicks() + ageTicks))
            .toList());
  }

  private boolean wasPaused() {
    return timeSource.getAsLong() - lastTickTimeNanos > failureTimeoutNanos;
  }

  private long getAgeTicks(Received<?> received) {
    return clock.getTickCount() - received.tick();
  }
}
