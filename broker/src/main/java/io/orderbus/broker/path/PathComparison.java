package io.orderbus.broker.path;

import io.orderbus.broker.targets.SyncTimeouts;
import io.orderbus.node.TickClock;
import io.orderbus.protocol.message.PathStatus;
import io.orderbus.protocol.metadata.Segment;
import io.orderbus.transport.Backoff;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Tells a slow {@link Path} from an overload, which delays the load too. A path that stays late at
 * some rate is outperformed if it fails a test at twice that rate, and another broker passes one at
 * three times that rate. It stays so until it passes that test too.
 */
final class PathComparison {
  /** The rate of a stream that every broker is expected to carry. No test uses less. */
  static final long MIN_BYTES_PER_SECOND =
      PathStatus.REFERENCE_BYTES_PER_SECOND / Segment.MAX_ENSEMBLE_SIZE;

  private static final Logger LOG = LoggerFactory.getLogger(PathComparison.class);
  private static final int OWN_RATE_RATIO = 2;

  /** A {@link LinkProbe} passes on a link that carries 80% of its rate. */
  private static final int PEER_RATE_RATIO = 3;

  private final String name;
  private final Path path;
  private final Path.Probe peerTest;
  private final TickClock clock;
  private final SyncTimeouts timeouts;
  private final Backoff testBackoff = createBackoff();
  private final Backoff comparisonBackoff = createBackoff();

  // When the path was last free of congestion, and when it was last congested.
  private long timelyNanos;
  private long congestionNanos;

  /** The rate of the test that the path has yet to pass, or 0. */
  private long requiredBytesPerSecond;

  private boolean failed;
  private boolean peerPassed;
  private boolean testing;

  /** Whether the path has passed its own test during this congestion. */
  private boolean passedWhileLate;

  /** {@code peerTest} makes another broker test the same path of its own. */
  PathComparison(
      String name, Path path, Path.Probe peerTest, TickClock clock, SyncTimeouts timeouts) {
    this.name = name;
    this.path = path;
    this.peerTest = peerTest;
    this.clock = clock;
    this.timeouts = timeouts;
  }

  /** Returns whether the path has failed its required test, and has not passed it since. */
  boolean hasFailed() {
    return failed;
  }

  boolean isOutperformed() {
    return failed && peerPassed;
  }

  /** Returns whether a link stays late although the path passes its test on other links. */
  boolean hasSlowLink() {
    return passedWhileLate;
  }

  long getRequiredBytesPerSecond() {
    return requiredBytesPerSecond;
  }

  void requireTest(long bytesPerSecond) {
    requiredBytesPerSecond = Math.max(requiredBytesPerSecond, bytesPerSecond);
  }

  /** {@code mayCompare} is false while something other than the path explains its delay. */
  void handleTick(boolean mayCompare) {
    long nowNanos = clock.getTimeNanos();
    if (path.isCongested()) {
      congestionNanos = nowNanos;
    } else {
      timelyNanos = nowNanos;
    }
    if (clock.hasElapsed(timeouts.failedNanos(), congestionNanos)) {
      comparisonBackoff.reset();
      passedWhileLate = false;
    }
    if (testing) {
      return;
    }
    boolean staysLate = path.isLate() && clock.hasElapsed(timeouts.slowNanos(), timelyNanos);
    if (staysLate && mayCompare && !peerPassed && !comparisonBackoff.isHeldDown(nowNanos)) {
      startComparison();
    } else if (requiredBytesPerSecond > 0
        && (staysLate || peerPassed || !path.isCongested())
        && !testBackoff.isHeldDown(nowNanos)) {
      startRequiredTest();
    }
  }

  /**
   * Tests the path at {@code bytesPerSecond}, or at the required rate if that is higher. So a test
   * for another broker also ends an earlier failure, without its hold-down.
   */
  void runTest(long bytesPerSecond, Consumer<Boolean> callback) {
    long testBytesPerSecond = Math.max(bytesPerSecond, requiredBytesPerSecond);
    ProbeQuorum.start(
        path.listProbes(),
        path.getRequiredLinkCount(),
        testBytesPerSecond,
        carriesRate -> {
          boolean passed = carriesRate && isTestable();
          if (passed && testBytesPerSecond >= requiredBytesPerSecond) {
            setFailed(false);
            requiredBytesPerSecond = 0;
            peerPassed = false;
            testBackoff.reset();
          }
          callback.accept(passed);
        });
  }

  private void startRequiredTest() {
    if (isTestable()) {
      testing = true;
      runTest(requiredBytesPerSecond, this::finishRequiredTest);
    } else if (path.isCongested()) {
      // This needs no padding, and so no hold-down.
      setFailed(true);
    }
  }

  private boolean isTestable() {
    return path.listProbes().size() >= path.getRequiredLinkCount();
  }

  private void finishRequiredTest(boolean passed) {
    testing = false;
    if (!passed && requiredBytesPerSecond > 0) {
      setFailed(true);
      testBackoff.startHoldDown(clock.getTimeNanos());
    }
  }

  private void startComparison() {
    testing = true;
    long bytesPerSecond = getTestRate(PEER_RATE_RATIO);
    runTest(
        getTestRate(OWN_RATE_RATIO),
        passed -> {
          passedWhileLate = passed;
          if (passed) {
            finishComparison(/* carriesRate= */ false, bytesPerSecond);
          } else {
            peerTest.start(
                bytesPerSecond, carriesRate -> finishComparison(carriesRate, bytesPerSecond));
          }
        });
  }

  /** The congestion may have ended meanwhile, so the same test of this path decides. */
  private void finishComparison(boolean carriesRate, long peerBytesPerSecond) {
    testing = false;
    comparisonBackoff.startHoldDown(clock.getTimeNanos());
    // The path's rate may have risen during the test.
    if (carriesRate && peerBytesPerSecond >= getTestRate(OWN_RATE_RATIO)) {
      peerPassed = true;
      requireTest(peerBytesPerSecond);
      LOG.info("Another broker has passed the test of the {} path", name);
    }
  }

  private long getTestRate(int ratio) {
    return Math.max(MIN_BYTES_PER_SECOND, ratio * path.getBytesPerSecond());
  }

  private void setFailed(boolean newFailed) {
    if (failed != newFailed) {
      LOG.atLevel(newFailed ? Level.WARN : Level.INFO)
          .log(
              "The test of the {} path {}: bytesPerSecond={}",
              name,
              newFailed ? "failed" : "passed",
              requiredBytesPerSecond);
    }
    failed = newFailed;
  }

  private static Backoff createBackoff() {
    return new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(16));
  }
}
