package io.orderbus.broker.targets;

import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.Command.TestTargetPath;
import io.orderbus.protocol.message.ErrorCode;
import io.orderbus.protocol.message.Result;
import io.orderbus.transport.Backoff;
import io.orderbus.transport.Link;
import java.util.List;
import java.util.function.Supplier;

/**
 * Tells a slow path to the targets from an overload, when no other broker sends enough to show the
 * difference. It asks the brokers of the other zones, in turn, to test their paths at a multiple of
 * this broker's rate.
 */
final class PathComparison {
  /** A {@link ThroughputProbe} passes on a path that carries 70% of its rate. */
  private static final int TEST_RATE_RATIO = 3;

  /** A passed test counts while its rate is at least this multiple of this broker's. */
  private static final int MIN_RATE_RATIO = 2;

  private final TickClock clock;
  private final SyncTimeouts timeouts;
  private final Supplier<List<Link>> getRemoteBrokerLinks;
  private final Backoff requestBackoff = TargetHealth.createHoldDown();
  private long timelyNanos;
  private long congestionNanos;
  private int requestCount;
  private boolean requesting;

  /** The rate of the test that another broker has passed during this congestion, or 0. */
  private double passedBytesPerSecond;

  /** Whether the last test was run, and failed. It outlasts short pauses of an overload. */
  private boolean peerFailed;

  PathComparison(
      TickClock clock, SyncTimeouts timeouts, Supplier<List<Link>> getRemoteBrokerLinks) {
    this.clock = clock;
    this.timeouts = timeouts;
    this.getRemoteBrokerLinks = getRemoteBrokerLinks;
  }

  boolean isOutperformed() {
    return passedBytesPerSecond > 0;
  }

  boolean hasPeerFailed() {
    return peerFailed;
  }

  /** {@code bytesPerSecond} is all that this broker sends. */
  void handleTick(boolean congested, double bytesPerSecond) {
    if (!congested) {
      timelyNanos = clock.getTimeNanos();
    } else {
      congestionNanos = clock.getTimeNanos();
    }
    if (clock.hasElapsed(timeouts.failedNanos(), congestionNanos)) {
      peerFailed = false;
      requestBackoff.reset();
    }
    if (!congested || MIN_RATE_RATIO * bytesPerSecond > passedBytesPerSecond) {
      passedBytesPerSecond = 0;
    }
    // One late ping makes the path congested for slowNanos.
    if (clock.hasElapsed(2 * timeouts.slowNanos(), timelyNanos)
        && !isOutperformed()
        && !requesting
        && !requestBackoff.isHeldDown(clock.getTimeNanos())) {
      requestTest((long) (TEST_RATE_RATIO * bytesPerSecond));
    }
  }

  private void requestTest(long bytesPerSecond) {
    List<Link> links = getRemoteBrokerLinks.get();
    if (links.isEmpty()) {
      return;
    }
    requesting = true;
    links
        .get(Math.floorMod(requestCount++, links.size()))
        .call(
            new TestTargetPath(bytesPerSecond),
            timeouts.failedNanos(),
            result -> {
              requesting = false;
              requestBackoff.startHoldDown(clock.getTimeNanos());
              peerFailed =
                  result instanceof Result.Failure failure
                      && failure.code() == ErrorCode.LIMIT_EXCEEDED;
              passedBytesPerSecond = result instanceof Result.Done ? bytesPerSecond : 0;
            });
  }
}
