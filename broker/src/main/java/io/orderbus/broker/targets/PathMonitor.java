package io.orderbus.broker.targets;

import io.orderbus.node.LoopMonitor;
import io.orderbus.node.NodeConfig;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.health.Problem;
import io.orderbus.protocol.health.ReportedProblem;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.message.Result;
import io.orderbus.protocol.message.Result.Failure;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.EventLoop;
import io.orderbus.transport.Link;
import io.orderbus.transport.Network;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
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
  private record RequestedTest(ThroughputProbe probe, Consumer<Result> callback) {}

  private static final Logger LOG = LoggerFactory.getLogger(PathMonitor.class);
  private static final double MEMBERS_PER_REMOTE_MEMBER =
      Segment.MAX_ENSEMBLE_SIZE / (Segment.MAX_ENSEMBLE_SIZE - 1.0);

  /** Any more is taken for local traffic. */
  private static final int MAX_SENT_PER_CONFIRMED_BYTE = 4;

  private final EventLoop eventLoop;
  private final Network network;
  private final TickClock clock;
  private final TargetPool targets;
  private final LongSupplier confirmedBytes;
  private final LongSupplier uncommittedBytes;
  private final LoopMonitor loopMonitor;
  private final PathComparison comparison;
  private final SyncTimeouts timeouts;
  private final long tickNanos;
  private final Backoff testBackoff = TargetHealth.createHoldDown();
  private long sampleNanos;
  private long sampleSentBytes;
  private long sampleConfirmedBytes;
  private double sentBytesPerSecond;

  /**
   * What other zones have confirmed, scaled to a whole ensemble. Unlike {@code sentBytesPerSecond},
   * it omits local traffic, retransmissions, and bytes that only a socket buffer has accepted.
   */
  private double confirmedBytesPerSecond;

  private boolean congested;
  private long congestionNanos;

  /**
   * When the send queues of a quorum last had space. Entries wait in the log for a full queue, and
   * pings do not.
   */
  private long writableNanos;

  /** When the path was last congested, or reached no quorum. */
  private long faultNanos;

  /** The total rate of the test that is due, or 0. */
  private long testBytesPerSecond = PathStatus.REFERENCE_BYTES_PER_SECOND;

  private @Nullable ThroughputProbe probe;
  private boolean failedTest;

  /** The test that another broker has asked for. Its result says nothing about a fault here. */
  private @Nullable RequestedTest requestedTest;

  /** The confirmed rate when this broker was last outperformed, and the time of that. */
  private double outperformedBytesPerSecond;

  private long outperformedNanos;

  /** {@code confirmedBytes} counts what nodes in other zones have received from this broker. */
  public PathMonitor(
      NodeConfig config,
      EventLoop eventLoop,
      Network network,
      TickClock clock,
      TargetPool targets,
      LongSupplier confirmedBytes,
      LongSupplier uncommittedBytes,
      LoopMonitor loopMonitor,
      Supplier<List<Link>> getRemoteBrokerLinks) {
    this.loopMonitor = loopMonitor;
    this.uncommittedBytes = uncommittedBytes;
    this.confirmedBytes = confirmedBytes;
    this.eventLoop = eventLoop;
    this.network = network;
    this.clock = clock;
    this.targets = targets;
    this.timeouts = SyncTimeouts.of(config);
    this.tickNanos = config.getHeartbeatIntervalNanos();
    this.sampleNanos = eventLoop.getTimeNanos();
    this.comparison = new PathComparison(clock, timeouts, getRemoteBrokerLinks);
  }

  public PathStatus getStatus() {
    boolean loopSaturated = loopMonitor.isSaturated();
    // Local traffic does not load the path, but it does load the event loop.
    double bytesPerSecond =
        loopSaturated && !hasBacklog() ? sentBytesPerSecond : confirmedBytesPerSecond;
    if (comparison.hasPeerFailed()) {
      // An overload fills the path with copies and retransmissions, which no target confirms.
      bytesPerSecond =
          Math.max(
              bytesPerSecond,
              Math.min(sentBytesPerSecond, MAX_SENT_PER_CONFIRMED_BYTE * confirmedBytesPerSecond));
    }
    return new PathStatus(
        loopSaturated, congested, failedTest, comparison.isOutperformed(), (long) bytesPerSecond);
  }

  public void handleTick() {
    updateSendRate();
    updateCongestion();
    if (congested || targets.getMembers().isEmpty()) {
      faultNanos = clock.getTimeNanos();
    }
    updateComparison();
    continueRequestedTest();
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
   * Handles the loss of the broker's last stream.
   *
   * @param streamBytesPerSecond the rate of its heaviest stream, or 0 for the minimal test
   */
  public void handleLossOfStreams(long streamBytesPerSecond) {
    if (!clock.hasElapsed(timeouts.failedNanos(), faultNanos)) {
      testBytesPerSecond =
          Math.max(
              PathStatus.REFERENCE_BYTES_PER_SECOND,
              Segment.MAX_ENSEMBLE_SIZE * streamBytesPerSecond);
      // Backpressure has reduced the stream's rate to what the slow path carries.
      if (!clock.hasElapsed(timeouts.failedNanos(), outperformedNanos)) {
        testBytesPerSecond = Math.max(testBytesPerSecond, (long) (2 * outperformedBytesPerSecond));
      }
      probe = null;
    }
  }

  /** Tests the path at {@code bytesPerSecond} for a congested broker. */
  public void handleTestRequest(long bytesPerSecond, Consumer<Result> callback) {
    // The test may share its bottleneck with the congested broker's entries.
    ThroughputProbe requestedProbe =
        createProbe(bytesPerSecond, target -> target.getProbeWindow().getRoundCount(tickNanos));
    if (requestedProbe == null || requestedTest != null || congested || loopMonitor.isSaturated()) {
      callback.accept(Failure.createUnavailable("the broker cannot test its path now"));
    } else {
      requestedTest = new RequestedTest(requestedProbe, callback);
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

  /**
   * A connection that times out again and again has no delay just after each reconnection, and
   * neither has an idle substitute. So while entries wait, weaker evidence prolongs a congestion.
   */
  private void updateCongestion() {
    if (!targets.hasBlockedQuorum()) {
      writableNanos = clock.getTimeNanos();
    }
    boolean isBacklogged = congested && hasBacklog();
    if (targets.getQuorumDelayNanos(Target::getPathDelayNanos) >= timeouts.congestedNanos()
        || clock.hasElapsed(timeouts.congestedNanos(), writableNanos)
        || (congested && targets.getMembers().isEmpty())
        || (isBacklogged && targets.hasLatePath(timeouts.congestedNanos()))) {
      congested = true;
      congestionNanos = clock.getTimeNanos();
    }
    // Backpressure empties the queue of a slow path for a second, which must not void a comparison.
    long durationNanos =
        isBacklogged || comparison.isOutperformed()
            ? timeouts.failedNanos() / 2
            : timeouts.slowNanos();
    congested &= !clock.hasElapsed(durationNanos, congestionNanos);
  }

  /**
   * Padding costs less processor time than orders, so it proves nothing against a saturated loop.
   */
  private void updateComparison() {
    comparison.handleTick(
        congested && !loopMonitor.isSaturated(),
        Math.max(sentBytesPerSecond, confirmedBytesPerSecond));
    if (comparison.isOutperformed()) {
      outperformedBytesPerSecond = confirmedBytesPerSecond;
      outperformedNanos = clock.getTimeNanos();
    }
  }

  private void continueRequestedTest() {
    RequestedTest test = requestedTest;
    if (test == null) {
      return;
    }
    test.probe().sendRound();
    if (test.probe().isFinished()) {
      requestedTest = null;
      test.callback()
          .accept(
              test.probe().hasFailed() || congested
                  ? new Failure(ErrorCode.LIMIT_EXCEEDED, "the targets answered the test too late")
                  : new Result.Done());
    }
  }

  /** Returns whether the uncommitted entries take {@code slowNanos} at the confirmed rate. */
  private boolean hasBacklog() {
    return Segment.MAX_ENSEMBLE_SIZE * uncommittedBytes.getAsLong()
        > confirmedBytesPerSecond * timeouts.slowNanos() / 1e9;
  }

  private void updateSendRate() {
    long elapsedNanos = Math.max(1, eventLoop.getTimeNanos() - sampleNanos);
    long sentByteCount = network.getSentBytes() - sampleSentBytes;
    long confirmedByteCount = confirmedBytes.getAsLong() - sampleConfirmedBytes;
    sampleNanos += elapsedNanos;
    sampleSentBytes += sentByteCount;
    sampleConfirmedBytes += confirmedByteCount;
    sentBytesPerSecond = smoothRate(sentBytesPerSecond, sentByteCount * 1e9 / elapsedNanos);
    confirmedBytesPerSecond =
        smoothRate(
            confirmedBytesPerSecond,
            MEMBERS_PER_REMOTE_MEMBER * confirmedByteCount * 1e9 / elapsedNanos);
  }

  private double smoothRate(double meanRate, double sampleRate) {
    return meanRate + (sampleRate - meanRate) * tickNanos / timeouts.slowNanos();
  }

  private void startTest() {
    if (confirmedBytesPerSecond >= testBytesPerSecond) {
      // Real traffic is as good a proof, and padding would add to it.
      finishTest(/* passed= */ true);
    } else {
      probe = createProbe(testBytesPerSecond, _ -> ThroughputProbe.ROUND_COUNT);
    }
  }

  /** Returns null if no quorum of the members is connected. */
  private @Nullable ThroughputProbe createProbe(
      long bytesPerSecond, ToLongFunction<Target> getMaxPendingRoundCount) {
    List<Target> connected =
        targets.getMembers().stream()
            .filter(target -> target.getBackgroundLink().isConnected())
            .toList();
    long bytesPerRound = (long) (bytesPerSecond * (tickNanos / 1e9) / Segment.MAX_ENSEMBLE_SIZE);
    return connected.size() < Segment.QUORUM
        ? null
        : new ThroughputProbe(
            connected, bytesPerRound, getMaxPendingRoundCount, timeouts.slowNanos());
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
