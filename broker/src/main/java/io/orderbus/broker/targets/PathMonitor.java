package io.orderbus.broker.targets;

import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Network;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Measures this broker's own path to the targets, for the controllers to compare with those of the
 * other brokers. Probes and heartbeats are small, and pass a path that carries no stream. So a
 * broker tests its throughput when it starts, and when it has lost its streams after a fault of the
 * path. See journal/peer-health.md.
 */
public final class PathMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(PathMonitor.class);

  private final EventLoop eventLoop;
  private final Network network;
  private final TickClock clock;
  private final TargetPool targets;
  private final SyncTimeouts timeouts;
  private final long tickNanos;
  private final Backoff testBackoff = TargetHealth.createHoldDown();
  private long sampleNanos;
  private long sampleSentBytes;
  private double sentBytesPerSecond;
  private boolean congested;
  private long congestionEndNanos;

  /** When the path was last congested, or reached no quorum. */
  private long faultNanos;

  /** The total rate of the test that is due, or 0. */
  private long testBytesPerSecond = PathStatus.REFERENCE_BYTES_PER_SECOND;

  private @Nullable ThroughputProbe probe;
  private boolean failedTest;

  public PathMonitor(
      NodeConfig config,
      EventLoop eventLoop,
      Network network,
      TickClock clock,
      TargetPool targets) {
    this.eventLoop = eventLoop;
    this.network = network;
    this.clock = clock;
    this.targets = targets;
    this.timeouts = SyncTimeouts.of(config);
    this.tickNanos = config.getHeartbeatIntervalNanos();
    this.sampleNanos = eventLoop.getTimeNanos();
  }

  public PathStatus getStatus(boolean loopSaturated) {
    return new PathStatus(loopSaturated, congested, failedTest, (long) sentBytesPerSecond);
  }

  public void handleTick() {
    updateSendRate();
    if (targets.getQuorumDelayNanos(Target::getPathDelayNanos) >= timeouts.congestedNanos()) {
      // A connection that times out again and again has no delay just after each reconnection.
      congestionEndNanos = clock.getTimeNanos() + timeouts.slowNanos();
    }
    congested = clock.getTimeNanos() < congestionEndNanos;
    if (congested || targets.getMembers().isEmpty()) {
      faultNanos = clock.getTimeNanos();
    }
    if (probe != null) {
      probe.sendRound();
      if (probe.isFinished()) {
        finishTest(!probe.hasFailed() && !congested);
      }
    } else if (testBytesPerSecond > 0 && !testBackoff.isHeldDown(clock.getTimeNanos())) {
      startTest();
    }
  }

  /**
   * Handles the loss of the broker's last stream while the controllers considered it up.
   *
   * @param streamBytesPerSecond the rate of its heaviest stream
   */
  public void handleLossOfStreams(long streamBytesPerSecond) {
    if (!clock.hasElapsed(timeouts.failedNanos(), faultNanos)) {
      testBytesPerSecond =
          Math.max(
              PathStatus.REFERENCE_BYTES_PER_SECOND,
              Segment.MAX_ENSEMBLE_SIZE * streamBytesPerSecond);
      probe = null;
    }
  }

  public void reportProblems(Consumer<ReportedProblem> sink) {
    if (failedTest) {
      sink.accept(
          ReportedProblem.ofNode(
              Problem.Kind.BROKER_SLOW,
              "cannot send %s MB/s to the targets without delay, so it gets a stream only if no other broker can."
                  .formatted(testBytesPerSecond / 1_000_000),
              "Check its processor, and the bandwidth, packet loss and MTU of its network. It repeats the test by itself."));
    }
  }

  private void updateSendRate() {
    long elapsedNanos = Math.max(1, eventLoop.getTimeNanos() - sampleNanos);
    long byteCount = network.getSentBytes() - sampleSentBytes;
    sampleNanos += elapsedNanos;
    sampleSentBytes += byteCount;
    sentBytesPerSecond +=
        (byteCount * 1e9 / elapsedNanos - sentBytesPerSecond) * tickNanos / timeouts.slowNanos();
  }

  private void startTest() {
    List<Target> connected =
        targets.getMembers().stream()
            .filter(target -> target.getBackgroundLink().isConnected())
            .toList();
    if (sentBytesPerSecond >= testBytesPerSecond) {
      // Real traffic is as good a proof, and padding would add to it.
      finishTest(/* passed= */ true);
    } else if (connected.size() >= Segment.QUORUM) {
      long bytesPerRound =
          (long) (testBytesPerSecond * (tickNanos / 1e9) / Segment.MAX_ENSEMBLE_SIZE);
      probe = new ThroughputProbe(connected, bytesPerRound, timeouts.slowNanos());
    }
  }

  private void finishTest(boolean passed) {
    LOG.atLevel(passed ? Level.INFO : Level.WARN)
        .log(
            "The test of the path to the targets {}: bytesPerSecond={}",
            passed ? "passed" : "failed",
            testBytesPerSecond);
    probe = null;
    failedTest = !passed;
    if (passed) {
      testBytesPerSecond = 0;
      testBackoff.reset();
    } else {
      testBackoff.startHoldDown(clock.getTimeNanos());
    }
  }
}
